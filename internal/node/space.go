package node

import (
	"context"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// spacePollInterval is shorter than the time in which the peak load fills half of the reserve.
const spacePollInterval = 250 * time.Millisecond

// spaceState is what the node knows about its disk. It is safe for concurrent use.
type spaceState struct {
	budget diskspace.Budget

	mutex    sync.Mutex
	reserve  *datadir.Reserve
	hadError bool
	// notified is the core that knows whether the space is low.
	notified *core.Core
}

// watchSpace keeps the reserve until ctx ends.
func (n *node) watchSpace(ctx context.Context) {
	for ctxtime.Sleep(ctx, spacePollInterval) {
		n.updateSpace(nil)
		n.hasDiscardedData.Store(n.directory.HasDiscardedData())
	}
}

// updateSpace measures the disk, and stops the core from growing while the reserve is released. opened, unless it is
// nil, replaces that core, and must have no link yet.
func (n *node) updateSpace(opened *core.Core) {
	s := &n.space
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasLow := s.budget.IsLow()
	measured, err := s.reserve.Update()
	if err != nil && !s.hadError {
		n.logger.Warn("the reserve of disk space cannot be updated", "error", err)
	}
	if s.hadError = err != nil; measured != (diskspace.Measurement{}) {
		s.budget.SetMeasurement(measured)
	}
	isLow := s.budget.IsLow()
	if isLow && !wasLow {
		n.logger.Error("the disk is nearly full; the node stores no more blocks of other members")
	} else if wasLow && !isLow {
		n.logger.Info("the disk has space again")
	}
	if opened != nil {
		s.notified = opened
	}
	if serving := n.instance.Load(); serving != nil {
		serving.Sequencer.SetAPIStalled(serving.api.CheckAccessLog() != nil || n.reads.checkStall() != nil)
	}
	if s.notified != nil && (opened != nil || isLow != wasLow) {
		s.notified.Replica.SetIngestPaused(isLow)
		s.notified.Sequencer.SetLowOnSpace(isLow)
	}
}
