package group

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

// affinePoint is a public secp256k1 point: package fp runs in variable time. The zero value is the identity, because no
// curve point has y = 0. Package fp and secp256k1-voi both store a coordinate as four reduced limbs in Montgomery form.
type affinePoint struct{ x, y fp.Element }

func (p *affinePoint) isIdentity() bool { return p.y.IsZero() }

// loadAffinePoints shares one inversion among the points that need one. A decoded point does not.
func loadAffinePoints(points []Point) []affinePoint {
	affine := make([]affinePoint, len(points))
	var scaled []*affinePoint
	var denominators []fp.Element
	for i, point := range points {
		c := getSecpCoordinates(getSecpPoint(point))
		if c.z == [4]uint64{} {
			continue
		}
		if affine[i] = (affinePoint{fp.Element(c.xy[:4]), fp.Element(c.xy[4:])}); c.z != secpOne {
			scaled, denominators = append(scaled, &affine[i]), append(denominators, c.z)
		}
	}
	for i, inverse := range fp.BatchInvert(denominators) {
		scaled[i].x.Mul(&scaled[i].x, &inverse)
		scaled[i].y.Mul(&scaled[i].y, &inverse)
	}
	return affine
}

// storeIn sets dst to the point and returns dst.
func (p *affinePoint) storeIn(dst *secpPoint) *secpPoint {
	if c := getSecpCoordinates(dst.value.Identity()); !p.isIdentity() {
		*(*fp.Element)(c.xy[:4]), *(*fp.Element)(c.xy[4:]), c.z = p.x, p.y, secpOne
	}
	return dst
}

// affineBatchSize keeps a batch in the first-level cache. Its inversion costs as much as 14 additions.
const affineBatchSize = 256

// affineBatch shares one inversion among independent additions (Montgomery's trick). Each then takes 6 field
// multiplications, where the library's projective addition takes 14. See journal/affine-batches.md.
type affineBatch struct {
	additions []affineAddition
	// product is that of the additions' denominators.
	product fp.Element
}

type affineAddition struct {
	sum     *affinePoint
	addendX fp.Element
	// The slope is numerator / (denominator * the denominators of all earlier additions).
	numerator, denominator fp.Element
}

// addPoint adds addend to sum, at the latest in the next call of flushAdditions. Nothing else may use sum until then.
func (b *affineBatch) addPoint(sum *affinePoint, addend affinePoint) {
	addition := affineAddition{sum: sum, addendX: addend.x}
	switch {
	case addend.isIdentity():
		return
	case sum.isIdentity():
		*sum = addend
		return
	case !sum.x.Equal(&addend.x):
		addition.numerator.Sub(&addend.y, &sum.y)
		addition.denominator.Sub(&addend.x, &sum.x)
	case sum.y.Equal(&addend.y): // The tangent has the slope 3x^2 / 2y.
		fp.MulBy3(addition.numerator.Square(&sum.x))
		addition.denominator.Double(&sum.y)
	default:
		*sum = affinePoint{}
		return
	}
	if len(b.additions) == 0 {
		b.product.SetOne()
	}
	addition.numerator.Mul(&addition.numerator, &b.product)
	b.product.Mul(&b.product, &addition.denominator)
	if b.additions = append(b.additions, addition); len(b.additions) == affineBatchSize {
		b.flushAdditions()
	}
}

// flushAdditions completes the pending additions.
func (b *affineBatch) flushAdditions() {
	if len(b.additions) == 0 {
		return
	}
	var inverse, slope, x, rise fp.Element
	inverse.Inverse(&b.product)
	for i := range slices.Backward(b.additions) {
		addition := &b.additions[i]
		sum := addition.sum
		slope.Mul(&addition.numerator, &inverse)
		inverse.Mul(&inverse, &addition.denominator)
		x.Square(&slope).Sub(&x, &sum.x).Sub(&x, &addition.addendX)
		rise.Sub(&sum.x, &x).Mul(&rise, &slope)
		sum.x = x
		sum.y.Sub(&rise, &sum.y)
	}
	b.additions = b.additions[:0]
}
