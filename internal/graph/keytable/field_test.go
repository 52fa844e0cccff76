package keytable

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cloudflare/circl/math/fp25519"
)

func convertToInteger(source element) *big.Int {
	slices.Reverse(source[:])
	return new(big.Int).SetBytes(source[:])
}

// The tables rely on results that are right for every value below 2^256, which the library does not document. Random
// limbs almost never carry into the next one, so most limbs here are near 0 or 2^64.
func TestArithmeticAgreesWithBigIntegers(t *testing.T) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	random := rand.New(rand.NewPCG(1, 2))
	drawElement := func() (drawn element) {
		for start := 0; start < len(drawn); start += 8 {
			small := random.Uint64N(3) * random.Uint64N(38)
			limb := [...]uint64{small, ^small, ^small, 1<<63 - 1, random.Uint64()}[random.IntN(5)]
			binary.LittleEndian.PutUint64(drawn[start:], limb)
		}
		if random.IntN(4) == 0 {
			copy(drawn[16:24], drawn[8:])
			copy(drawn[24:], drawn[8:])
		}
		return drawn
	}
	for name, operation := range map[string]struct {
		actual   func(v, a, b *element)
		expected func(v, a, b *big.Int) *big.Int
	}{
		"Add":                  {fp25519.Add, (*big.Int).Add},
		"Sub":                  {fp25519.Sub, (*big.Int).Sub},
		"Mul":                  {fp25519.Mul, (*big.Int).Mul},
		"sum of AddSub":        {func(_, a, b *element) { fp25519.AddSub(a, new(*b)) }, (*big.Int).Add},
		"difference of AddSub": {func(v, a, b *element) { first := *a; *v = *b; fp25519.AddSub(&first, v) }, (*big.Int).Sub},
	} {
		for range 100_000 {
			a, b := drawElement(), drawElement()
			actual := a
			operation.actual(&actual, &actual, &b)
			fp25519.Modp(&actual)
			expected := operation.expected(new(big.Int), convertToInteger(a), convertToInteger(b))
			if convertToInteger(actual).Cmp(expected.Mod(expected, modulus)) != 0 {
				t.Fatalf("%s(%x, %x) is %x, expected %x", name, a[:], b[:], actual[:], expected)
			}
		}
	}
}
