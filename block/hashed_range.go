package block

import (
	"fmt"
	"slices"
)

// HashedRange is a well-formed range with the hash of each block. Its signature
// is not necessarily verified. Treat it as immutable.
type HashedRange struct {
	Range
	// Hashes[i] is the hash of the block at First+i. It is nil in a range that SampleHashes has copied.
	Hashes []Hash
	// Credentials are those that the blocks carry, in order. If there is one,
	// the last names the key that signs the range.
	Credentials []Credential
	// CredentialSequences[i] is the sequence of the block that carries Credentials[i].
	CredentialSequences []uint64
	// LastRecordSequence is the sequence of the last block that is not Empty, or 0.
	LastRecordSequence uint64
	// ReferenceAndTagCount is the total of all blocks.
	ReferenceAndTagCount int

	samples *hashSamples
}

// HashRange validates and hashes every block of r. It verifies no signature.
// The result aliases r.Bodies.
func HashRange(r Range) (*HashedRange, error) { return RestoreHashedRange(r, nil) }

// RestoreHashedRange is HashRange for a range that was hashed before. It trusts
// knownHashes to be those of the first blocks of r, and takes ownership of them.
func RestoreHashedRange(r Range, knownHashes []Hash) (*HashedRange, error) {
	hashed := new(HashedRange)
	if err := hashed.initialize(&r, knownHashes); err != nil {
		return nil, err
	}
	return hashed, nil
}

// Reset makes r the result of HashRange(*signed), and reuses the memory of r.Hashes. Nothing may use r's earlier value.
// After an error r is only fit for another Reset.
func (r *HashedRange) Reset(signed *Range) error { return r.initialize(signed, r.Hashes[:0]) }

func (r *HashedRange) initialize(signed *Range, knownHashes []Hash) error {
	if err := signed.checkLimits(); err != nil {
		return err
	}
	*r = HashedRange{Range: *signed, Hashes: knownHashes[:0]}
	if cap(knownHashes) < r.Count {
		r.Hashes = make([]Hash, 0, r.Count)
	}
	if err := r.hashBodies(r.Bodies, &r.PreviousHash, r.Count, knownHashes); err != nil {
		return err
	}
	if count := uint64(len(r.Hashes)); count < uint64(r.Count) {
		return fmt.Errorf("%w: range ends before the body of block %s:%d", ErrMalformed, r.Creator, r.First+count)
	}
	return nil
}

// Extend validates, hashes and appends the bodies of the blocks that follow r. It
// is for assembling a range that no one else uses yet: it appends to r.Bodies and
// r.Hashes, and keeps r.Signature. After an error r must be discarded.
func (r *HashedRange) Extend(bodies []byte) error {
	if r.IsSampled() {
		return r.extendSampled(bodies)
	}
	if err := r.hashBodies(bodies, &r.Hashes[r.Count-1], MaxRangeBlocks, nil); err != nil {
		return err
	}
	r.Count, r.Bodies = len(r.Hashes), append(r.Bodies, bodies...)
	return r.checkLimits()
}

// hashBodies appends the hash of each body in data to r.Hashes, whose length may
// reach maxCount. It computes only those that knownHashes lacks.
func (r *HashedRange) hashBodies(data []byte, previousHash *Hash, maxCount int, knownHashes []Hash) error {
	hasher, _ := chainHasherPool.Get().(*chainHasher)
	defer chainHasherPool.Put(hasher)
	for sequence := r.First + uint64(len(r.Hashes)); len(data) > 0; sequence++ {
		if len(r.Hashes) == maxCount {
			return fmt.Errorf("%w: %d bytes follow the body of block %s:%d", ErrMalformed, len(data), r.Creator, sequence-1)
		}
		size := plainBodySize
		if len(data) < plainBodySize || data[0] != plainFlags || sequence == 1 {
			bodySize, count, err := validateBody(data, r.Creator, sequence)
			if err != nil {
				return err
			}
			size, r.ReferenceAndTagCount = bodySize, r.ReferenceAndTagCount+count
		}
		if data[0]&flagEmpty == 0 {
			r.LastRecordSequence = sequence
		}
		if data[0]&flagCredential != 0 {
			r.Credentials = append(r.Credentials, parseCredential(data[size-CredentialSize:]))
			r.CredentialSequences = append(r.CredentialSequences, sequence)
		}
		if index := len(r.Hashes); index < len(knownHashes) {
			previousHash = &knownHashes[index]
		} else {
			previousHash = hasher.hashBlock(r.Creator, sequence, previousHash, data[:size])
		}
		r.Hashes = append(r.Hashes, *previousHash)
		data = data[size:]
	}
	return nil
}

