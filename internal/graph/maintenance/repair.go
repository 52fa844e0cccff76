package maintenance

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
)

// abandonAttemptCount is how many neighbors are asked for blocks that the
// siblings may lack, before the log is discarded from there and fetched again.
const abandonAttemptCount = 4

// repairer repairs the store's damaged segments from neighbors, one at a time.
type repairer struct {
	gapFiller
	restoredCount uint64
	// isBusy is set while a job starts or finishes a repair.
	isBusy bool
	// siblingCount is the number of linked siblings since stalledCount was reset.
	siblingCount  int
	mismatchCount int
}

// restoreDamage runs at each heartbeat. It starts a repair, or moves one that has stalled to the next neighbor.
func (r *repairer) restoreDamage() {
	if r.isBusy || r.isFilling {
		return
	}
	if r.repair == nil {
		r.startRepair()
		return
	}
	siblings, _ := r.ListNeighbors()
	if r.siblingCount != len(siblings) {
		r.siblingCount, r.stalledCount = len(siblings), 0
	}
	r.stalledCount++
	gaps := r.repair.ListGaps(1)
	if r.stalledCount > abandonAttemptCount && len(gaps) > 0 && mayBeOnlyCopy(gaps[0].Last, siblings) {
		r.OnFailure(r.repair.Abandon())
		return
	}
	r.retryStalled()
}

// runRepairJob offloads a job. Unless it fails, the repair then continues.
func (r *repairer) runRepairJob(job func() error, onSuccess func()) {
	var err error
	r.isBusy = true
	r.Loop.Offload(func() { err = job() }, func() {
		r.isBusy = false
		switch {
		case err == nil:
			onSuccess()
		case r.Store.Err() != nil:
			r.OnFailure(err)
		default:
			r.Logger.Error("repairing the block store failed and will be retried", "error", err)
		}
	})
}

func (r *repairer) startRepair() {
	if len(r.Store.Damage()) == 0 {
		return
	}
	if err := r.Store.EndDamagedSegment(); err != nil {
		r.OnFailure(err)
		return
	}
	// Intact records and a neighbor's merged ranges can together form a group that is too large.
	members, usesIntactRecords := r.Registry.State().Roster, r.mismatchCount%2 == 0
	var started *blockstore.Repair
	mustFreeSpace := r.mustFreeSpace()
	r.runRepairJob(func() (err error) {
		if !mustFreeSpace || !r.Store.IsRepairOfSecondDirectory() {
			started, err = r.Store.StartRepair(members, usesIntactRecords)
		}
		return err
	}, func() { r.startFilling(started) })
}

func (r *repairer) finishRepair(repair *blockstore.Repair) {
	// Both stay changed only if Finish fails.
	r.mismatchCount++
	r.sourceIndex++
	r.runRepairJob(repair.Finish, func() {
		r.mismatchCount, r.sourceIndex = 0, r.sourceIndex-1
		r.restoredCount++
		r.OnRestored()
		r.startRepair()
		if !r.isBusy {
			r.sourceIndex = 0
		}
	})
}

// mayBeOnlyCopy reports whether neither sibling is known to hold a lost block.
// A dishonest creator can give a block to one node only, and never send it again.
func mayBeOnlyCopy(lost block.ID, siblings []Neighbor) bool {
	return len(siblings) == network.NodeCount-1 &&
		!slices.ContainsFunc(siblings, func(sibling Neighbor) bool { return !sibling.IsKnownToLack(lost) })
}
