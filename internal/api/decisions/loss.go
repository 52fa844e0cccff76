package decisions

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// interval has the own sequences from first to last.
type interval struct{ first, last uint64 }

// loss covers the own blocks with tags whose records restores have lost, and no other record with a tag. Its
// intervals ascend, and each restore adds at most one. It is immutable.
type loss []interval

// newLossUpTo returns the loss of all records up to sequence, which may be 0.
func newLossUpTo(sequence uint64) loss {
	if sequence == 0 {
		return nil
	}
	return loss{{1, sequence}}
}

func (l loss) contains(sequence uint64) bool {
	return slices.ContainsFunc(l, func(i interval) bool { return i.first <= sequence && sequence <= i.last })
}

func (l loss) getLastSequence() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].last
}

// extend adds sequence, which follows those of l. keptSequence is the last record with a tag that is not lost.
func (l loss) extend(sequence, keptSequence uint64) loss {
	if l.getLastSequence() <= keptSequence {
		return append(slices.Clip(l), interval{sequence, sequence})
	}
	return l.unite(loss{{l.getLastSequence(), sequence}})
}

func (l loss) unite(other loss) (union loss) {
	all := slices.Concat(l, other)
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.first, b.first) })
	for _, next := range all {
		if len(union) == 0 || next.first > union.getLastSequence() {
			union = append(union, next)
		} else {
			union[len(union)-1].last = max(union.getLastSequence(), next.last)
		}
	}
	return union
}

// findFirstOutside returns the first sequence of l that other lacks, or 0.
func (l loss) findFirstOutside(other loss) uint64 {
	for _, remaining := range l {
		for _, covered := range other {
			if covered.first <= remaining.first && remaining.first <= covered.last {
				remaining.first = covered.last + 1
			}
		}
		if remaining.first <= remaining.last {
			return remaining.first
		}
	}
	return 0
}

func (l loss) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(l)))
	for _, i := range l {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, i.first), i.last)
	}
	return dst
}

func readLoss(reader *binenc.Reader) (decoded loss) {
	// The limit bounds the work of contains for a cursor that no node has issued.
	const maxIntervalCount = 1024
	for range reader.ReadCount("interval count", maxIntervalCount, 2) {
		decoded = append(decoded, interval{readSequence(reader), readSequence(reader)})
	}
	return decoded
}
