package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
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
	// deviceScrubInterval spares the disk of a small graph, whose passes follow each other closely.
	deviceScrubInterval = 10 * time.Minute
	// From busyBlocksPerSecond, half the peak, merging waits for a quieter hour, up to blockstore.MaxMergeDelay. At
	// peak it would write the log twice and take 0.04 core, and waiting takes at most about 8 GB.
	busyBlocksPerSecond = 22_500

	// A repair has up to maxRestoreRequestCount requests open, for about maxRequestedBytes of replies, which a link
	// queues without counting as full.
	maxRestoreRequestCount = 256
	maxRequestedBytes      = fullQueueBytes / 2
	maxRestoreReplyBytes   = 128 << 10
	// maxSoleReplyBytes applies on an idle link, as in the walk of a hashFetcher, each of whose replies is a round trip.
	maxSoleReplyBytes = 512 << 10
	// estimatedBlockBytes is the size of a block that was published alone.
	estimatedBlockBytes = 256
	// abandonAttemptCount is how many neighbors are asked for blocks that the
	// siblings may lack, before the log is discarded from there and fetched again.
	abandonAttemptCount = 4
)

// restorer scrubs the store and repairs its damaged segments from neighbors, one at a time.
type restorer struct {
	loop         eventloop.Loop
	store        *blockstore.Store
	registry     *membership.Registry
	table        *routing.Table
	links        *linkSet
	logger       *slog.Logger
	onRestored   func()
	isOverloaded func() bool
	isLowOnSpace func() bool
	space        *diskspace.Budget
	onFailure    func(error)
	// ownsNodeIndex reports that this process is the current one of its node index, whose archive directory a replaced
	// machine shares with its successor.
	ownsNodeIndex func() bool

	restoredCount uint64
	nextScrub     time.Time
	isCompacting  bool
	isScrubbing   bool
	isMoving      bool
	nextMove      time.Time

	nextDeviceScrub time.Time

	repair *blockstore.Repair
	// isRepairBusy is set while a job uses repair.
	isRepairBusy bool
	// source is the neighbor at sourceIndex that was asked for the gaps in requested.
	source      *connection
	sourceIndex int
	requested   map[blockstore.Gap]bool
	replies     []*wire.RestoreReply
	// stalledCount counts the heartbeats since the last reply, or since siblingCount changed.
	stalledCount, siblingCount int
	mismatchCount              int

	// pendingRequests are neighbors' requests. The first is being served.
	pendingRequests []pendingRequest
}

type pendingRequest struct {
	requester *connection
	request   wire.RestoreRequest
}

// compact runs the store's compaction steps, with a pause after each, until none is left. An overloaded node runs
// one per heartbeat.
func (r *restorer) compact() {
	var hasMore bool
	var err error
	settings, now := r.registry.State().Roster.Settings(), r.loop.Now()
	mergeBefore := now
	if r.table.GetMeshRate() >= busyBlocksPerSecond || r.isOverloaded() {
		mergeBefore = now.Add(-blockstore.MaxMergeDelay)
	}
	r.isCompacting = true
	r.loop.Offload(func() { hasMore, err = r.store.Compact(settings, mergeBefore) }, func() {
		if err != nil {
			r.logger.Error("compacting the block store failed", "error", err)
		}
		r.isCompacting = hasMore && err == nil && !r.isOverloaded() && r.mayCopySegment()
		if r.isCompacting {
			r.loop.PostAfter(scrubJobPause, r.compact)
		}
	})
}

// mayCopySegment reports whether the disk has room for a merge or an unpacking, which can both wait.
func (r *restorer) mayCopySegment() bool {
	return !r.isLowOnSpace() && r.space.HasSurplus(2*blockstore.DefaultSegmentBytes)
}

// mustFreeSpace reports that moving segments to the archive precedes the work that it otherwise yields to.
func (r *restorer) mustFreeSpace() bool { return !r.mayCopySegment() }

