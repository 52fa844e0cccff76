package quorum

import (
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
)

// sharingSample is the one block at a time whose wait for a second holder is measured.
type sharingSample struct {
	// creator is nil between two samples.
	creator  *creatorState
	sequence uint64
	// ownVersion tells whether the pending heads have just become durable.
	ownVersion blockstore.Version
}

// updateSampleLocked runs before the settled creators leave pending, so that it also sees a wait of 0.
func (h *holders) updateSampleLocked() {
	sample := &h.sample
	if sample.creator == nil && sample.ownVersion != h.ownVersion && len(h.ownHeads) > 0 {
		head := h.ownHeads[uint64(h.ownVersion)%uint64(len(h.ownHeads))]
		sample.creator, sample.sequence = h.creators[head.Creator], head.Sequence
		h.options.Stages.Begin(stagetrace.BlockSecondHolder)
	}
	sample.ownVersion = h.ownVersion
	switch {
	case sample.creator == nil:
	case !sample.creator.isPending: // It has forked.
		sample.creator = nil
		h.options.Stages.Cancel(stagetrace.BlockSecondHolder)
	case sample.creator.getSettledSequence() >= sample.sequence:
		sample.creator = nil
		h.options.Stages.End(stagetrace.BlockSecondHolder)
	}
}