// LastID returns the ID of the signed block.
func (r *HashedRange) LastID() ID {
	if r.IsSampled() {
		return ID{r.Creator, r.Last(), r.samples.last}
	}
	return ID{r.Creator, r.Last(), r.Hashes[r.Count-1]}
}

// HashAt returns the hash that the range attests at sequence, from First-1 to Last.
func (r *HashedRange) HashAt(sequence uint64) (Hash, bool) {
	switch {
	case sequence == r.First-1:
		return r.PreviousHash, true
	case sequence < r.First || sequence > r.Last():
		return Hash{}, false
	case r.IsSampled():
		return r.computeSampledHash(sequence), true
	}
	return r.Hashes[sequence-r.First], true
}

// TrimBefore returns the blocks from sequence on, which the same signature
// covers. It returns r if sequence is at most First, and nil if it exceeds Last.
func (r *HashedRange) TrimBefore(sequence uint64) *HashedRange {
	if sequence <= r.First {
		return r
	}
	if sequence > r.Last() {
		return nil
	}
	r = r.ExpandHashes()
	trimCount := int(sequence - r.First)
	trimmed := *r
	trimmed.First, trimmed.Count = sequence, r.Count-trimCount
	trimmed.PreviousHash, trimmed.Hashes = r.Hashes[trimCount-1], r.Hashes[trimCount:]
	for removed := r.First; removed < sequence; removed++ {
		size, count, _ := validateBody(trimmed.Bodies, r.Creator, removed) // It has accepted this body before.
		trimmed.Bodies, trimmed.ReferenceAndTagCount = trimmed.Bodies[size:], trimmed.ReferenceAndTagCount-count
	}
	for len(trimmed.Credentials) > 0 && trimmed.CredentialSequences[0] < sequence {
		trimmed.Credentials, trimmed.CredentialSequences = trimmed.Credentials[1:], trimmed.CredentialSequences[1:]
	}
	if len(trimmed.Credentials) == 0 {
		trimmed.Credentials, trimmed.CredentialSequences = nil, nil
	}
	if trimmed.LastRecordSequence < sequence {
		trimmed.LastRecordSequence = 0
	}
	return &trimmed
}

// ParseHeaders returns the header of each block. Only a sampled range is hashed again.
func (r *HashedRange) ParseHeaders() []Header {
	r = r.ExpandHashes()
	headers := make([]Header, r.Count)
	data, previousHash := r.Bodies, r.PreviousHash
	for i := range headers {
		headers[i] = Header{Creator: r.Creator, Sequence: r.First + uint64(i), PreviousHash: previousHash}
		data, previousHash = parseBody(data, &headers[i]), r.Hashes[i]
	}
	return headers
}

// Join returns r followed by next, under next's signature. It returns nil unless next continues r,
// neither carries a credential, and the result has at most maxCount blocks and MaxRangeBytes.
func (r *HashedRange) Join(next *HashedRange, maxCount int) *HashedRange {
	continues := r.LastID() == ID{Creator: next.Creator, Sequence: next.First - 1, Hash: next.PreviousHash}
	if !continues || len(r.Credentials)+len(next.Credentials) > 0 || r.Count+next.Count > maxCount ||
		len(r.Bodies)+len(next.Bodies) > MaxRangeBytes {
		return nil
	}
	r, next = r.ExpandHashes(), next.ExpandHashes()
	joined := *r
	joined.Count, joined.Signature = r.Count+next.Count, next.Signature
	joined.Bodies, joined.Hashes = slices.Concat(r.Bodies, next.Bodies), slices.Concat(r.Hashes, next.Hashes)
	joined.LastRecordSequence = max(r.LastRecordSequence, next.LastRecordSequence)
	joined.ReferenceAndTagCount += next.ReferenceAndTagCount
	return &joined
}
