package block

import (
	"iter"
	"sort"
)

// A minimal block is Empty and has no other field. It takes one byte of a range, and its hash takes 32 of memory. That
// hash follows from its parent's ID alone, so a sampled range omits most of them.
const (
	minimalFlags = plainFlags | flagEmpty
	// sampleInterval bounds the hashes that a lookup in a sampled range computes. Every other block has more bytes than
	// this, so only a range of mostly minimal blocks is sampled.
	sampleInterval = 16
)

var minimalBody = []byte{minimalFlags}

// hashSamples replaces HashedRange.Hashes.
type hashSamples struct {
	// kept has the first block, each that is not minimal with its parent, and each multiple of sampleInterval.
	kept []hashSample
	last Hash
}

type hashSample struct {
	sequence uint64
	hash     Hash
}

// add continues the samples with the blocks of next, which has all its hashes.
func (s *hashSamples) add(next *HashedRange) {
	data := next.Bodies
	for index, hash := range next.Hashes {
		sequence, isMinimal := next.First+uint64(index), data[0] == minimalFlags
		if !isMinimal && len(s.kept) > 0 && s.kept[len(s.kept)-1].sequence < sequence-1 {
			s.kept = append(s.kept, hashSample{sequence - 1, s.last})
		}
		if !isMinimal || len(s.kept) == 0 || sequence%sampleInterval == 0 {
			s.kept = append(s.kept, hashSample{sequence, hash})
		}
		s.last, data = hash, data[GetBodySize(data):]
	}
}

// SampleHashes returns r if its hashes take at most twice the bytes of its encoding. Otherwise it returns a sampled
// copy, whose Hashes is nil and whose memory is in proportion to its encoding. All methods work on either form.
func (r *HashedRange) SampleHashes() *HashedRange {
	if r.IsSampled() || r.Count*sampleInterval <= r.EncodedSize() {
		return r
	}
	sampled := *r
	sampled.Hashes, sampled.samples = nil, &hashSamples{kept: make([]hashSample, 0, r.Count/sampleInterval+2)}
	sampled.samples.add(r)
	return &sampled
}

// IsSampled reports whether r is a copy that SampleHashes has made.
func (r *HashedRange) IsSampled() bool { return r.samples != nil }

// ExpandHashes returns r with all its Hashes. That is r itself unless it is sampled.
func (r *HashedRange) ExpandHashes() *HashedRange {
	if !r.IsSampled() {
		return r
	}
	expanded, _ := HashRange(r.Range) // It has accepted these bodies before.
	return expanded
}

// KeptIDs yields in order the blocks whose hashes r keeps, which include its first and its last. Each other block of r
// has one of them among its DeriveMinimalSuccessors.
func (r *HashedRange) KeptIDs() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for index, hash := range r.Hashes {
			if !yield(ID{r.Creator, r.First + uint64(index), hash}) {
				return
			}
		}
		if !r.IsSampled() {
			return
		}
		for _, sample := range r.samples.kept {
			if sample.sequence < r.Last() && !yield(ID{r.Creator, sample.sequence, sample.hash}) {
				return
			}
		}
		yield(r.LastID())
	}
}

// DeriveMinimalSuccessors yields the minimal blocks that would follow id, as far as a sampled range omits hashes.
func (id ID) DeriveMinimalSuccessors() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		hasher, _ := chainHasherPool.Get().(*chainHasher)
		defer chainHasherPool.Put(hasher)
		for next := id; next.Sequence%sampleInterval != 0; {
			next.Sequence++
			next.Hash = *hasher.hashBlock(next.Creator, next.Sequence, &next.Hash, minimalBody)
			if !yield(next) {
				return
			}
		}
	}
}

// computeSampledHash is HashAt for one of the blocks of a sampled range.
func (r *HashedRange) computeSampledHash(sequence uint64) Hash {
	kept := r.samples.kept
	sample := kept[sort.Search(len(kept), func(index int) bool { return kept[index].sequence > sequence })-1]
	if sample.sequence == sequence {
		return sample.hash
	}
	hasher, _ := chainHasherPool.Get().(*chainHasher)
	defer chainHasherPool.Put(hasher)
	for ; sample.sequence < sequence; sample.sequence++ {
		sample.hash = *hasher.hashBlock(r.Creator, sample.sequence+1, &sample.hash, minimalBody)
	}
	return sample.hash
}

// extendSampled is Extend for a sampled range.
func (r *HashedRange) extendSampled(bodies []byte) error {
	next := HashedRange{Range: Range{Creator: r.Creator, First: r.Last() + 1, Bodies: bodies}}
	if err := next.hashBodies(bodies, &r.samples.last, MaxRangeBlocks-r.Count, nil); err != nil {
		return err
	}
	r.samples.add(&next)
	r.Count, r.Bodies = r.Count+len(next.Hashes), append(r.Bodies, bodies...)
	r.Credentials = append(r.Credentials, next.Credentials...)
	r.CredentialSequences = append(r.CredentialSequences, next.CredentialSequences...)
	r.LastRecordSequence = max(r.LastRecordSequence, next.LastRecordSequence)
	r.ReferenceAndTagCount += next.ReferenceAndTagCount
	return r.checkLimits()
}
