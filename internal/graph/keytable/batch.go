package keytable

import (
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/salvora/blocklace/block"
)

// batch compares the encoding of [S]B - [k]A with R, with one field inversion for all signatures. It reuses its
// memory, and is not safe for concurrent use.
type batch struct {
	points   []extendedPoint
	indexes  []int // of the check of each point
	prefixes []element
	terms    []term
	input    []byte
	// loadSink keeps the compiler from removing the loads of sumTerms.
	loadSink uint64
}

// add computes [S]B - [k]A for checks[index]. keyTable is that of -A.
func (b *batch) add(checks []block.SignatureCheck, index int, networkID block.Hash, baseTable, keyTable table) {
	check := &checks[index]
	encodedR, encodedS := check.Signature[:32], check.Signature[32:]
	var s, k edwards25519.Scalar
	if _, err := s.SetCanonicalBytes(encodedS); err != nil {
		return
	}
	b.input = block.AppendSignedMessage(append(append(b.input[:0], encodedR...), check.Key[:]...), networkID, check.ID)
	digest := sha512.Sum512(b.input)
	_, _ = k.SetUniformBytes(digest[:]) // It fails only for an input of another length.
	b.terms = keyTable.appendTerms(baseTable.appendTerms(b.terms[:0], encodedS), k.Bytes())
	b.points, b.indexes = append(b.points, b.sumTerms()), append(b.indexes, index)
}

// finish sets the results of the added checks, and empties the batch.
func (b *batch) finish(checks []block.SignatureCheck, results []bool) {
	if len(b.points) == 0 {
		return
	}
	b.prefixes = invertAll(len(b.points), func(index int) *element { return &b.points[index].z }, b.prefixes)
	for position, index := range b.indexes {
		point := &b.points[position]
		point.x.multiply(&point.x, &point.z)
		point.y.multiply(&point.y, &point.z)
		x, y := point.x.export(), point.y.export()
		encoding := [32]byte(y.Bytes())
		encoding[31] |= byte(x.IsNegative()) << 7
		results[index] = encoding == [32]byte(checks[index].Signature[:32])
	}
	b.points, b.indexes = b.points[:0], b.indexes[:0]
}

func (b *batch) sumTerms() extendedPoint {
	// Go has no prefetch instruction. These independent loads of both cache lines let the misses overlap.
	var sink uint64
	for _, next := range b.terms {
		sink += next.entry.sum[0] + next.entry.product[3]
	}
	b.loadSink = sink
	sum := extendedPoint{y: element{1}, z: element{1}}
	for _, next := range b.terms {
		sum.addEntry(next.entry, next.isNegated)
	}
	return sum
}
