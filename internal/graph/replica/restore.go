package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// The scrub reads 70 GB, two billion blocks, in about two days. It pauses between
	// the jobs of a round, because on one core live ranges wait for a job.
	scrubInterval = 10 * time.Second
	scrubJobCount = 16
	scrubJobBytes = 256 << 10
	scrubJobPause = 40 * time.Millisecond

	// maxRestoreRequestCount limits the requests per heartbeat.
	maxRestoreRequestCount = 512
	// maxRestoreReplyBytes exceeds any cover of one range by other ranges.
	maxRestoreReplyBytes = 512 << 10
	// abandonAttemptCount is how many neighbors are asked for a range that the
	// siblings may lack, before the log is discarded from there and fetched again.
	abandonAttemptCount = 4
)

// restorer is the state of scrubbing and of restoring corrupted ranges from neighbors.
type restorer struct {
	nextScrub   time.Time
	isScrubbing bool
	// requested maps each open request to the neighbor that was asked.
	requested    map[wire.RestoreRequest]*connection
	attemptCount int
	// oldestDamage and siblingCount have been the same for attemptCount attempts.
	oldestDamage blockstore.Damage
	siblingCount int
}

func (r *Replica) scrub() {
	now := r.options.Loop.Now()
	if r.restorer.isScrubbing || now.Before(r.restorer.nextScrub) {
		return
	}
	r.restorer.isScrubbing, r.restorer.nextScrub = true, now.Add(scrubInterval)
	r.runScrubJobs(scrubJobCount)
}

func (r *Replica) runScrubJobs(count int) {
	var err error
	r.options.Loop.Offload(func() { err = r.options.Store.Scrub(scrubJobBytes) }, func() {
		if err != nil {
			r.options.Logger.Error("the scrub failed", "error", err)
		}
		if r.restorer.isScrubbing = err == nil && count > 1; r.restorer.isScrubbing {
			r.options.Loop.PostAfter(scrubJobPause, func() { r.runScrubJobs(count - 1) })
		}
	})
}

// restoreDamage asks one neighbor for the damaged ranges: siblings first, and
// the next neighbor at each call while damage remains.
func (r *Replica) restoreDamage() {
	damages := r.options.Store.Damage()
	if len(damages) == 0 || len(r.connections) == 0 {
		r.restorer.requested, r.restorer.attemptCount = nil, 0
		return
	}
	var siblings, peers []*connection
	for _, open := range r.connections {
		if open.neighbor.IsSibling() {
			siblings = append(siblings, open)
		} else {
			peers = append(peers, open)
		}
	}
	if state := &r.restorer; state.oldestDamage != damages[0] || state.siblingCount != len(siblings) {
		state.oldestDamage, state.siblingCount, state.attemptCount = damages[0], len(siblings), 0
	}
	if r.restorer.attemptCount >= abandonAttemptCount && r.mayBeOnlyCopy(damages[0], siblings) {
		if err := r.options.Store.Abandon(damages[0]); err != nil {
			r.fail(err)
		}
		return
	}
	source := slices.Concat(siblings, peers)[r.restorer.attemptCount%len(r.connections)]
	r.restorer.attemptCount++
	r.options.Logger.Error("restoring corrupted ranges", "range_count", len(damages), "peer", source.link.Peer())
	r.restorer.requested = map[wire.RestoreRequest]*connection{}
	for _, damage := range damages[:min(len(damages), maxRestoreRequestCount)] {
		request := wire.RestoreRequest{
			First: damage.First,
			Last:  block.ID{Creator: damage.Creator, Sequence: damage.Last, Hash: damage.LastHash},
		}
		r.restorer.requested[request] = source
		source.Send(&request)
	}
}

// mayBeOnlyCopy reports whether neither sibling is known to hold a damaged range.
// A dishonest creator can give a block to one node only, and never send it again.
func (r *Replica) mayBeOnlyCopy(damage blockstore.Damage, siblings []*connection) bool {
	creator, isKnown := r.table.FindCreator(damage.Creator)
	return isKnown && len(siblings) == network.NodeCount-1 &&
		!slices.ContainsFunc(siblings, func(sibling *connection) bool {
			return !sibling.hasReceivedState ||
				!r.IsBarred(damage.Creator) && sibling.neighbor.Advertised(creator) >= damage.Last
		})
}

// serveRestore answers with the ranges that hold the requested blocks, last first.
func (r *Replica) serveRestore(requester *connection, request *wire.RestoreRequest) {
	if request.Last.Sequence-request.First >= uint64(r.options.Roster.Settings().MaxBlocksPerSignature) ||
		requester.IsFull() {
		return
	}
	reply, byteCount := &wire.RestoreReply{Request: *request}, 0
	for id := request.Last; id.Sequence >= request.First; {
		stored, err := r.view.ReadRange(id)
		if byteCount += stored.EncodedSize(); err != nil || byteCount > maxRestoreReplyBytes {
			return
		}
		reply.Ranges, id = append(reply.Ranges, stored.Range), stored.ParentID()
	}
	requester.Send(reply)
}

// handleRestoreReply needs no signature: the store kept the hash of the last lost block.
func (r *Replica) handleRestoreReply(sender *connection, reply *wire.RestoreReply) {
	request := reply.Request
	if r.restorer.requested[request] != sender {
		return
	}
	delete(r.restorer.requested, request)
	var err error
	r.options.Loop.Offload(func() {
		ranges := make([]*block.HashedRange, len(reply.Ranges))
		for index := range ranges {
			if ranges[index], err = block.HashRange(reply.Ranges[index]); err != nil {
				return
			}
		}
		err = r.options.Store.Repair(
			blockstore.Damage{
				Creator:  request.Last.Creator,
				First:    request.First,
				Last:     request.Last.Sequence,
				LastHash: request.Last.Hash,
			},
			ranges,
		)
	}, func() {
		if err != nil {
			r.options.Logger.Error("cannot restore a corrupted range", "peer", sender.link.Peer(), "error", err)
			return
		}
		r.counters.RestoredRanges++
		// Pending ranges may point into what was restored.
		r.post(func() {
			r.drainGate(r.options.Loop.Now())
			// A reader finds one corrupted range after another, and must not wait a heartbeat for each.
			if len(r.restorer.requested) == 0 {
				r.restoreDamage()
			}
		})
	})
}
