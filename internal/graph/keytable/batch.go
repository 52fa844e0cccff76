package keytable

import (
	"crypto/sha512"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/math/fp25519"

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
	loadSink byte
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
		fp25519.Mul(&point.x, &point.x, &point.z)
		fp25519.Mul(&point.y, &point.y, &point.z)
		fp25519.Modp(&point.x)
		fp25519.Modp(&point.y)
		point.y[31] |= point.x[0] << 7
		results[index] = point.y == element(checks[index].Signature[:32])
	}
	b.points, b.indexes = b.points[:0], b.indexes[:0]
}

func (b *batch) sumTerms() extendedPoint {
	// Go has no prefetch instruction. These independent loads of both cache lines let the misses overlap.
	var sink byte
	for _, next := range b.terms {
		sink += next.entry.sum[0] + next.entry.product[31]
	}
	b.loadSink = sink
	if len(b.terms) == 0 {
		return extendedPoint{y: element{1}, z: element{1}}
	}
	sum := convertEntry(b.terms[0].entry, b.terms[0].isNegated)
	for _, next := range b.terms[1:] {
		sum.addEntry(next.entry, next.isNegated)
	}
	return sum
}
