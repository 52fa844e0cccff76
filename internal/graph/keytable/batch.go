package keytable

import (
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"github.com/salvora/blocklace/block"
)

// batch compares the encoding of [S]B - [k]A with R, with one field inversion for all signatures. It reuses its
// memory, and is not safe for concurrent use.
type batch struct {
	points   []projectivePoint
	indexes  []int // of the check of each point
	prefixes []field.Element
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
	b.prefixes = slices.Grow(b.prefixes[:0], len(b.points))[:len(b.points)]
	normalizePoints(b.points, b.prefixes)
	for position, index := range b.indexes {
		encoding := [32]byte(b.points[position].y.Bytes())
		encoding[31] |= byte(b.points[position].x.IsNegative()) << 7
		results[index] = encoding == [32]byte(checks[index].Signature[:32])
	}
	b.points, b.indexes = b.points[:0], b.indexes[:0]
}

// sumTerms uses the mixed addition in extended coordinates, which takes seven multiplications.
func (b *batch) sumTerms() projectivePoint {
	// Go has no prefetch instruction. These independent loads of both cache lines let the misses overlap.
	var sink uint64
	for _, next := range b.terms {
		sink += next.entry.sum[0] + next.entry.product[3]
	}
	b.loadSink = sink
	x, y, z := element{}, element{1}, element{1}
	var t, lower, upper, cross, e, f, g, h element
	for _, next := range b.terms {
		sum, difference, zPlusCross, zMinusCross := &next.entry.sum, &next.entry.difference, &g, &f
		if next.isNegated {
			sum, difference, zPlusCross, zMinusCross = difference, sum, zMinusCross, zPlusCross
		}
		lower.subtract(&y, &x)
		upper.add(&y, &x)
		cross.multiply(&t, &next.entry.product)
		lower.multiply(&lower, difference)
		upper.multiply(&upper, sum)
		zPlusCross.add(&z, &cross)
		zMinusCross.subtract(&z, &cross)
		e.subtract(&upper, &lower)
		h.add(&upper, &lower)
		z.multiply(&f, &g)
		x.multiply(&e, &f)
		y.multiply(&g, &h)
		t.multiply(&e, &h)
	}
	return projectivePoint{x.export(), y.export(), z.export()}
}
