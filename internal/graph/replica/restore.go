package replica

import (
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/routing"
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

// restorer scrubs the store and restores corrupted ranges from neighbors.
type restorer struct {
	loop       eventloop.Loop
	store      *blockstore.Store
	registry   *membership.Registry
	table      *routing.Table
	links      *linkSet
	logger     *slog.Logger
	onRestored func()
	onFailure  func(error)

	restoredCount uint64
	nextScrub     time.Time
	isScrubbing   bool
	// requested maps each open request to the neighbor that was asked.
	requested    map[wire.RestoreRequest]*connection
	attemptCount int
	// oldestDamage and siblingCount have been the same for attemptCount attempts.
	oldestDamage blockstore.Damage
	siblingCount int
}

func (r *restorer) scrub() {
	now := r.loop.Now()
	if r.isScrubbing || now.Before(r.nextScrub) {
		return
	}
	r.isScrubbing, r.nextScrub = true, now.Add(scrubInterval)
	r.runScrubJobs(scrubJobCount)
}

func (r *restorer) runScrubJobs(count int) {
	var err error
	r.loop.Offload(func() { err = r.store.Scrub(scrubJobBytes) }, func() {
		if err != nil {
			r.logger.Error("the scrub failed", "error", err)
		}
		r.isScrubbing = err == nil && count > 1
		if r.isScrubbing {
			r.loop.PostAfter(scrubJobPause, func() { r.runScrubJobs(count - 1) })
		}
	})
}

// restoreDamage asks one neighbor for the damaged ranges: siblings first, and
// the next neighbor at each call while damage remains.
func (r *restorer) restoreDamage() {
	damages := r.store.Damage()
	if len(damages) == 0 || len(r.links.open) == 0 {
		r.requested, r.attemptCount = nil, 0
		return
	}
	siblings, peers := r.links.partition()
	if r.oldestDamage != damages[0] || r.siblingCount != len(siblings) {
		r.oldestDamage, r.siblingCount, r.attemptCount = damages[0], len(siblings), 0
	}
	if r.attemptCount >= abandonAttemptCount && r.mayBeOnlyCopy(damages[0], siblings) {
		if err := r.store.Abandon(damages[0]); err != nil {
			r.onFailure(err)
		}
		return
	}
	source := slices.Concat(siblings, peers)[r.attemptCount%len(r.links.open)]
	r.attemptCount++
	r.logger.Error("restoring corrupted ranges", "range_count", len(damages), "peer", source.link.Peer())
	r.requested = map[wire.RestoreRequest]*connection{}
	for _, damage := range damages[:min(len(damages), maxRestoreRequestCount)] {
		request := wire.RestoreRequest{
			First: damage.First,
			Last:  block.ID{Creator: damage.Creator, Sequence: damage.Last, Hash: damage.LastHash},
		}
		r.requested[request] = source
		source.Send(&request)
	}
}

// mayBeOnlyCopy reports whether neither sibling is known to hold a damaged range.
// A dishonest creator can give a block to one node only, and never send it again.
func (r *restorer) mayBeOnlyCopy(damage blockstore.Damage, siblings []*connection) bool {
	creator, isKnown := r.table.FindCreator(damage.Creator)
	return isKnown && len(siblings) == network.NodeCount-1 &&
		!slices.ContainsFunc(siblings, func(sibling *connection) bool {
			return !sibling.hasReceivedState ||
				!r.registry.State().IsBarred(damage.Creator) && sibling.neighbor.Advertised(creator) >= damage.Last
		})
}

// serveRestore answers with the ranges that hold the requested blocks, last first.
func (r *restorer) serveRestore(requester *connection, request *wire.RestoreRequest) {
	if request.Last.Sequence-request.First >= uint64(r.registry.State().Roster.Settings().MaxBlocksPerSignature) ||
		requester.IsFull() {
		return
	}
	reply, byteCount := &wire.RestoreReply{Request: *request}, 0
	for id := request.Last; id.Sequence >= request.First; {
		stored, err := r.store.Committed().ReadRange(id)
		if byteCount += stored.EncodedSize(); err != nil || byteCount > maxRestoreReplyBytes {
			return
		}
		reply.Ranges, id = append(reply.Ranges, stored.Range), stored.ParentID()
	}
	requester.Send(reply)
}

// handleRestoreReply needs no signature: the store kept the hash of the last lost block.
func (r *restorer) handleRestoreReply(sender *connection, reply *wire.RestoreReply) {
	request := reply.Request
	if r.requested[request] != sender {
		return
	}
	delete(r.requested, request)
	var err error
	r.loop.Offload(func() {
		ranges := make([]*block.HashedRange, len(reply.Ranges))
		for index := range ranges {
			if ranges[index], err = block.HashRange(reply.Ranges[index]); err != nil {
				return
			}
		}
		err = r.store.Repair(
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
			r.logger.Error("cannot restore a corrupted range", "peer", sender.link.Peer(), "error", err)
			return
		}
		r.restoredCount++
		r.onRestored()
		// A reader finds one corrupted range after another, and must not wait a heartbeat for each.
		if len(r.requested) == 0 {
			r.restoreDamage()
		}
	})
}
