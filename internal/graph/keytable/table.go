package keytable

import (
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/math/fp25519"
)

// scalarBits includes one bit for the carry of the signed digits.
const scalarBits = 254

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
	x, y, z, product := point.ExtendedCoordinates()
	base := extendedPoint{importElement(x), importElement(y), importElement(z), importElement(product)}
	digitCount := 1 << (t.windowBits - 1)
	// Each entry first holds (x, y, 2z), so that the division halves x and y.
	for entries := range slices.Chunk(t.entries, digitCount) {
		multiple, addend := base, base
		for index := range entries {
			entries[index].sum, entries[index].difference = multiple.x, multiple.y
			fp25519.Add(&entries[index].product, &multiple.z, &multiple.z)
			if index == digitCount-1 {
				addend = multiple
			}
			multiple.add(&addend)
		}
		base = multiple
	}
	invertAll(len(t.entries), func(index int) *element { return &t.entries[index].product }, nil)
	for index := range t.entries {
		next := &t.entries[index]
		var halfX, halfY element
		fp25519.Mul(&halfX, &next.sum, &next.product)
		fp25519.Mul(&halfY, &next.difference, &next.product)
		fp25519.Add(&next.sum, &halfY, &halfX)
		fp25519.Sub(&next.difference, &halfY, &halfX)
		fp25519.Mul(&next.product, &halfX, &halfY)
		fp25519.Mul(&next.product, &next.product, &quadrupleD)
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
