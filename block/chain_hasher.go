package block

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"
)

const (
	// The offsets of the fields in a hash input, as appendHashPrefix writes them.
	creatorOffset      = len(headerDomain)
	sequenceOffset     = creatorOffset + len(MemberID{})
	previousHashOffset = sequenceOffset + 8
	bodyOffset         = previousHashOffset + len(Hash{})

	// SHA-256 pads with the byte 0x80, zeros, and the input's bit count in lengthSize bytes.
	lengthSize = 8
	// A marshaled SHA-256 state starts with stateIdentifier, which versions its layout, and the chaining value.
	stateIdentifier = "sha\x03"
)

// chainHasher computes the same hashes as Header.Hash. For an input of two compression blocks, sha256.Sum256 spends
// 40% of its time on buffering and padding. So chainHasher pads the input itself, compresses it with one Write, and
// reads the hash from the marshaled state. It is not safe for concurrent use.
type chainHasher struct {
	digest       marshalableDigest
	input, state []byte
}

type marshalableDigest interface {
	hash.Hash
	encoding.BinaryAppender
}

var chainHasherPool = sync.Pool{New: func() any {
	digest, _ := sha256.New().(marshalableDigest) // as sha256.New documents
	return &chainHasher{digest: digest, input: []byte(headerDomain)}
}}

// hashBlock returns the hash of a block. The result is valid until the next call, and may be its previousHash.
func (h *chainHasher) hashBlock(creator MemberID, sequence uint64, previousHash *Hash, body []byte) *Hash {
	size := bodyOffset + len(body)
	paddedSize := (size + lengthSize + sha256.BlockSize) &^ (sha256.BlockSize - 1)
	if len(h.input) < paddedSize {
		h.input = append(h.input, make([]byte, paddedSize-len(h.input))...)
	}
	input := h.input[:paddedSize]
	*(*Hash)(input[previousHashOffset:]) = *previousHash
	*(*MemberID)(input[creatorOffset:]) = creator
	binary.BigEndian.PutUint64(input[sequenceOffset:], sequence)
	copy(input[bodyOffset:], body)
	clear(input[size:])
	input[size] = 0x80
	binary.BigEndian.PutUint64(input[paddedSize-lengthSize:], 8*uint64(size))

	h.digest.Reset()
	h.digest.Write(input)
	state, err := h.digest.AppendBinary(h.state[:0])
	if err != nil || string(state[:len(stateIdentifier)]) != stateIdentifier {
		return new(Hash(sha256.Sum256(input[:size]))) // another toolchain's layout
	}
	h.state = state
	return (*Hash)(state[len(stateIdentifier):])
}
