package keytable

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

func convertToInteger(source element) *big.Int {
	value := new(big.Int)
	for index := len(source) - 1; index >= 0; index-- {
		value.Lsh(value, 64).Add(value, new(big.Int).SetUint64(source[index]))
	}
	return value
}

// Random limbs almost never carry into the next one, so most limbs here are near 0 or 2^64.
func TestArithmeticAgreesWithBigIntegers(t *testing.T) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	random := rand.New(rand.NewPCG(1, 2))
	drawElement := func() (drawn element) {
		for index := range drawn {
			small := random.Uint64N(3) * random.Uint64N(carryValue)
			drawn[index] = [...]uint64{small, ^small, ^small, 1<<63 - 1, random.Uint64()}[random.IntN(5)]
		}
		if random.IntN(4) == 0 {
			drawn[2], drawn[3] = drawn[1], drawn[1]
		}
		return drawn
	}
	for name, operation := range map[string]struct {
		actual   func(v, a, b *element)
		expected func(v, a, b *big.Int) *big.Int
	}{
		"add":      {(*element).add, (*big.Int).Add},
		"subtract": {(*element).subtract, (*big.Int).Sub},
		"multiply": {(*element).multiply, (*big.Int).Mul},
	} {
		for range 100_000 {
			a, b := drawElement(), drawElement()
			actual := a
			operation.actual(&actual, &actual, &b)
			expected := operation.expected(new(big.Int), convertToInteger(a), convertToInteger(b))
			reduced := importElement(new(actual.export()))
			if convertToInteger(reduced).Cmp(expected.Mod(expected, modulus)) != 0 {
				t.Fatalf("%s(%x, %x) is %x, expected %x", name, a, b, reduced, expected)
			}
		}
	}
}
