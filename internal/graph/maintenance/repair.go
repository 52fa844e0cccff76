package maintenance

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// A repair has up to maxRestoreRequestCount requests open, for about maxRequestedBytes of replies, which a link
	// queues without counting as full.
	maxRestoreRequestCount = 256
	maxRequestedBytes      = 1 << 20
	maxRestoreReplyBytes   = 128 << 10
	// maxSoleReplyBytes applies on an idle link, as in the walk of a hashFetcher, each of whose replies is a round trip.
	maxSoleReplyBytes = 512 << 10
	// estimatedBlockBytes is the size of a block that was published alone.
	estimatedBlockBytes = 256
	// abandonAttemptCount is how many neighbors are asked for blocks that the
	// siblings may lack, before the log is discarded from there and fetched again.
	abandonAttemptCount = 4
)

// repairer repairs the store's damaged segments from neighbors, one at a time.
type repairer struct {
	*Options
	restoredCount uint64

	repair *blockstore.Repair
	// isRepairBusy is set while a job uses repair.
	isRepairBusy bool
	// source is the neighbor at sourceIndex that was asked for the gaps in requested.
	source      Neighbor
	sourceIndex int
	requested   map[blockstore.Gap]bool
	replies     []*wire.RestoreReply
	// stalledCount counts the heartbeats since the last reply, or since siblingCount changed.
	stalledCount, siblingCount int
	mismatchCount              int
}

// GetRestoredCount returns how many segments have been repaired.
func (r *repairer) GetRestoredCount() uint64 { return r.restoredCount }

// restoreDamage runs at each heartbeat. It starts a repair, or moves one that has stalled to the next neighbor,
// siblings first.
func (r *repairer) restoreDamage() {
	if r.isRepairBusy {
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
	if r.stalledCount > abandonAttemptCount && len(gaps) > 0 && r.mayBeOnlyCopy(gaps[0].Last, siblings) {
		r.OnFailure(r.repair.Abandon())
		return
	}
	if r.stalledCount > 1 && len(r.requested) > 0 {
		r.sourceIndex++
		r.source = nil
	}
	r.continueRepair()
}

// runRepairJob offloads a job. Unless it fails, the repair then continues.
func (r *repairer) runRepairJob(job func() error, onSuccess func()) {
	var err error
	r.isRepairBusy = true
	r.Loop.Offload(func() { err = job() }, func() {
		r.isRepairBusy = false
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
		if !mustFreeSpace || !r.Store.IsRepairAheadOfArchive() {
			started, err = r.Store.StartRepair(members, usesIntactRecords)
		}
		return err
	}, func() {
		r.repair, r.source, r.stalledCount = started, nil, 0
		r.continueRepair()
	})
}

func (r *repairer) continueRepair() {
	switch {
	case r.repair == nil || r.isRepairBusy:
	case len(r.replies) > 0:
		r.fillGaps()
	case len(r.repair.ListGaps(1)) == 0:
		r.finishRepair()
	default:
		r.requestGaps()
	}
}

func (r *repairer) requestGaps() {
	if r.source == nil {
		siblings, peers := r.ListNeighbors()
		if len(siblings)+len(peers) == 0 {
			return
		}
		r.source = slices.Concat(siblings, peers)[r.sourceIndex%(len(siblings)+len(peers))]
		r.requested = map[blockstore.Gap]bool{}
	}
	byteCount := uint64(0)
	for _, gap := range r.repair.ListGaps(maxRestoreRequestCount) {
		byteCount += min((gap.Last.Sequence+1-gap.First)*estimatedBlockBytes, maxRestoreReplyBytes)
		if byteCount > maxRequestedBytes {
			break
		}
		if !r.requested[gap] {
			r.requested[gap] = true
			r.source.SendNow(&wire.RestoreRequest{First: gap.First, Last: gap.Last})
		}
	}
}

// HandleRestoreReply ignores a reply that the running repair has not requested.
func (r *repairer) HandleRestoreReply(sender Neighbor, reply *wire.RestoreReply) {
	if gap := blockstore.Gap(reply.Request); sender == r.source && r.requested[gap] {
		delete(r.requested, gap)
		r.replies = append(r.replies, reply)
		r.continueRepair()
	}
}

func (r *repairer) fillGaps() {
	repair, replies := r.repair, r.replies
	r.replies = nil
	var mismatch error
	r.runRepairJob(func() error {
		for _, reply := range replies {
			mismatch = cmp.Or(mismatch, repair.Fill(blockstore.Gap(reply.Request), reply.Ranges))
		}
		return nil
	}, func() {
		if mismatch != nil {
			r.Logger.Error("a neighbor's ranges do not repair the block store", "error", mismatch)
			r.sourceIndex++
			r.source = nil
			return
		}
		r.stalledCount = 0
		r.continueRepair()
	})
}

func (r *repairer) finishRepair() {
	repair := r.repair
	r.repair, r.source = nil, nil
	// Both stay changed only if Finish fails.
	r.mismatchCount++
	r.sourceIndex++
	r.runRepairJob(repair.Finish, func() {
		r.mismatchCount, r.sourceIndex = 0, r.sourceIndex-1
		r.restoredCount++
		r.OnRestored()
		r.startRepair()
		if !r.isRepairBusy {
			r.sourceIndex = 0
		}
	})
}

// mayBeOnlyCopy reports whether neither sibling is known to hold a lost block.
// A dishonest creator can give a block to one node only, and never send it again.
func (r *repairer) mayBeOnlyCopy(lost block.ID, siblings []Neighbor) bool {
	return len(siblings) == network.NodeCount-1 &&
		!slices.ContainsFunc(siblings, func(sibling Neighbor) bool { return !sibling.IsKnownToLack(lost) })
}
