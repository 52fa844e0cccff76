package keytable

import (
	"slices"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/math/fp25519"
)

// element is an integer modulo p = 2^255 - 19, little-endian. Any value below 2^256 is valid. Points take a quarter less
// time with it than with field.Element, whose five limbs need more multiplications and more memory.
type element = fp25519.Elt

func importElement(source *field.Element) element { return element(source.Bytes()) }

// invertAll inverts count elements, none of which is 0, with one inversion. It returns buffer for reuse.
func invertAll(count int, getElement func(index int) *element, buffer []element) []element {
	prefixes, product := slices.Grow(buffer[:0], count), element{1}
	for index := range count {
		prefixes = append(prefixes, product)
		fp25519.Mul(&product, &product, getElement(index))
	}
	fp25519.Inv(&product, &product)
	for index := count - 1; index >= 0; index-- {
		current := getElement(index)
		original := *current
		fp25519.Mul(current, &product, &prefixes[index])
		fp25519.Mul(&product, &product, &original)
	}
	return prefixes
}
