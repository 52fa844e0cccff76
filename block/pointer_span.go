package block

import (
	"encoding/binary"
	"iter"
)

// PointerSpan locates one encoded pointer in a run of bodies.
type PointerSpan struct{ Start, End int }

// FindPointers yields the span of each pointer in bodies, which must be valid. It
// is cheaper than Range.Pointers, because it copies nothing.
func FindPointers(bodies []byte) iter.Seq[PointerSpan] {
	return func(yield func(PointerSpan) bool) {
		visit := func(data []byte) bool {
			_, size := binary.Uvarint(data[len(MemberID{}):])
			start := len(bodies) - len(data)
			return yield(PointerSpan{start, start + len(MemberID{}) + size + len(Hash{})})
		}
		for data, ok := bodies, true; ok && len(data) > 0; {
			if data[0] == plainFlags {
				data = data[plainBodySize:]
			} else {
				data, ok = skipBody(data, visit)
			}
		}
	}
}

// Parse returns the pointer at the span.
func (s PointerSpan) Parse(bodies []byte) Pointer {
	pointer, _ := parsePointer(bodies[s.Start:])
	return pointer
}

// GetBodySize returns the size of the first body in bodies, which must be valid.
func GetBodySize(bodies []byte) int {
	rest, _ := skipBody(bodies, func([]byte) bool { return true })
	return len(bodies) - len(rest)
}
