package node

import (
	"context"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// spacePollInterval is shorter than the time in which the peak load fills half of the reserve. A catch-up can be
// faster; the failed write then makes the node reopen its data directory in the space of the reserve.
const spacePollInterval = 250 * time.Millisecond

// watchSpace keeps the reserve until ctx ends, and stops the core from growing while the reserve is released.
func (n *node) watchSpace(ctx context.Context) {
	reserve := datadir.NewReserve(n.directory.Path, n.directory.MeasureSpace)
	wasLow, hadError := false, false
	var notified *instance
	for {
		isLow, err := reserve.Update()
		if err != nil && !hadError {
			n.logger.Warn("the reserve of disk space cannot be updated", "error", err)
		}
		if isLow && !wasLow {
			n.logger.Error("the disk is nearly full; the node stores no more blocks of other members")
		} else if wasLow && !isLow {
			n.logger.Info("the disk has space again")
		}
		if opened := n.instance.Load(); opened != nil && (opened != notified || isLow != wasLow) {
			opened.Replica.SetIngestPaused(isLow)
			opened.Sequencer.SetLowOnSpace(isLow)
			notified = opened
		}
		wasLow, hadError = isLow, err != nil
		if !ctxtime.Sleep(ctx, spacePollInterval) {
			return
		}
	}
}
