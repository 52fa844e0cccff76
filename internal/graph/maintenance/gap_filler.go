package maintenance

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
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
)

// gapFiller fetches the blocks that one repair lacks from one neighbor after another, siblings first.
type gapFiller struct {
	*Options
	// onFilled runs once repair has no gap. By then repair is nil again.
	onFilled func(*blockstore.Repair)

	repair *blockstore.Repair
	// isFilling is set while a job uses repair.
	isFilling bool
	// source is the neighbor at sourceIndex that was asked for the gaps in requested.
	source      Neighbor
	sourceIndex int
	requested   map[blockstore.Gap]bool
	replies     []*wire.RestoreReply
	// stalledCount counts the heartbeats since the last reply.
	stalledCount int
}

func (f *gapFiller) startFilling(repair *blockstore.Repair) {
	f.repair, f.source, f.stalledCount = repair, nil, 0
	f.continueFilling()
}

// retryStalled runs at each heartbeat without a job, after stalledCount has grown.
func (f *gapFiller) retryStalled() {
	if f.stalledCount > 1 && len(f.requested) > 0 {
		f.sourceIndex++
		f.source = nil
	}
	f.continueFilling()
}

func (f *gapFiller) continueFilling() {
	switch {
	case f.repair == nil || f.isFilling:
	case len(f.replies) > 0:
		f.fillGaps()
	case len(f.repair.ListGaps(1)) == 0:
		filled := f.repair
		f.repair, f.source = nil, nil
		f.onFilled(filled)
	default:
		f.requestGaps()
	}
}

func (f *gapFiller) requestGaps() {
	if f.source == nil {
		siblings, peers := f.ListNeighbors()
		if len(siblings)+len(peers) == 0 {
			return
		}
		f.source = slices.Concat(siblings, peers)[f.sourceIndex%(len(siblings)+len(peers))]
		f.requested = map[blockstore.Gap]bool{}
	}
	byteCount := uint64(0)
	for _, gap := range f.repair.ListGaps(maxRestoreRequestCount) {
		byteCount += min((gap.Last.Sequence+1-gap.First)*estimatedBlockBytes, maxRestoreReplyBytes)
		if byteCount > maxRequestedBytes {
			break
		}
		if !f.requested[gap] {
			f.requested[gap] = true
			f.source.SendNow(&wire.RestoreRequest{First: gap.First, Last: gap.Last})
		}
	}
}

// handleReply ignores a reply that the running repair has not requested.
func (f *gapFiller) handleReply(sender Neighbor, reply *wire.RestoreReply) {
	if gap := blockstore.Gap(reply.Request); sender == f.source && f.requested[gap] {
		delete(f.requested, gap)
		f.replies = append(f.replies, reply)
		f.continueFilling()
	}
}

func (f *gapFiller) fillGaps() {
	repair, replies := f.repair, f.replies
	f.replies, f.isFilling = nil, true
	var mismatch error
	f.Loop.Offload(func() {
		for _, reply := range replies {
			mismatch = cmp.Or(mismatch, repair.Fill(blockstore.Gap(reply.Request), reply.Ranges))
		}
	}, func() {
		if f.isFilling = false; mismatch != nil {
			f.Logger.Error("a neighbor's ranges do not repair the block store", "error", mismatch)
			f.sourceIndex++
			f.source = nil
			return
		}
		f.stalledCount = 0
		f.continueFilling()
	})
}
