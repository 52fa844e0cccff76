package keytable

import "filippo.io/edwards25519/field"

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
	var lower, upper, cross, e, f, g, h element
	sum, difference, zPlusCross, zMinusCross := &added.sum, &added.difference, &g, &f
	if isNegated {
		sum, difference, zPlusCross, zMinusCross = difference, sum, zMinusCross, zPlusCross
	}
	lower.subtract(&p.y, &p.x)
	upper.add(&p.y, &p.x)
	cross.multiply(&p.t, &added.product)
	lower.multiply(&lower, difference)
	upper.multiply(&upper, sum)
	zPlusCross.add(&p.z, &cross)
	zMinusCross.subtract(&p.z, &cross)
	e.subtract(&upper, &lower)
	h.add(&upper, &lower)
	p.z.multiply(&f, &g)
	p.x.multiply(&e, &f)
	p.y.multiply(&g, &h)
	p.t.multiply(&e, &h)
}

// add is addEntry with every term multiplied by twice added.z.
func (p *extendedPoint) add(added *extendedPoint) {
	var scaled entry
	scaled.sum.add(&added.y, &added.x)
	scaled.difference.subtract(&added.y, &added.x)
	scaled.product.multiply(&added.t, &doubleD)
	p.z.multiply(&p.z, &added.z)
	p.z.add(&p.z, &p.z)
	p.addEntry(&scaled, false)
}
