package keytable

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"filippo.io/edwards25519/field"
)

// element is an integer modulo p = 2^255 - 19, in little-endian limbs. Any value below 2^256 is valid, so a carry out
// of the last limb is added back as 2^256 mod p. Points take a quarter less time with it than with
// field.Element, whose five limbs need more multiplications and more memory.
type element [4]uint64

const carryValue = 38

func importElement(source *field.Element) (imported element) {
	encoding := source.Bytes()
	for index := range imported {
		imported[index] = binary.LittleEndian.Uint64(encoding[8*index:])
	}
	return imported
}

func (v *element) export() (exported field.Element) {
	var encoding [64]byte
	for index, limb := range v {
		binary.LittleEndian.PutUint64(encoding[8*index:], limb)
	}
	_, _ = exported.SetWideBytes(encoding[:]) // It fails only for an input of another length.
	return exported
}

func (v *element) add(a, b *element) {
	r0, carry := bits.Add64(a[0], b[0], 0)
	r1, carry := bits.Add64(a[1], b[1], carry)
	r2, carry := bits.Add64(a[2], b[2], carry)
	r3, carry := bits.Add64(a[3], b[3], carry)
	r0, carry = bits.Add64(r0, -carry&carryValue, 0)
	v[0], v[1], v[2], v[3] = r0, r1, r2, r3
	if carry != 0 {
		v.propagateCarry()
	}
}

// propagateCarry follows the rare overflow of limb 0 when a small value is added to it.
//
//go:noinline
func (v *element) propagateCarry() {
	for index := 1; index < len(v); index++ {
		if v[index]++; v[index] != 0 {
			return
		}
	}
	v[0] += carryValue
}

func (v *element) subtract(a, b *element) {
	r0, borrow := bits.Sub64(a[0], b[0], 0)
	r1, borrow := bits.Sub64(a[1], b[1], borrow)
	r2, borrow := bits.Sub64(a[2], b[2], borrow)
	r3, borrow := bits.Sub64(a[3], b[3], borrow)
	r0, borrow = bits.Sub64(r0, -borrow&carryValue, 0)
	v[0], v[1], v[2], v[3] = r0, r1, r2, r3
	if borrow != 0 {
		v.propagateBorrow()
	}
}

// propagateBorrow is propagateCarry for a subtraction.
//
//go:noinline
func (v *element) propagateBorrow() {
	for index := 1; index < len(v); index++ {
		if v[index]--; v[index] != ^uint64(0) {
			return
		}
	}
	v[0] -= carryValue
}

// multiply is unrolled, since the compiler keeps a carry in the flags only between adjacent additions.
func (v *element) multiply(a, b *element) {
	h0, r0 := bits.Mul64(a[0], b[0])
	h1, l1 := bits.Mul64(a[0], b[1])
	h2, l2 := bits.Mul64(a[0], b[2])
	h3, l3 := bits.Mul64(a[0], b[3])
	r1, carry := bits.Add64(l1, h0, 0)
	r2, carry := bits.Add64(l2, h1, carry)
	r3, carry := bits.Add64(l3, h2, carry)
	r4, _ := bits.Add64(h3, 0, carry)

	h0, l0 := bits.Mul64(a[1], b[0])
	h1, l1 = bits.Mul64(a[1], b[1])
	h2, l2 = bits.Mul64(a[1], b[2])
	h3, l3 = bits.Mul64(a[1], b[3])
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	r1, carry = bits.Add64(r1, l0, 0)
	r2, carry = bits.Add64(r2, l1, carry)
	r3, carry = bits.Add64(r3, l2, carry)
	r4, carry = bits.Add64(r4, l3, carry)
	r5, _ := bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(a[2], b[0])
	h1, l1 = bits.Mul64(a[2], b[1])
	h2, l2 = bits.Mul64(a[2], b[2])
	h3, l3 = bits.Mul64(a[2], b[3])
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	r2, carry = bits.Add64(r2, l0, 0)
	r3, carry = bits.Add64(r3, l1, carry)
	r4, carry = bits.Add64(r4, l2, carry)
	r5, carry = bits.Add64(r5, l3, carry)
	r6, _ := bits.Add64(h3, 0, carry)

	h0, l0 = bits.Mul64(a[3], b[0])
	h1, l1 = bits.Mul64(a[3], b[1])
	h2, l2 = bits.Mul64(a[3], b[2])
	h3, l3 = bits.Mul64(a[3], b[3])
	l1, carry = bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	r3, carry = bits.Add64(r3, l0, 0)
	r4, carry = bits.Add64(r4, l1, carry)
	r5, carry = bits.Add64(r5, l2, carry)
	r6, carry = bits.Add64(r6, l3, carry)
	r7, _ := bits.Add64(h3, 0, carry)

	// The upper half is multiplied by 2^256 mod p and added to the lower.
	h0, l0 = bits.Mul64(r4, carryValue)
	h1, l1 = bits.Mul64(r5, carryValue)
	h2, l2 = bits.Mul64(r6, carryValue)
	h3, l3 = bits.Mul64(r7, carryValue)
	r0, carry = bits.Add64(r0, l0, 0)
	r1, carry = bits.Add64(r1, l1, carry)
	r2, carry = bits.Add64(r2, l2, carry)
	r3, carry = bits.Add64(r3, l3, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	r1, carry = bits.Add64(r1, h0, 0)
	r2, carry = bits.Add64(r2, h1, carry)
	r3, carry = bits.Add64(r3, h2, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	r0, carry = bits.Add64(r0, h3*carryValue, 0)
	v[0], v[1], v[2], v[3] = r0, r1, r2, r3
	if carry != 0 {
		v.propagateCarry()
	}
}

// invertAll inverts count elements, none of which is 0, with one inversion. It returns buffer for reuse.
func invertAll(count int, getElement func(index int) *element, buffer []element) []element {
	prefixes, product := slices.Grow(buffer[:0], count), element{1}
	for index := range count {
		prefixes = append(prefixes, product)
		product.multiply(&product, getElement(index))
	}
	exported := product.export()
	product = importElement(exported.Invert(&exported))
	for index := count - 1; index >= 0; index-- {
		current := getElement(index)
		original := *current
		current.multiply(&product, &prefixes[index])
		product.multiply(&product, &original)
	}
	return prefixes
}
