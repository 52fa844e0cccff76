package block

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// Range is a run of consecutive blocks of one creator with the creator's
// signature on the last. Through the hash chain the signature covers them all.
// Two adjacent ranges merge by concatenating Bodies and keeping the later
// signature.
type Range struct {
	Creator MemberID
	First   uint64
	Count   int
	// PreviousHash is that of the block at First.
	PreviousHash Hash
	// Bodies holds the result of Header.AppendBody for each block.
	Bodies    []byte
	Signature Signature
}

const fixedRangeSize = len(MemberID{}) + len(Hash{}) + len(Signature{})

// Last returns the sequence of the signed block.
func (r *Range) Last() uint64 { return r.First + uint64(r.Count) - 1 }

// ParentID returns the ID of the block before the range.
func (r *Range) ParentID() ID { return ID{r.Creator, r.First - 1, r.PreviousHash} }

// EncodedSize returns the number of bytes that AppendEncoding appends.
func (r *Range) EncodedSize() int {
	return fixedRangeSize + binenc.UvarintSize(r.First) + binenc.UvarintSize(uint64(r.Count)) +
		binenc.UvarintSize(uint64(len(r.Bodies))) + len(r.Bodies)
}

// AppendEncoding appends the range.
func (r *Range) AppendEncoding(dst []byte) []byte {
	dst = append(dst, r.Creator[:]...)
	dst = binary.AppendUvarint(dst, r.First)
	dst = binary.AppendUvarint(dst, uint64(r.Count))
	dst = append(dst, r.PreviousHash[:]...)
	dst = binenc.AppendPrefixed(dst, r.Bodies)
	return append(dst, r.Signature[:]...)
}

// DecodeRange decodes the range at the start of data in constant time. Bodies
// aliases data and is not parsed: HashRange validates it.
func DecodeRange(data []byte) (r Range, rest []byte, err error) {
	reader := binenc.NewReader(data)
	reader.ReadInto("creator", r.Creator[:])
	r.First = reader.ReadUvarint("first sequence", 1, MaxSequence)
	r.Count = int(reader.ReadUvarint("block count", 1, MaxRangeBlocks))
	reader.ReadInto("previous hash", r.PreviousHash[:])
	r.Bodies = reader.ReadPrefixed("bodies", MaxRangeBytes)
	reader.ReadInto("signature", r.Signature[:])
	err = reader.Err()
	if err == nil {
		err = r.checkLimits()
	}
	if err != nil {
		return Range{}, nil, fmt.Errorf("decode range: %w", err)
	}
	return r, reader.Rest(), nil
}

func (r *Range) checkLimits() error {
	if r.Count < 1 || r.Count > min(MaxRangeBlocks, len(r.Bodies)) || len(r.Bodies) > MaxRangeBytes {
		return fmt.Errorf("%w: range has %d blocks in %d bytes; the limits are 1 to %d blocks and %d bytes",
			ErrMalformed, r.Count, len(r.Bodies), MaxRangeBlocks, MaxRangeBytes)
	}
	if r.First < 1 || r.First > MaxSequence || r.Last() > MaxSequence {
		return fmt.Errorf("%w: range of %d blocks from sequence %d is outside 1 to 2^62-1", ErrMalformed, r.Count, r.First)
	}
	return nil
}

// Headers validates, hashes and parses the range. The headers do not alias Bodies.
func (r *Range) Headers() ([]Header, error) {
	hashed, err := HashRange(*r)
	if err != nil {
		return nil, err
	}
	return hashed.ParseHeaders(), nil
}

// Pointers yields each pointer with the sequence of the block that holds it.
// It panics on Bodies that would not pass HashRange.
func (r *Range) Pointers() iter.Seq2[uint64, Pointer] {
	return func(yield func(uint64, Pointer) bool) {
		sequence := r.First
		visit := func(data []byte) bool {
			pointer, _ := parsePointer(data)
			return yield(sequence, pointer)
		}
		for data, ok := r.Bodies, true; ok && len(data) > 0; sequence++ {
			if data[0] == plainFlags {
				data = data[plainBodySize:]
			} else {
				data, ok = skipBody(data, visit)
			}
		}
	}
}