func (r *restorer) scrub() {
	if !r.isCompacting && r.mayCopySegment() {
		r.compact()
	}
	now := r.loop.Now()
	if !r.isMoving && (!now.Before(r.nextMove) || r.mustFreeSpace() && r.store.ArchiveErr() == nil) {
		r.moveSegments()
	}
	if r.isScrubbing || now.Before(r.nextScrub) {
		return
	}
	if !now.Before(r.nextDeviceScrub) {
		r.nextDeviceScrub = now.Add(deviceScrubInterval)
		r.store.RequestDeviceScrub()
	}
	r.isScrubbing, r.nextScrub = true, now.Add(scrubInterval)
	r.runScrubJobs(scrubJobCount)
}

// moveSegments unpacks or archives one segment after another, with a pause after each. It is a job of its own, because
// the archive may be slow.
func (r *restorer) moveSegments() {
	ownsNodeIndex := r.ownsNodeIndex()
	if !ownsNodeIndex && !r.mustFreeSpace() {
		r.isMoving = false
		return
	}
	var hasMoved bool
	var err error
	r.isMoving, r.nextMove = true, r.loop.Now().Add(scrubInterval)
	mayUnpack, archive := r.mayCopySegment(), r.store.Archive
	if !ownsNodeIndex {
		// Without a free byte, the node cannot record the process that its siblings are to count.
		mayUnpack, archive = false, r.store.ArchiveWithoutReplacing
	} else if r.mustFreeSpace() {
		archive = r.store.ArchiveDespiteHolds
	}
	r.loop.Offload(func() {
		if mayUnpack {
			hasMoved, err = r.store.Unpack()
		}
		if !hasMoved && err == nil {
			hasMoved, err = archive()
		}
	}, func() {
		if err != nil {
			r.logger.Error("unpacking or archiving a segment failed", "error", err)
		}
		r.isMoving = hasMoved && (!r.isOverloaded() || r.mustFreeSpace())
		if r.isMoving {
			r.loop.PostAfter(scrubJobPause, r.moveSegments)
		}
	})
}

func (r *restorer) runScrubJobs(count int) {
	var err error
	r.loop.Offload(func() { err = r.store.Scrub(scrubJobBytes) }, func() {
		if err != nil {
			r.logger.Error("scrubbing the block store failed", "error", err)
		}
		r.isScrubbing = err == nil && count > 1 && !r.isOverloaded()
		if r.isScrubbing {
			r.loop.PostAfter(scrubJobPause, func() { r.runScrubJobs(count - 1) })
		}
	})
}

// restoreDamage runs at each heartbeat. It starts a repair, or moves one that has stalled to the next neighbor,
// siblings first.
func (r *restorer) restoreDamage() {
	if r.isRepairBusy {
		return
	}
	if r.repair == nil {
		r.startRepair()
		return
	}
	siblings, _ := r.links.partition()
	if r.siblingCount != len(siblings) {
		r.siblingCount, r.stalledCount = len(siblings), 0
	}
	r.stalledCount++
	gaps := r.repair.ListGaps(1)
	if r.stalledCount > abandonAttemptCount && len(gaps) > 0 && r.mayBeOnlyCopy(gaps[0].Last, siblings) {
		r.onFailure(r.repair.Abandon())
		return
	}
	if r.stalledCount > 1 && len(r.requested) > 0 {
		r.sourceIndex++
		r.source = nil
	}
	r.continueRepair()
}

// runRepairJob offloads a job. Unless it fails, the repair then continues.
func (r *restorer) runRepairJob(job func() error, onSuccess func()) {
	var err error
	r.isRepairBusy = true
	r.loop.Offload(func() { err = job() }, func() {
		r.isRepairBusy = false
		switch {
		case err == nil:
			onSuccess()
		case r.store.Err() != nil:
			r.onFailure(err)
		default:
			r.logger.Error("repairing the block store failed and will be retried", "error", err)
		}
	})
}

func (r *restorer) startRepair() {
	if len(r.store.Damage()) == 0 {
		return
	}
	if err := r.store.EndDamagedSegment(); err != nil {
		r.onFailure(err)
		return
	}
	// Intact records and a neighbor's merged ranges can together form a group that is too large.
	members, usesIntactRecords := r.registry.State().Roster, r.mismatchCount%2 == 0
	var started *blockstore.Repair
	mustFreeSpace := r.mustFreeSpace()
	r.runRepairJob(func() (err error) {
		if !mustFreeSpace || !r.store.IsRepairAheadOfArchive() {
			started, err = r.store.StartRepair(members, usesIntactRecords)
		}
		return err
	}, func() {
		r.repair, r.source, r.stalledCount = started, nil, 0
		r.continueRepair()
	})
}

