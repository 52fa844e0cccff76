package replica

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
)

// recovery tracks what a starting node must hold before it serves reads. It
// cannot tell whether its disk was rolled back, so it goes by its siblings.
type recovery struct {
	self   network.Peer
	store  *blockstore.Store
	logger *slog.Logger

	isComplete atomic.Bool
	// targets has each sibling's first reported frontier; nil until it is heard from.
	targets    [network.NodeCount]routing.Frontier
	waitingFor string
	// isSufficient has the siblings whose report is accepted in place of both.
	isSufficient [network.NodeCount]bool
}

// IsRecovered reports whether the node durably holds what both siblings held
// when it first reached them. Until then it must not serve block reads.
func (r *Replica) IsRecovered() bool { return r.recovery.isComplete.Load() }

// OverrideRecovery ends the wait for siblings. Clients may then miss, for a
// while, blocks that this node had exposed before it lost them.
func (r *Replica) OverrideRecovery() {
	r.post(func() {
		r.recovery.isComplete.Store(true)
		r.rollbackGuard.hasAwaitedPeers = true
		r.rollbackGuard.isReleased.Store(true)
	})
}

// RecoverFromOneSibling lets the node recover with the report of the sibling at nodeIndex alone. The caller
// knows that the node has not worked with the other sibling alone, or has not restarted.
func (r *Replica) RecoverFromOneSibling(nodeIndex int) {
	r.post(func() { r.recovery.isSufficient[nodeIndex] = true })
}

// recordReport keeps the first frontier of each link. A sibling that has reconnected may have lost blocks that
// exist nowhere else, so its earlier frontier could be unreachable.
func (r *recovery) recordReport(sender *connection, frontier routing.Frontier) {
	if sender.neighbor.IsSibling() && !sender.hasSetTarget && frontier != nil {
		sender.hasSetTarget = true
		r.targets[sender.link.Peer().NodeIndex] = frontier
	}
}

func (r *recovery) update(freshness *freshnessTracker) {
	r.waitingFor = ""
	if r.isComplete.Load() {
		return
	}
	r.waitingFor = r.describeWait(freshness)
	if r.waitingFor == "" {
		r.isComplete.Store(true)
		r.logger.Info("the graph is recovered")
	}
}

func (r *recovery) describeWait(freshness *freshnessTracker) string {
	hasSufficientReport := false
	for nodeIndex, target := range r.targets {
		hasSufficientReport = hasSufficientReport || target != nil && r.isSufficient[nodeIndex]
	}
	for nodeIndex, target := range r.targets {
		if nodeIndex == r.self.NodeIndex || target == nil && hasSufficientReport {
			continue
		}
		if target == nil {
			return fmt.Sprintf("a link to node %d and its roster updates", nodeIndex)
		}
		if missingCount := freshness.countMissing(target); missingCount > 0 {
			return fmt.Sprintf("%d blocks that node %d holds", missingCount, nodeIndex)
		}
	}
	if count := len(r.store.Damage()); count > 0 {
		return fmt.Sprintf("the repair of %d damaged segments", count)
	}
	return ""
}
