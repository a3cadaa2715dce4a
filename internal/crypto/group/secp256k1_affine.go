package group

import "slices"

// affinePoint is a secp256k1 point. The zero value is the identity, because no curve point has y = 0.
type affinePoint struct{ x, y secpElement }

func (p *affinePoint) isIdentity() bool { return areLimbsEqual(&p.y, &secpElement{}) }

// loadAffinePoints takes public points.
func loadAffinePoints(points []Point) []affinePoint {
	return normalizePoints(points, invertPublicElement)
}

// normalizePoints shares one inversion among the points that need one (Montgomery's trick). A decoded point does not.
// Apart from invert, the running time depends only on which points have a z of 0 or 1.
func normalizePoints(points []Point, invert func(dst, a *secpElement) *secpElement) []affinePoint {
	affine, product := make([]affinePoint, len(points)), secpOne
	var scaledIndices []int
	for i, point := range points {
		switch c := getSecpCoordinates(getSecpPoint(point)); {
		case areLimbsEqual(&c.z, &secpElement{}):
		case areLimbsEqual(&c.z, &secpOne):
			affine[i] = affinePoint{c.x, c.y}
		default:
			affine[i].x, scaledIndices = product, append(scaledIndices, i)
			multiplyElements(&product, &product, &c.z)
		}
	}
	if len(scaledIndices) > 0 {
		invert(&product, &product)
	}
	var inverse secpElement
	for _, i := range slices.Backward(scaledIndices) {
		c := getSecpCoordinates(getSecpPoint(points[i]))
		multiplyElements(&inverse, &affine[i].x, &product)
		multiplyElements(&product, &product, &c.z)
		multiplyElements(&affine[i].x, &c.x, &inverse)
		multiplyElements(&affine[i].y, &c.y, &inverse)
	}
	return affine
}

func convertToProjectivePoints(affine []affinePoint) []Point {
	values, points := make([]secpPoint, len(affine)), make([]Point, len(affine))
	for i := range affine {
		c := getSecpCoordinates(values[i].value.Identity())
		if !affine[i].isIdentity() {
			c.x, c.y, c.z = affine[i].x, affine[i].y, secpOne
		}
		points[i] = &values[i]
	}
	return points
}

// affineBatchSize keeps a batch in the first-level cache. Its inversion costs as much as 11 additions.
const affineBatchSize = 256

// affineBatch shares one inversion among independent additions of public points, in variable time. Each then takes 6
// field multiplications, where the library's projective addition takes 14. See journal/affine-batches.md.
type affineBatch struct {
	additions []affineAddition
	// product is that of the additions' denominators.
	product secpElement
}

type affineAddition struct {
	sum     *affinePoint
	addendX secpElement
	// The slope is numerator / (denominator * the denominators of all earlier additions).
	numerator, denominator secpElement
}

// addPoint adds addend to sum, at the latest in the next call of flushAdditions. Nothing else may use sum until then.
// The two may be the same.
func (b *affineBatch) addPoint(sum, addend *affinePoint) {
	switch {
	case addend.isIdentity():
		return
	case sum.isIdentity():
		*sum = *addend
		return
	case areLimbsEqual(&sum.x, &addend.x) && sum.y != addend.y:
		*sum = affinePoint{}
		return
	}
	if len(b.additions) == 0 {
		b.additions, b.product = slices.Grow(b.additions, affineBatchSize), secpOne
	}
	b.additions = b.additions[:len(b.additions)+1]
	addition := &b.additions[len(b.additions)-1]
	addition.sum, addition.addendX = sum, addend.x
	numerator, denominator := &addition.numerator, &addition.denominator
	if !areLimbsEqual(&sum.x, &addend.x) {
		subtractElements(denominator, &addend.x, &sum.x)
		subtractElements(numerator, &addend.y, &sum.y)
	} else { // The tangent has the slope 3x^2 / 2y.
		squareElement(denominator, &sum.x)
		addElements(numerator, denominator, denominator)
		addElements(numerator, numerator, denominator)
		addElements(denominator, &sum.y, &sum.y)
	}
	multiplyElements(numerator, numerator, &b.product)
	multiplyElements(&b.product, &b.product, denominator)
	if len(b.additions) == affineBatchSize {
		b.flushAdditions()
	}
}

// addSignedPoint is addPoint of addend or its negation.
func (b *affineBatch) addSignedPoint(sum *affinePoint, addend affinePoint, isNegative bool) {
	if isNegative {
		subtractElements(&addend.y, &secpElement{}, &addend.y)
	}
	b.addPoint(sum, &addend)
}

// flushAdditions completes the pending additions.
func (b *affineBatch) flushAdditions() {
	if len(b.additions) == 0 {
		return
	}
	var inverse, slope, x, rise secpElement
	invertPublicElement(&inverse, &b.product)
	for i := len(b.additions) - 1; i >= 0; i-- {
		addition := &b.additions[i]
		sum := addition.sum
		multiplyElements(&slope, &addition.numerator, &inverse)
		multiplyElements(&inverse, &inverse, &addition.denominator)
		squareElement(&x, &slope)
		subtractElements(&x, &x, &sum.x)
		subtractElements(&x, &x, &addition.addendX)
		subtractElements(&rise, &sum.x, &x)
		multiplyElements(&rise, &rise, &slope)
		subtractElements(&sum.y, &rise, &sum.y)
		sum.x = x
	}
	b.additions = b.additions[:0]
}
