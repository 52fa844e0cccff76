// Package ancestry stores a pack that needs blocks which packs leave out: forks, and blocks beyond
// their creator's quota or standing. Such a block is fetched by hash, and only when a signed block
// has it in its past, and package quota may admit it. Whatever else a neighbor sends is dropped.
//
// The package is a state machine: it reads the store and performs no other I/O.
package ancestry

import (
	"cmp"
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/quota"
)

const (
	// Requests ask for chains of doubling depth, so round trips grow with the logarithm of a
	// short chain's length, and at most half of what arrives is held already.
	initialDepth, maxDepth = 4, 4096
	// maxBatchRangeCount keeps the verification of one batch, which runs on the loop, at about 10 ms.
	// The last root of a batch may add as many ranges as one sponsor brings branches.
	maxBatchRangeCount = 256
	// maxBatchPointerCount ends a batch too, since a pointer to an old block or a fork costs a read.
	// A credential counts as credentialWeight pointers.
	maxBatchPointerCount, credentialWeight = 16 << 10, 16
	// One step indexes about maxIndexedBlockCount blocks of the pack, or looks up about maxLookupCount in the store.
	maxIndexedBlockCount, maxLookupCount = 128 << 10, 4096
	// maxCheckpointCount bounds the memory of a walk, and its length to far more than any quota.
	maxCheckpointCount = 4096
)

// ErrNotDelivered reports a reply without any of the requested blocks.
var ErrNotDelivered = errors.New("the neighbor lacks a block that its pack points to")

// View is the store's committed view.
type View interface {
	Contains(id block.ID) (bool, error)
	Head(creator block.MemberID) block.ID
	CredentialAt(id block.ID) (block.Credential, error)
}

// Options configures a Resolver.
type Options struct {
	View View
	// Source is the member that has sent the pack.
	Source        block.MemberID
	MaxGroupBytes int
	// VerifySignature reports whether a range is signed with a key.
	VerifySignature func(*block.HashedRange, block.PublicKey) bool
	// VerifyCredential returns why the roster does not certify a key.
	VerifyCredential func(*block.Credential) error
}

// need is a block with the reason to admit it.
type need struct {
	id block.ID
	quota.Sponsorship
}

// Resolver takes one pack apart. It is not safe for concurrent use.
type Resolver struct {
	options         Options
	packed, fetched []*entry
	// packedIndex has the first indexedCount of packed.
	packedIndex, fetchedIndex *pack.HashIndex[*entry]
	indexedCount              int
	// omittedBlocks caches the results of findOmitted. A pointer or a range has named each of its keys.
	omittedBlocks map[block.ID]*entry
	// fetchedBytes counts the ranges in fetchedIndex.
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
	r := &Resolver{
		options: options, packedIndex: pack.NewHashIndex[*entry](), depth: initialDepth, exemptions: map[block.ID]bool{},
	}
	for index, signed := range ranges {
		r.packed = append(r.packed, &entry{HashedRange: signed.SampleHashes(), isSigned: isSigned(index)})
	}
	r.dropFetched()
	return r
}

func (r *Resolver) dropFetched() {
	r.fetchedIndex, r.fetchedBytes, r.omittedBlocks = pack.NewHashIndex[*entry](), 0, map[block.ID]*entry{}
	r.fetched = nil
	for _, packed := range r.packed {
		packed.absentSequence = 0
	}
}

// Rewind discards what the searches have concluded about the store, and keeps the ranges. It must follow a failed
// Advance, or a Step.Batch that was not stored, before the next Advance.
func (r *Resolver) Rewind() {
	for _, kept := range slices.Concat(r.packed, r.fetched) {
		*kept = entry{HashedRange: kept.HashedRange, isSigned: kept.isSigned, exemptSequence: kept.exemptSequence}
	}
}

// dropPack leaves the walk to the source's own ranges. Those form no cycle beyond a group, unlike the ones that it
// has merged into the pack.
func (r *Resolver) dropPack() {
	r.packed, r.packedIndex, r.isPackDropped = nil, pack.NewHashIndex[*entry](), true
	clear(r.omittedBlocks)
}

