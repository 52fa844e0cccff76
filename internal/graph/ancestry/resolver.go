// Package ancestry stores a pack that needs blocks which packs leave out: forks, and blocks beyond
// their creator's quota or standing. Such a block is fetched by hash, and only when a signed block
// has it in its past, and package quota may admit it. Whatever else a neighbor sends is dropped.
//
// The package is a state machine: it reads the store and performs no other I/O.
package ancestry

import (
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quota"
)

const (
	// Requests ask for chains of doubling depth, so round trips grow with the logarithm of a
	// short chain's length, and at most half of what arrives is held already.
	initialDepth, maxDepth = 4, 4096
	// maxBatchRangeCount keeps the verification of one batch, which runs on the loop, at about 10 ms.
	// The last root of a batch may add as many ranges as one sponsor brings branches.
	maxBatchRangeCount = 256
	// maxCheckpointCount bounds the memory of a walk, and its length to far more than any quota.
	maxCheckpointCount = 4096
)

// ErrNotDelivered reports a reply without any of the requested blocks.
var ErrNotDelivered = errors.New("the neighbor lacks a block that its pack points to")

// Options configures a Resolver.
type Options struct {
	// View is the store's committed view.
	View blockstore.View
	// Source is the member that has sent the pack.
	Source        block.MemberID
	MaxGroupBytes int
	// VerifySignature reports whether a fetched range is known to be signed by its creator.
	VerifySignature func(*block.HashedRange) bool
}

// need is a block with the reason to admit it.
type need struct {
	id block.ID
	quota.Sponsorship
}

// entry is a range that waits.
type entry struct {
	*block.HashedRange
	// isSigned means that the creator's signature is verified, so that it can be made to pay.
	// isSignatureChecked is set once that is decided.
	isSigned, isSignatureChecked bool
	// exemptSequence is the last block that a quorum of peers is known to hold, or 0.
	exemptSequence uint64
	isStored       bool
	search         searchState
}

// Resolver takes one pack apart. It is not safe for concurrent use.
type Resolver struct {
	options Options
	packed  []*entry
	byHash  map[block.Hash]*entry
	// fetchedBytes counts the ranges in byHash that the pack did not bring.
	fetchedBytes int
	// checkpoints replace the fetched ranges whenever those outgrow their memory. The walk
	// stores the past of the last one, and then fetches again from the one before.
	checkpoints [][]need
	requested   []need
	depth       uint64
	searchCount int
	// exemptions tells for each candidate so far whether a quorum of peers holds it.
	exemptions map[block.ID]bool
	// areExemptionsFinal means that the peers held none of the last candidates.
	areExemptionsFinal bool
	// isPackDropped means that the pack's ranges were given up.
	isPackDropped bool
}

// NewResolver returns the resolver of a pack's ranges. isSigned tells whether the
// signature of the range at an index is verified.
func NewResolver(options Options, ranges []*block.HashedRange, isSigned func(index int) bool) *Resolver {
	r := &Resolver{options: options, depth: initialDepth, exemptions: map[block.ID]bool{}}
	for index, signed := range ranges {
		r.packed = append(r.packed, &entry{HashedRange: signed, isSigned: isSigned(index)})
	}
	r.dropFetched()
	return r
}

func (r *Resolver) dropFetched() {
	r.byHash, r.fetchedBytes = map[block.Hash]*entry{}, 0
	for _, packed := range r.packed {
		r.index(packed)
	}
}

func (r *Resolver) index(added *entry) {
	for _, hash := range added.Hashes {
		r.byHash[hash] = added
	}
}

// find returns the waiting range that holds a block, or nil.
func (r *Resolver) find(id block.ID) *entry {
	found := r.byHash[id.Hash]
	if found == nil || found.Creator != id.Creator {
		return nil
	}
	if hash, _ := found.HashAt(id.Sequence); hash != id.Hash {
		return nil
	}
	return found
}

// Step is what a resolver needs next. If all lists are empty, it has finished.
type Step struct {
	// Batch is a causally closed group that the plan pays for. The caller verifies and stores it.
	Batch []*block.HashedRange
	// Missing lists blocks to request with Depth. The caller passes the reply to AddReply.
	Missing []block.ID
	Depth   uint64
	// Candidates lists blocks to ask the peers about. The caller passes the answer to AddExemptions.
	Candidates []Candidate
}

// Advance returns the next step. plan must be empty.
func (r *Resolver) Advance(plan *quota.Plan) (Step, error) {
	for {
		s := r.search(plan)
		if len(s.batch) == 0 && (len(s.missing) == 0 || s.isCheckpointRefused) && !r.areExemptionsFinal {
			s.selectCandidates()
		}
		switch {
		case s.err != nil:
			return Step{}, s.err
		case len(s.batch) > 0:
			return Step{Batch: s.batch}, nil
		case len(s.oversized) > 0 && !r.isPackDropped:
			// The source's own ranges form no cycle that large, unlike those that it merged into the pack.
			r.packed, r.isPackDropped = nil, true
			r.checkpoints = append(r.checkpoints, s.oversized)
			r.dropFetched()
		case len(s.candidates) > 0:
			return Step{Candidates: s.candidates}, nil
		case len(s.oversized) > 0 || s.isCheckpointRefused:
			r.isPackDropped = true
			return Step{}, nil
		case len(s.missing) > 0:
			return r.requestBlocks(s.missing), nil
		case len(r.checkpoints) > 0:
			r.checkpoints = r.checkpoints[:len(r.checkpoints)-1]
			r.dropFetched()
		default:
			return Step{}, nil
		}
	}
}

func (r *Resolver) requestBlocks(missing []need) Step {
	step := Step{Depth: r.depth}
	for _, next := range missing {
		step.Missing = append(step.Missing, next.id)
	}
	r.requested, r.depth = missing, min(2*r.depth, maxDepth)
	return step
}

// AddReply takes the ranges that answer the last request. Only their hashes authenticate them so far.
func (r *Resolver) AddReply(ranges []*block.HashedRange) error {
	// A cycle of ranges must fit, with the replies that complete it.
	if r.fetchedBytes > 2*r.options.MaxGroupBytes+maxReplyBytes {
		if len(r.checkpoints) == maxCheckpointCount {
			return errors.New("the past of a block is too long")
		}
		r.checkpoints = append(r.checkpoints, r.requested)
		r.dropFetched()
	}
	for _, signed := range ranges {
		if !slices.ContainsFunc(signed.Hashes, func(hash block.Hash) bool { return r.byHash[hash] != nil }) {
			r.index(&entry{HashedRange: signed})
			r.fetchedBytes += signed.EncodedSize()
		}
	}
	if !slices.ContainsFunc(r.requested, func(next need) bool { return r.find(next.id) != nil }) {
		return ErrNotDelivered
	}
	return nil
}

// IsComplete reports whether the whole pack is stored. Otherwise later packs may depend on the rest.
func (r *Resolver) IsComplete() bool { return !r.isPackDropped && len(r.ListRefused()) == 0 }

// ListRefused returns the pack's ranges that are not stored.
func (r *Resolver) ListRefused() (ranges []*block.HashedRange) {
	for _, packed := range r.packed {
		if !packed.isStored {
			ranges = append(ranges, packed.HashedRange)
		}
	}
	return ranges
}
