package keytable

import (
	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/math/fp25519"
)

// doubleD and quadrupleD are multiples of the curve constant d = -121665/121666.
var doubleD, quadrupleD = multiplyD(2), multiplyD(4)

func multiplyD(factor uint32) element {
	var one, numerator, denominator field.Element
	denominator.Invert(denominator.Mult32(one.One(), 121666))
	return importElement(numerator.Negate(numerator.Mult32(&one, factor*121665)).Multiply(&numerator, &denominator))
}

// extendedPoint is (x/z, y/z), with t = xy/z. Its addition law is complete, so z is never 0.
type extendedPoint struct{ x, y, z, t element }

// entry is an affine point as ((y+x)/2, (y-x)/2, dxy).
type entry struct{ sum, difference, product element }

// addEntry takes seven multiplications.
func (p *extendedPoint) addEntry(added *entry, isNegated bool) {
	sum, difference := &added.sum, &added.difference
	var cross, e, h element
	f, g := &cross, &p.z
	if isNegated {
		sum, difference, f, g = difference, sum, g, f
	}
	fp25519.AddSub(&p.y, &p.x)
	fp25519.Mul(&cross, &p.t, &added.product)
	fp25519.Mul(&e, &p.x, difference)
	fp25519.Mul(&h, &p.y, sum)
	fp25519.AddSub(&p.z, &cross)
	fp25519.AddSub(&h, &e)
	fp25519.Mul(&p.x, &e, f)
	fp25519.Mul(&p.y, g, &h)
	fp25519.Mul(&p.t, &e, &h)
	fp25519.Mul(&p.z, f, g)
}

// convertEntry takes one multiplication.
func convertEntry(source *entry, isNegated bool) extendedPoint {
	p := extendedPoint{x: source.difference, y: source.sum, z: element{1}}
	if isNegated {
		p.x, p.y = p.y, p.x
	}
	fp25519.AddSub(&p.y, &p.x)
	fp25519.Mul(&p.t, &p.x, &p.y)
	return p
}

// add is addEntry with every term multiplied by twice added.z.
func (p *extendedPoint) add(added *extendedPoint) {
	var scaled entry
	fp25519.Add(&scaled.sum, &added.y, &added.x)
	fp25519.Sub(&scaled.difference, &added.y, &added.x)
	fp25519.Mul(&scaled.product, &added.t, &doubleD)
	fp25519.Mul(&p.z, &p.z, &added.z)
	fp25519.Add(&p.z, &p.z, &p.z)
	p.addEntry(&scaled, false)
}