// isCheckpointRepeated reports whether the walk has returned to a block that an earlier checkpoint waits for.
func (r *Resolver) isCheckpointRepeated() bool {
	isRequested := func(earlier need) bool { return earlier.id == r.requested[0].id }
	return slices.ContainsFunc(r.checkpoints, func(roots []need) bool { return slices.ContainsFunc(roots, isRequested) })
}

// indexPacked continues the index of the pack, and reports whether that is complete.
func (r *Resolver) indexPacked() (isComplete bool) {
	for blockCount := 0; r.indexedCount < len(r.packed) && blockCount < maxIndexedBlockCount; r.indexedCount++ {
		next := r.packed[r.indexedCount]
		r.packedIndex.Add(next.HashedRange, next)
		blockCount += next.Count
	}
	return r.indexedCount >= len(r.packed)
}

// find returns the waiting range that holds a block, or nil.
func (r *Resolver) find(id block.ID) *entry {
	if found := r.findWithoutHashing(id); found != nil {
		return found
	}
	return r.findOmitted(id)
}

func (r *Resolver) findWithoutHashing(id block.ID) *entry {
	packed, _ := r.packedIndex.FindKept(id)
	fetched, _ := r.fetchedIndex.FindKept(id)
	return cmp.Or(packed, fetched, r.omittedBlocks[id])
}

// findOmitted is find for a block whose hash a sampled range omits.
func (r *Resolver) findOmitted(id block.ID) *entry {
	found, isFound := r.packedIndex.FindOmitted(id)
	if !isFound {
		found, isFound = r.fetchedIndex.FindOmitted(id)
	}
	if isFound {
		r.omittedBlocks[id] = found
	}
	return found
}

// Step is what a resolver needs next. If it is empty, the resolver has finished.
type Step struct {
	// Batch is a causally closed group that the plan pays for. Its ranges may be sampled. The caller verifies and stores it.
	Batch []*block.HashedRange
	// Missing lists blocks to request with Depth. The caller passes the reply to AddReply.
	Missing []block.ID
	Depth   uint64
	// Candidates lists blocks to ask the peers about. The caller passes the answer to AddExemptions.
	Candidates []Candidate
	// IsIncomplete means that the step has reached its limit of work. The caller calls Advance again.
	IsIncomplete bool
}

// Advance returns the next step. plan must be empty.
func (r *Resolver) Advance(plan *quota.Plan) (Step, error) {
	if !r.indexPacked() {
		return Step{IsIncomplete: true}, nil
	}
	for {
		s := r.search(plan)
		if len(s.batch) == 0 && !s.isIncomplete && (len(s.missing) == 0 || s.isCheckpointRefused) && !r.areExemptionsFinal {
			s.selectCandidates()
		}
		switch {
		case s.err != nil:
			return Step{}, s.err
		case len(s.batch) > 0:
			return Step{Batch: s.batch}, nil
		case s.isIncomplete:
			return Step{IsIncomplete: true}, nil
		case len(s.oversized) > 0 && !r.isPackDropped:
			r.dropPack()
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
		// A cycle of ranges that does not fit into memory is never found to be oversized.
		if r.isCheckpointRepeated() {
			r.dropPack()
		}
		r.checkpoints = append(r.checkpoints, r.requested)
		r.dropFetched()
	}
	for _, signed := range ranges {
		if !r.packedIndex.Overlaps(signed) && !r.fetchedIndex.Overlaps(signed) {
			added := &entry{HashedRange: signed.SampleHashes()}
			r.fetchedIndex.Add(added.HashedRange, added)
			r.fetched, r.fetchedBytes = append(r.fetched, added), r.fetchedBytes+signed.EncodedSize()
		}
	}
	if !slices.ContainsFunc(r.requested, func(next need) bool { return r.find(next.id) != nil }) {
		return ErrNotDelivered
	}
	// The next request is for another chain, which can be short. Each reply would otherwise be full of held blocks.
	if count := len(ranges); count > 0 {
		if isHeld, _ := r.options.View.Contains(ranges[count-1].LastID()); isHeld {
			r.depth = max(r.depth/4, initialDepth)
		}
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
