package sequencer

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// errLowSpace refuses an append that would use up the reserve of a node that the quorum needs.
var errLowSpace = fmt.Errorf("%w: fewer than two nodes have disk space for new records", ErrUnavailable)

// spaceTracker knows which of the three nodes are low on disk space.
type spaceTracker struct {
	selfIndex int
	node      clusterNode

	isLow [network.NodeCount]bool
}

// SetLowOnSpace states whether this node's disk has room only for erasures.
func (s *Sequencer) SetLowOnSpace(isLow bool) {
	s.executor.Post(func() error {
		s.space.setLow(isLow)
		return nil
	})
}

func (t *spaceTracker) setLow(isLow bool) {
	if t.isLow[t.selfIndex] != isLow {
		t.isLow[t.selfIndex] = isLow
		t.node.Broadcast(&clusterwire.SpaceReport{IsLow: isLow})
	}
}

// handleLinkOpen starts both ends of a link from the assumption that the other has space.
func (t *spaceTracker) handleLinkOpen(nodeIndex int) {
	t.isLow[nodeIndex] = false
	if t.isLow[t.selfIndex] {
		t.node.Send(nodeIndex, &clusterwire.SpaceReport{IsLow: true})
	}
}

// mayAppend lets two nodes with space carry on, even though that fills the disk of the third.
func (t *spaceTracker) mayAppend() bool {
	availableCount := 0
	for nodeIndex, isLow := range t.isLow {
		if !isLow && (nodeIndex == t.selfIndex || t.node.IsLinked(nodeIndex)) {
			availableCount++
		}
	}
	return availableCount >= 2 || !slices.Contains(t.isLow[:], true)
}
