package keytable

import (
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// scalarBits includes one bit for the carry of the signed digits.
const scalarBits = 254

// entry is an affine point as ((y+x)/2, (y-x)/2, dxy).
type entry struct {
	sum, difference, product element
}

// table holds digit * 2^(windowBits*window) * P for every window and every positive digit.
type table struct {
	windowBits int
	entries    []entry
}

func countEntries(windowBits int) int {
	return (scalarBits + windowBits - 1) / windowBits << (windowBits - 1)
}

// fill computes the entries for P = point.
func (t table) fill(point *edwards25519.Point) {
	// The curve constant d is -121665/121666.
	var one, half, quadrupleD, denominator field.Element
	one.One()
	half.Invert(half.Add(&one, &one))
	denominator.Invert(denominator.Mult32(&one, 121666))
	quadrupleD.Negate(quadrupleD.Mult32(&one, 4*121665)).Multiply(&quadrupleD, &denominator)

	digitCount := 1 << (t.windowBits - 1)
	multiples, prefixes := make([]projectivePoint, digitCount), make([]field.Element, digitCount)
	for entries := range slices.Chunk(t.entries, digitCount) {
		multiple := edwards25519.NewIdentityPoint()
		for index := range multiples {
			x, y, z, _ := multiple.Add(multiple, point).ExtendedCoordinates()
			multiples[index] = projectivePoint{*x, *y, *z.Add(z, z)}
		}
		normalizePoints(multiples, prefixes)
		for index := range entries {
			halfX, halfY := &multiples[index].x, &multiples[index].y
			var value field.Element
			entries[index].sum = importElement(value.Add(halfY, halfX))
			entries[index].difference = importElement(value.Subtract(halfY, halfX))
			entries[index].product = importElement(value.Multiply(halfX, halfY).Multiply(&value, &quadrupleD))
		}
		point = multiple.Add(multiple, multiple)
	}
}

type projectivePoint struct{ x, y, z field.Element }

// normalizePoints divides x and y by z with one inversion for all points. The addition law is complete, so no z is 0.
// prefixes is scratch space of at least len(points) elements.
func normalizePoints(points []projectivePoint, prefixes []field.Element) {
	var product, inverse field.Element
	product.One()
	for index := range points {
		prefixes[index] = product
		product.Multiply(&product, &points[index].z)
	}
	product.Invert(&product)
	for index := len(points) - 1; index >= 0; index-- {
		point := &points[index]
		inverse.Multiply(&product, &prefixes[index])
		product.Multiply(&product, &point.z)
		point.x.Multiply(&point.x, &inverse)
		point.y.Multiply(&point.y, &inverse)
	}
}

// term is a table entry, or its negation.
type term struct {
	entry     *entry
	isNegated bool
}

// appendTerms appends the entries whose sum is [scalar]P. scalar is little-endian and below 2^253.
func (t table) appendTerms(terms []term, scalar []byte) []term {
	var padded [40]byte
	copy(padded[:], scalar)
	digitCount, carry := 1<<(t.windowBits-1), 0
	for start, position := 0, 0; start < len(t.entries); start, position = start+digitCount, position+t.windowBits {
		digit := int(binary.LittleEndian.Uint32(padded[position/8:])>>(position%8))&(2*digitCount-1) + carry
		carry = (digit + digitCount - 1) >> t.windowBits
		if digit -= carry << t.windowBits; digit != 0 {
			terms = append(terms, term{&t.entries[start+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}
