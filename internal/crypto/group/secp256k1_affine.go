package group

import "slices"

// affinePoint is a public secp256k1 point. The zero value is the identity, because no curve point has y = 0.
type affinePoint struct{ x, y publicElement }

func (p *affinePoint) isIdentity() bool { return p.y.isZero() }

// decodeCompressed reports whether encoded, which has the point size, is the compressed SEC 1 encoding of a point.
func (p *affinePoint) decodeCompressed(encoded []byte) bool {
	p.x = loadLimbs((*[32]byte)(encoded[1:]))
	var square publicElement
	if encoded[0]&^1 != compressedPrefix || !square.setReduced(p.x[0], p.x[1], p.x[2], p.x[3], 0).isEqual(&p.x) {
		return false
	}
	square.squareElement(&p.x).multiplyElements(&square, &p.x).addElements(&square, &publicElement{7})
	isPoint := p.y.findSquareRoot(&square)
	if byte(p.y[0])&1 != encoded[0]&1 {
		p.y.negateElement(&p.y)
	}
	return isPoint
}

// loadAffinePoints takes public points.
func loadAffinePoints(points []Point) []affinePoint {
	affine := make([]affinePoint, len(points))
	for i, point := range normalizePoints(points, invertPublicElement) {
		affine[i].x.loadElement(&point.x)
		affine[i].y.loadElement(&point.y)
	}
	return affine
}

func convertToProjectivePoints(affine []affinePoint) []Point {
	points := make([]Point, len(affine))
	for i := range affine {
		points[i] = new(affine[i].convertToJacobian()).convertToPoint()
	}
	return points
}

// invertPublicElement is invertElement for a nonzero element, in variable time and less than half of the library's.
func invertPublicElement(dst, a *secpElement) *secpElement {
	var value publicElement
	value.invertElement(value.loadElement(a)).storeElement(dst)
	return dst
}

// affineBatchSize keeps a batch in the first-level cache. Its inversion costs as much as 15 additions.
const affineBatchSize = 256

// affineBatch shares one inversion among independent additions of public points, in variable time. Each then takes 6
// field multiplications, where the library's projective addition takes 14. See journal/affine-batches.md.
type affineBatch struct {
	additions []affineAddition
	// product is that of the additions' denominators.
	product publicElement
}

type affineAddition struct {
	sum     *affinePoint
	addendX publicElement
	// The slope is numerator / (denominator * the denominators of all earlier additions).
	numerator, denominator publicElement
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
	case sum.x.isEqual(&addend.x) && sum.y != addend.y:
		*sum = affinePoint{}
		return
	}
	if len(b.additions) == 0 {
		b.additions, b.product = slices.Grow(b.additions, affineBatchSize), publicElement{1}
	}
	b.additions = b.additions[:len(b.additions)+1]
	addition := &b.additions[len(b.additions)-1]
	addition.sum, addition.addendX = sum, addend.x
	numerator, denominator := &addition.numerator, &addition.denominator
	if !sum.x.isEqual(&addend.x) {
		denominator.subtractElements(&addend.x, &sum.x)
		numerator.subtractElements(&addend.y, &sum.y)
	} else { // The tangent has the slope 3x^2 / 2y.
		denominator.squareElement(&sum.x)
		numerator.addElements(denominator, denominator).addElements(numerator, denominator)
		denominator.addElements(&sum.y, &sum.y)
	}
	numerator.multiplyElements(numerator, &b.product)
	b.product.multiplyElements(&b.product, denominator)
	if len(b.additions) == affineBatchSize {
		b.flushAdditions()
	}
}

// addSignedPoint is addPoint of addend or its negation.
func (b *affineBatch) addSignedPoint(sum, addend *affinePoint, isNegative bool) {
	if isNegative {
		negated := affinePoint{x: addend.x}
		negated.y.negateElement(&addend.y)
		addend = &negated
	}
	b.addPoint(sum, addend)
}

// flushAdditions completes the pending additions.
func (b *affineBatch) flushAdditions() {
	if len(b.additions) == 0 {
		return
	}
	var inverse, slope, x, rise publicElement
	inverse.invertElement(&b.product)
	for i := len(b.additions) - 1; i >= 0; i-- {
		addition := &b.additions[i]
		sum := addition.sum
		slope.multiplyElements(&addition.numerator, &inverse)
		inverse.multiplyElements(&inverse, &addition.denominator)
		x.squareElement(&slope).subtractElements(&x, &sum.x).subtractElements(&x, &addition.addendX)
		rise.subtractElements(&sum.x, &x).multiplyElements(&rise, &slope)
		sum.y.subtractElements(&rise, &sum.y)
		sum.x = x
	}
	b.additions = b.additions[:0]
}
