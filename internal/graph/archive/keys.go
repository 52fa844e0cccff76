package archive

import (
	"crypto/sha512"
	"encoding/binary"
	"math/bits"

	"github.com/salvora/blocklace/block"
)

// Key is what blocks are looked up by: a member, and a sequence or the start of a tag.
type Key [16]byte

// TagKeyBit is set in the second half of a tag's key. No sequence has it.
const TagKeyBit = 1 << 63

func newKey(member block.MemberID, value uint64) (key Key) {
	binary.BigEndian.PutUint64(key[copy(key[:], member[:]):], value)
	return key
}

// GetReferenceKey returns the key of the blocks that reference target, or one of its forks.
func GetReferenceKey(target block.ID) Key { return newKey(target.Creator, target.Sequence) }

// GetOwnReferenceKey returns the key of the blocks of Options.Owner that reference any block of target.
func GetOwnReferenceKey(target block.MemberID) Key { return newKey(target, 0) }

// GetTagKey returns the key of the blocks of creator that have tag. It holds 63 bits of the tag.
func GetTagKey(creator block.MemberID, tag *block.Tag) Key {
	return newKey(creator, binary.BigEndian.Uint64(tag[:])|TagKeyBit)
}

// visitKeys passes each key of a range to visit, with the sequence of its block. It reports whether the range has a
// credential.
func (a *Archive) visitKeys(signed *block.Range, visit func(sequence uint64, key Key)) (hasCredential bool) {
	return signed.VisitReferencesAndTags(func(sequence uint64, target block.ID) {
		if visit(sequence, GetReferenceKey(target)); signed.Creator == a.owner {
			visit(sequence, GetOwnReferenceKey(target.Creator))
		}
	}, func(sequence uint64, tag *block.Tag) { visit(sequence, GetTagKey(signed.Creator, tag)) })
}

// keyHasher maps keys to fingerprints, with Dietzfelbinger's strongly universal multiply-add-shift. Neither its seed
// nor a fingerprint leaves the organization, so no member can choose keys that fill one page.
type keyHasher struct {
	// factors and addend are integers of 128 bits, high half first.
	factors [2][2]uint64
	addend  [2]uint64
}

func newKeyHasher(seed UploadID) *keyHasher {
	expanded := sha512.Sum512(seed[:])
	getWords := func(index int) [2]uint64 {
		return [2]uint64{binary.BigEndian.Uint64(expanded[16*index:]), binary.BigEndian.Uint64(expanded[16*index+8:])}
	}
	return &keyHasher{[2][2]uint64{getWords(0), getWords(1)}, getWords(2)}
}

func (h *keyHasher) computeFingerprint(key Key) uint64 {
	high, low := h.addend[0], h.addend[1]
	for index, factor := range &h.factors {
		word := binary.BigEndian.Uint64(key[8*index:])
		productHigh, productLow := bits.Mul64(factor[1], word)
		var carry uint64
		low, carry = bits.Add64(low, productLow, 0)
		high += productHigh + factor[0]*word + carry
	}
	// This permutation separates the arithmetic progressions that consecutive sequences give.
	const oddConstant = 0x9e3779b97f4a7c15
	return (high ^ high>>32) * oddConstant >> valueBits
}