func (r *restorer) continueRepair() {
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

func (r *restorer) requestGaps() {
	if r.source == nil {
		siblings, peers := r.links.partition()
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
			r.source.Send(&wire.RestoreRequest{First: gap.First, Last: gap.Last})
		}
	}
	r.source.flush()
}

func (r *restorer) handleRestoreReply(sender *connection, reply *wire.RestoreReply) {
	if gap := blockstore.Gap(reply.Request); sender == r.source && r.requested[gap] {
		delete(r.requested, gap)
		r.replies = append(r.replies, reply)
		r.continueRepair()
	}
}

func (r *restorer) fillGaps() {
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
			r.logger.Error("a neighbor's ranges do not repair the block store", "error", mismatch)
			r.sourceIndex++
			r.source = nil
			return
		}
		r.stalledCount = 0
		r.continueRepair()
	})
}

func (r *restorer) finishRepair() {
	repair := r.repair
	r.repair, r.source = nil, nil
	// Both stay changed only if Finish fails.
	r.mismatchCount++
	r.sourceIndex++
	r.runRepairJob(repair.Finish, func() {
		r.mismatchCount, r.sourceIndex = 0, r.sourceIndex-1
		r.restoredCount++
		r.onRestored()
		r.startRepair()
		if !r.isRepairBusy {
			r.sourceIndex = 0
		}
	})
}

// mayBeOnlyCopy reports whether neither sibling is known to hold a lost block.
// A dishonest creator can give a block to one node only, and never send it again.
func (r *restorer) mayBeOnlyCopy(lost block.ID, siblings []*connection) bool {
	creator, isKnown := r.table.FindCreator(lost.Creator)
	return isKnown && len(siblings) == network.NodeCount-1 &&
		!slices.ContainsFunc(siblings, func(sibling *connection) bool {
			return !sibling.hasReceivedState ||
				!r.registry.State().IsBarred(lost.Creator) && sibling.neighbor.Advertised(creator) >= lost.Sequence
		})
}

// serveRestore queues a request. One is served at a time, so a neighbor cannot make this node read more than it takes.
func (r *restorer) serveRestore(requester *connection, request *wire.RestoreRequest) {
	queuedCount := 0
	for _, pending := range r.pendingRequests {
		if pending.requester.link.Peer() == requester.link.Peer() {
			queuedCount++
		}
	}
	if queuedCount >= maxRestoreRequestCount {
		return
	}
	// The first request is being served. A sibling's follows it and those of the other sibling.
	index := len(r.pendingRequests)
	for requester.neighbor.IsSibling() && index > 1 && !r.pendingRequests[index-1].requester.neighbor.IsSibling() {
		index--
	}
	r.pendingRequests = slices.Insert(r.pendingRequests, index, pendingRequest{requester, *request})
	if len(r.pendingRequests) == 1 {
		r.serveNextRequest()
	}
}

func (r *restorer) serveNextRequest() {
	for len(r.pendingRequests) > 0 && !r.pendingRequests[0].requester.mayReceive() {
		r.pendingRequests = r.pendingRequests[1:]
	}
	if len(r.pendingRequests) == 0 {
		return
	}
	next := r.pendingRequests[0]
	reply, maxBytes := &wire.RestoreReply{Request: next.request}, maxRestoreReplyBytes
	if queued, _ := next.requester.link.QueuedBytes(); queued == 0 && len(r.pendingRequests) == 1 {
		maxBytes = maxSoleReplyBytes
	}
	r.loop.Offload(func() {
		// Without a reply the requester asks its next neighbor.
		gap := blockstore.Gap(next.request)
		reply.Ranges, _ = r.store.Committed().ReadChain(gap, wire.MaxRestoredRangeCount, maxBytes)
	}, func() {
		if len(reply.Ranges) > 0 && slices.Contains(r.links.open, next.requester) {
			next.requester.Send(reply)
			next.requester.flush()
		}
		r.pendingRequests = r.pendingRequests[1:]
		r.serveNextRequest()
	})
}
