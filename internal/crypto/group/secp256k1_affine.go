package group

import (
	"slices"
	"sync"
)

// affinePoint is a secp256k1 point. The zero value is the identity, because no curve point has y = 0.
type affinePoint struct{ x, y fieldElement }

// compressedPrefix, with the parity of y, is the first byte of a compressed SEC 1 encoding.
const compressedPrefix = 2

func (p *affinePoint) isIdentity() bool { return p.y.isZero() }

// decodeX sets x from encoded, which has the point size. It returns what the square of y must be.
func (p *affinePoint) decodeX(encoded []byte) (square fieldElement, isValid bool) {
	isValid = p.x.decodeElement(encoded[1:]) && encoded[0]&^1 == compressedPrefix
	square.squareElement(&p.x).multiplyElements(&square, &p.x).addElements(&square, &fieldElement{secpB})
	return square, isValid
}

// decodeCompressed reports whether encoded, which has the point size, is the compressed SEC 1 encoding of a point.
func (p *affinePoint) decodeCompressed(encoded []byte) bool {
	square, isValid := p.decodeX(encoded)
	isValid = isValid && p.y.findSquareRoot(&square)
	p.y.negateIf(int(byte(p.y[0])^encoded[0]) & 1)
	return isValid
}

// appendCompressed takes a point that is not the identity.
func (p *affinePoint) appendCompressed(dst []byte) []byte {
	return p.x.appendElement(append(dst, compressedPrefix|byte(p.y[0])&1))
}

func (p *affinePoint) convertToProjective() secpPoint {
	if p.isIdentity() {
		return secpIdentity
	}
	return secpPoint{p.x, p.y, fieldElement{1}}
}

// normalizePoints shares one inversion among the points that need one (Montgomery's trick). A decoded point does not.
// The running time depends only on which points have a z of 0 or 1.
func normalizePoints(points []Point) []affinePoint {
	affine := make([]affinePoint, len(points))
	storeNormalizedPoints(affine, points)
	return affine
}

// storeNormalizedPoints is normalizePoints that stores the results in affine.
func storeNormalizedPoints(affine []affinePoint, points []Point) {
	product, needsInversion := fieldElement{1}, false
	for i, point := range points {
		if p := getSecpPoint(point); p.z.isOne() {
			affine[i] = affinePoint{p.x, p.y}
		} else if p.z.isZero() {
			affine[i] = affinePoint{}
		} else {
			affine[i].x, needsInversion = product, true
			product.multiplyElements(&product, &p.z)
		}
	}
	if !needsInversion {
		return
	}
	var inverse fieldElement
	product.invertElement(&product)
	for i, point := range slices.Backward(points) {
		if p := getSecpPoint(point); !p.z.isOne() && !p.z.isZero() {
			inverse.multiplyElements(&affine[i].x, &product)
			product.multiplyElements(&product, &p.z)
			affine[i].x.multiplyElements(&p.x, &inverse)
			affine[i].y.multiplyElements(&p.y, &inverse)
		}
	}
}

// appendSecpPoints runs in constant time, except for the identity, which has no hint, and for decoded points. The hints
// are the y coordinates.
func appendSecpPoints(dst []byte, points []Point) (extended, hints []byte) {
	if len(points) == 0 || slices.ContainsFunc(points, Point.IsIdentity) {
		return appendEachPoint(dst, points), nil
	}
	dst, hints = slices.Grow(dst, len(points)*secpPointSize), make([]byte, 0, len(points)*HintSize)
	for _, affine := range normalizePoints(points) {
		dst, hints = affine.appendCompressed(dst), affine.y.appendElement(hints)
	}
	return dst, hints
}

func convertToProjectivePoints(affine []affinePoint) []Point {
	values, points := make([]secpPoint, len(affine)), make([]Point, len(affine))
	for i := range affine {
		values[i], points[i] = affine[i].convertToProjective(), &values[i]
	}
	return points
}

// affineBatchSize keeps a batch in the first-level cache. Its inversion costs as much as 15 additions.
const affineBatchSize = 256

// affineBatch shares one inversion among independent additions of public points, in variable time. Each then takes 6
// field multiplications, where a projective addition takes 12. See journal/affine-batches.md.
type affineBatch struct {
	additions []affineAddition
	// product is that of the additions' denominators.
	product fieldElement
}

// affineBatchPool holds batches without pending additions.
var affineBatchPool = sync.Pool{New: func() any { return new(affineBatch) }}

func getAffineBatch() *affineBatch { return affineBatchPool.Get().(*affineBatch) }

type affineAddition struct {
	sum *affinePoint
	// xSum is that of both points.
	xSum fieldElement
	// The slope is numerator / (denominator * the denominators of all earlier additions).
	numerator, denominator fieldElement
}

// addPoint adds addend to sum, at the latest in the next call of flushAdditions. Nothing else may use sum until then.
// The two may be the same.
func (b *affineBatch) addPoint(sum, addend *affinePoint) { b.addSignedPoint(sum, addend, false) }

// addSignedPoint is addPoint of addend or its negation.
func (b *affineBatch) addSignedPoint(sum, addend *affinePoint, isNegative bool) {
	isTangent := false
	if sum.x[0] == addend.x[0] || sum.y[0] == 0 || addend.y[0] == 0 { // The lowest limbs exclude all exceptional cases.
		signed := *addend
		if isNegative {
			signed.y.negateElement(&addend.y)
		}
		switch isTangent = *sum == signed; {
		case signed.isIdentity():
			return
		case sum.isIdentity():
			*sum = signed
			return
		case sum.x == signed.x && !isTangent:
			*sum = affinePoint{}
			return
		}
	}
	if len(b.additions) == 0 {
		b.additions, b.product = slices.Grow(b.additions, affineBatchSize), fieldElement{1}
	}
	b.additions = b.additions[:len(b.additions)+1]
	addition := &b.additions[len(b.additions)-1]
	addition.sum = sum
	addition.xSum.addElements(&sum.x, &addend.x)
	numerator, denominator := &addition.numerator, &addition.denominator
	switch {
	case isTangent: // The slope is 3x^2 / 2y.
		denominator.squareElement(&sum.x)
		numerator.addElements(denominator, denominator).addElements(numerator, denominator)
		denominator.addElements(&sum.y, &sum.y)
	case isNegative:
		denominator.subtractElements(&sum.x, &addend.x)
		numerator.addElements(&sum.y, &addend.y)
	default:
		denominator.subtractElements(&addend.x, &sum.x)
		numerator.subtractElements(&addend.y, &sum.y)
	}
	numerator.multiplyElements(numerator, &b.product)
	b.product.multiplyElements(&b.product, denominator)
	if len(b.additions) == affineBatchSize {
		b.flushAdditions()
	}
}

// flushAdditions completes the pending additions.
func (b *affineBatch) flushAdditions() {
	if len(b.additions) == 0 {
		return
	}
	var inverse, slope, square, rise fieldElement
	inverse.invertPublicElement(&b.product)
	for i := len(b.additions) - 1; i >= 0; i-- {
		addition := &b.additions[i]
		sum := addition.sum
		slope.multiplyElements(&addition.numerator, &inverse)
		inverse.multiplyElements(&inverse, &addition.denominator)
		rise = sum.x
		sum.x.subtractElements(square.squareElement(&slope), &addition.xSum)
		rise.subtractElements(&rise, &sum.x).multiplyElements(&rise, &slope)
		sum.y.subtractElements(&rise, &sum.y)
	}
	b.additions = b.additions[:0]
}
