package archive

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"iter"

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

// iterateKeys yields each key of a range with the sequence of its block.
func (a *Archive) iterateKeys(signed *block.Range) iter.Seq2[uint64, Key] {
	return func(yield func(uint64, Key) bool) {
		for sequence, pointer := range signed.Pointers() {
			if pointer.Kind == block.PointerReference && (!yield(sequence, GetReferenceKey(pointer.ID)) ||
				signed.Creator == a.owner && !yield(sequence, GetOwnReferenceKey(pointer.ID.Creator))) {
				return
			}
		}
		for sequence, tag := range signed.Tags() {
			if !yield(sequence, GetTagKey(signed.Creator, tag)) {
				return
			}
		}
	}
}

// keyHasher maps keys to fingerprints. Its seed never leaves the organization, so no member can choose keys that fill
// one page.
type keyHasher struct {
	cipher cipher.Block
	buffer Key
}

func newKeyHasher(seed UploadID) *keyHasher {
	created, _ := aes.NewCipher(append(seed[:], seed[:]...)) // Only another length is an error.
	return &keyHasher{cipher: created}
}

func (h *keyHasher) computeFingerprint(key Key) uint64 {
	h.buffer = key
	h.cipher.Encrypt(h.buffer[:], h.buffer[:])
	return binary.BigEndian.Uint64(h.buffer[:]) >> valueBits
}
