package block

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// Frontier summarizes a causally closed set of blocks by its heads. It is
// sorted by ID.Compare and has no duplicates. A creator has several heads only
// after a fork.
type Frontier []ID

// NewFrontier sorts heads in place and removes duplicates.
func NewFrontier(heads []ID) Frontier {
	slices.SortFunc(heads, ID.Compare)
	return slices.Compact(heads)
}

// HeadsOf returns the subslice with the heads of creator, lowest sequence first.
func (f Frontier) HeadsOf(creator MemberID) Frontier {
	start, _ := slices.BinarySearchFunc(f, ID{Creator: creator}, ID.Compare)
	end := start
	for end < len(f) && f[end].Creator == creator {
		end++
	}
	return f[start:end:end]
}

// AppendEncoding appends the number of IDs and each ID.
func (f Frontier) AppendEncoding(dst []byte) []byte {
	const usualIDBytes = len(MemberID{}) + 5 + len(Hash{})
	dst = binary.AppendUvarint(slices.Grow(dst, binary.MaxVarintLen64+len(f)*usualIDBytes), uint64(len(f)))
	for _, id := range f {
		dst = id.AppendEncoding(dst)
	}
	return dst
}

// DecodeFrontier decodes the frontier at the start of data. It rejects one that
// is unsorted or has duplicates.
func DecodeFrontier(data []byte) (f Frontier, rest []byte, err error) {
	reader := binenc.NewReader(data)
	f = make(Frontier, reader.ReadCount("head count", math.MaxInt32, minEncodedIDSize))
	for i := 0; i < len(f) && reader.Err() == nil; i++ {
		f[i] = readID(&reader)
		if i > 0 && f[i-1].Compare(f[i]) >= 0 {
			reader.Failf("head %d is not greater than its predecessor", i)
		}
	}
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("decode frontier: %w", err)
	}
	return f, reader.Rest(), nil
}
