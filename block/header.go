package block

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// PointerKind says why a block points to another.
type PointerKind uint8

// Pointer kinds.
const (
	// PointerTip is added by the node to witness another creator's head.
	PointerTip PointerKind = iota
	// PointerReference is requested by the application.
	PointerReference
)

func (k PointerKind) String() string {
	switch k {
	case PointerTip:
		return "tip"
	case PointerReference:
		return "reference"
	}
	return fmt.Sprintf("PointerKind(%d)", uint8(k))
}

// Pointer names a predecessor other than the creator's previous block.
type Pointer struct {
	ID   ID
	Kind PointerKind
}

// AppendEncoding appends the pointer as it appears in a body.
func (p *Pointer) AppendEncoding(dst []byte) []byte {
	dst = append(dst, p.ID.Creator[:]...)
	dst = binary.AppendUvarint(dst, p.ID.Sequence<<1|uint64(p.Kind))
	return append(dst, p.ID.Hash[:]...)
}

// Header is everything about a block that leaves its organization.
type Header struct {
	Creator  MemberID
	Sequence uint64
	// PreviousHash is the hash of the creator's block at Sequence-1, or the
	// network ID in block 1.
	PreviousHash Hash
	// Commitment is Digests.Commitment of the record, and zero if Empty is set.
	Commitment Hash
	Pointers   []Pointer
	Tags       []Tag
	// Credential is set in block 1 and where the signing key changes.
	Credential *Credential
	// Empty marks a block without a record: a witness or erasure block.
	Empty bool
}

// AppendBody appends the fields that a range carries for each block: all but
// Creator, Sequence and PreviousHash. The header must pass Validate.
func (h *Header) AppendBody(dst []byte) []byte {
	flagsIndex := len(dst)
	dst = append(dst, FormatVersion<<versionShift)
	if h.Empty {
		dst[flagsIndex] |= flagEmpty
	} else {
		dst = append(dst, h.Commitment[:]...)
	}
	if len(h.Pointers) > 0 {
		dst[flagsIndex] |= flagPointers
		dst = append(dst, byte(len(h.Pointers)))
		for i := range h.Pointers {
			dst = h.Pointers[i].AppendEncoding(dst)
		}
	}
	if len(h.Tags) > 0 {
		dst[flagsIndex] |= flagTags
		dst = append(dst, byte(len(h.Tags)))
		for i := range h.Tags {
			dst = append(dst, h.Tags[i][:]...)
		}
	}
	if h.Credential != nil {
		dst[flagsIndex] |= flagCredential
		dst = h.Credential.AppendEncoding(dst)
	}
	return dst
}

// Hash returns the block's hash.
func (h *Header) Hash() Hash {
	var buffer [hashBufferSize]byte
	return sha256.Sum256(h.AppendBody(appendHashPrefix(buffer[:0], h.Creator, h.Sequence, h.PreviousHash)))
}

// hashBufferSize keeps the hash input of a block with a few pointers on the stack.
const hashBufferSize = 512

// appendHashPrefix appends the part of a hash input that precedes the body.
// With a plain body the input has 95 bytes: two SHA-256 compression blocks.
func appendHashPrefix(dst []byte, creator MemberID, sequence uint64, previousHash Hash) []byte {
	return ID{creator, sequence, previousHash}.appendFixed(append(dst, headerDomain...))
}

// ID returns the block's ID.
func (h *Header) ID() ID { return ID{h.Creator, h.Sequence, h.Hash()} }

// Validate checks every rule that needs neither other blocks nor the roster.
func (h *Header) Validate() error {
	switch {
	case h.Sequence < 1 || h.Sequence > MaxSequence:
		return fmt.Errorf("%w: sequence is %d, expected 1 to 2^62-1", ErrMalformed, h.Sequence)
	case h.Empty && h.Commitment != Hash{}:
		return fmt.Errorf("%w: empty block %d has a commitment", ErrMalformed, h.Sequence)
	case len(h.Pointers) > MaxPointers:
		return fmt.Errorf("%w: %d pointers exceed the limit of %d", ErrMalformed, len(h.Pointers), MaxPointers)
	case len(h.Tags) > MaxTags:
		return fmt.Errorf("%w: %d tags exceed the limit of %d", ErrMalformed, len(h.Tags), MaxTags)
	}
	for _, pointer := range h.Pointers {
		if pointer.Kind > PointerReference || pointer.ID.Sequence > MaxSequence {
			return fmt.Errorf("%w: pointer %s of kind %s cannot be encoded", ErrMalformed, pointer.ID, pointer.Kind)
		}
	}
	// The remaining rules are the decoder's, so the two cannot disagree.
	var buffer [hashBufferSize]byte
	_, _, err := validateBody(h.AppendBody(buffer[:0]), h.Creator, h.Sequence)
	return err
}
