package group

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// edwardsPoint is the curve point (x/z, y/z), with t = xy/z. A coordinate is any integer below 2^256. The formulas are
// the complete ones of Hisil, Wong, Carter and Dawson (ePrint 2008/522, sections 3.1 and 3.3), with the paper's
// variable names, so they have no branch.
type edwardsPoint struct{ x, y, z, t fp.Elt }

// edwardsPointSize is that of an RFC 8032 encoding.
const edwardsPointSize = fp.Size

var (
	edwardsOne      = fp.Elt{1}
	edwardsIdentity = edwardsPoint{y: edwardsOne, z: edwardsOne}
	// edwardsD is the curve constant -121665/121666.
	edwardsD, edwardsTwiceD = func() (d, twiceD fp.Elt) {
		var numerator fp.Elt
		binary.LittleEndian.PutUint32(numerator[:], 121665)
		binary.LittleEndian.PutUint32(d[:], 121666)
		fp.Inv(&d, &d)
		fp.Mul(&d, &d, &numerator)
		fp.Neg(&d, &d)
		fp.Add(&twiceD, &d, &d)
		return d, twiceD
	}()
)

func getEdwardsPoint(p Point) *edwardsPoint { return p.(*edwardsPoint) }

// isZeroCoordinate is the library's IsZero in constant time. It reduces a.
func isZeroCoordinate(a *fp.Elt) bool {
	fp.Modp(a)
	order := binary.LittleEndian
	return order.Uint64(a[:])|order.Uint64(a[8:])|order.Uint64(a[16:])|order.Uint64(a[24:]) == 0
}

// nielsPoint is y + x, y - x and 2dt of an edwardsPoint, which its additions share.
type nielsPoint struct{ sum, difference, product fp.Elt }

func (n *nielsPoint) setPoint(p *edwardsPoint) *nielsPoint {
	fp.Add(&n.sum, &p.y, &p.x)
	fp.Sub(&n.difference, &p.y, &p.x)
	fp.Mul(&n.product, &p.t, &edwardsTwiceD)
	return n
}

// addNielsPoint stores p plus or minus the point of n, whose z is 1 if that argument is nil. Unless needsT, the result
// lacks t and serves only doublePoint. The running time depends on all three of these choices.
func (v *edwardsPoint) addNielsPoint(p *edwardsPoint, n *nielsPoint, z *fp.Elt, isNegative, needsT bool) {
	var a, b, c, d fp.Elt
	sum, difference, e, f, g, h := &n.sum, &n.difference, &a, &c, &d, &b
	if isNegative { // Negating x swaps y + x with y - x, and negates t.
		sum, difference, f, g = difference, sum, g, f
	}
	fp.Sub(&a, &p.y, &p.x)
	fp.Add(&b, &p.y, &p.x)
	fp.Mul(&a, &a, difference)
	fp.Mul(&b, &b, sum)
	fp.Mul(&c, &p.t, &n.product)
	fp.Add(&d, &p.z, &p.z)
	if z != nil {
		fp.Mul(&d, &d, z)
	}
	fp.AddSub(&b, &a)
	fp.AddSub(&d, &c)
	v.completePoint(e, f, g, h, needsT)
}

// doublePoint does not read p.t. needsT is as for addNielsPoint.
func (v *edwardsPoint) doublePoint(p *edwardsPoint, needsT bool) {
	// These are the negations of the paper's e, f, g and h.
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&h, &p.x)
	fp.Sqr(&g, &p.y)
	fp.Sqr(&f, &p.z)
	fp.Sqr(&e, &e)
	fp.AddSub(&h, &g)
	fp.Add(&f, &f, &f)
	fp.Sub(&e, &h, &e)
	fp.Add(&f, &f, &g)
	v.completePoint(&e, &f, &g, &h, needsT)
}

func (v *edwardsPoint) completePoint(e, f, g, h *fp.Elt, needsT bool) {
	fp.Mul(&v.y, g, h)
	fp.Mul(&v.x, e, f)
	fp.Mul(&v.z, f, g)
	if needsT {
		fp.Mul(&v.t, e, h)
	}
}

func (v *edwardsPoint) Set(p Point) Point {
	*v = *getEdwardsPoint(p)
	return v
}

func (v *edwardsPoint) Add(p, q Point) Point { return v.addSignedPoint(p, q, false) }

func (v *edwardsPoint) Subtract(p, q Point) Point { return v.addSignedPoint(p, q, true) }

func (v *edwardsPoint) addSignedPoint(p, q Point, isNegative bool) *edwardsPoint {
	addend := getEdwardsPoint(q)
	v.addNielsPoint(getEdwardsPoint(p), new(nielsPoint).setPoint(addend), &addend.z, isNegative, true)
	return v
}

func (v *edwardsPoint) Negate(p Point) Point {
	v.Set(p)
	fp.Neg(&v.x, &v.x)
	fp.Neg(&v.t, &v.t)
	return v
}

func (v *edwardsPoint) MultiplyByPowerOfTwo(exponent int, p Point) Point {
	v.Set(p)
	for index := range exponent {
		v.doublePoint(v, index == exponent-1)
	}
	return v
}

func (v *edwardsPoint) Equal(q Point) bool {
	return new(edwardsPoint).addSignedPoint(v, q, true).IsIdentity()
}

// IsIdentity reports whether the order of the curve point divides 8. Its double then has a coordinate of zero.
func (v *edwardsPoint) IsIdentity() bool {
	var double edwardsPoint
	double.doublePoint(v, true)
	return isZeroCoordinate(&double.t)
}

// affineCoordinates are below the field prime.
type affineCoordinates struct{ x, y fp.Elt }

func (a *affineCoordinates) setQuotients(p *edwardsPoint, zInverse *fp.Elt) *affineCoordinates {
	fp.Mul(&a.x, &p.x, zInverse)
	fp.Mul(&a.y, &p.y, zInverse)
	fp.Modp(&a.x)
	fp.Modp(&a.y)
	return a
}

func (a *affineCoordinates) appendCompressed(dst []byte) []byte {
	dst = append(dst, a.y[:]...)
	dst[len(dst)-1] |= a.x[0] << 7
	return dst
}

func (v *edwardsPoint) setAffine(a *affineCoordinates) *edwardsPoint {
	v.x, v.y, v.z = a.x, a.y, edwardsOne
	fp.Mul(&v.t, &a.x, &a.y)
	return v
}

// convertToAffine shares one inversion among all points (Montgomery's trick), in constant time.
func convertToAffine(points []Point) []affineCoordinates {
	affine, product := make([]affineCoordinates, len(points)), edwardsOne
	for i, point := range points {
		affine[i].x = product
		fp.Mul(&product, &product, &getEdwardsPoint(point).z)
	}
	fp.Inv(&product, &product) // The addition law is complete, so no z is zero.
	var inverse fp.Elt
	for i, point := range slices.Backward(points) {
		fp.Mul(&inverse, &affine[i].x, &product)
		fp.Mul(&product, &product, &getEdwardsPoint(point).z)
		affine[i].setQuotients(getEdwardsPoint(point), &inverse)
	}
	return affine
}

// appendEdwardsPoints returns the x coordinates as hints.
func appendEdwardsPoints(dst []byte, points []Point) (extended, hints []byte) {
	dst, hints = slices.Grow(dst, len(points)*edwardsPointSize), make([]byte, 0, len(points)*HintSize)
	for _, affine := range convertToAffine(points) {
		dst, hints = affine.appendCompressed(dst), append(hints, affine.x[:]...)
	}
	return dst, hints
}

func (v *edwardsPoint) Append(dst []byte) []byte {
	inverse := edwardsOne
	if subtle.ConstantTimeCompare(v.z[:], edwardsOne[:]) == 0 { // A decoded point needs no inversion.
		fp.Inv(&inverse, &v.z)
	}
	return new(affineCoordinates).setQuotients(v, &inverse).appendCompressed(dst)
}

func (v *edwardsPoint) AppendPublic(dst []byte) []byte {
	var cleared edwardsPoint
	cleared.MultiplyByPowerOfTwo(cofactorBits, v)
	return cleared.Append(dst)
}

// decodeCoordinate stores 32 bytes without the bits that are not in topMask, and reports whether they are below the
// field prime.
func decodeCoordinate(dst *fp.Elt, encoded []byte, topMask byte) bool {
	value := fp.Elt(encoded)
	value[fp.Size-1] &= topMask
	*dst = value
	fp.Modp(dst)
	return *dst == value
}

// decodeCompressed implements section 5.1.3 of RFC 8032, in variable time. encoded has the point size.
func (v *edwardsPoint) decodeCompressed(encoded []byte) bool {
	var affine affineCoordinates
	var numerator, denominator fp.Elt
	isCanonical, sign := decodeCoordinate(&affine.y, encoded, 0x7f), encoded[edwardsPointSize-1]>>7
	fp.Sqr(&numerator, &affine.y)
	fp.Mul(&denominator, &numerator, &edwardsD)
	fp.Sub(&numerator, &numerator, &edwardsOne)
	fp.Add(&denominator, &denominator, &edwardsOne)
	hasRoot := findEdwardsRoot(&affine.x, &numerator, &denominator, sign)
	v.setAffine(&affine)
	return isCanonical && hasRoot
}

func (v *edwardsPoint) decodeHinted(encoded, hint []byte) bool {
	if !decodeCoordinate(&v.x, hint, 0xff) || !decodeCoordinate(&v.y, encoded, 0x7f) ||
		hint[0]&1 != encoded[edwardsPointSize-1]>>7 || isSmallOrderEncoding(encoded) {
		return false
	}
	v.z = edwardsOne
	fp.Mul(&v.t, &v.x, &v.y)
	// The curve equation is y^2 - x^2 - 1 - d * t^2 = 0.
	var residue, term fp.Elt
	fp.Sqr(&residue, &v.y)
	fp.Sqr(&term, &v.x)
	fp.Sub(&residue, &residue, &term)
	fp.Sub(&residue, &residue, &edwardsOne)
	fp.Sqr(&term, &v.t)
	fp.Mul(&term, &term, &edwardsD)
	fp.Sub(&residue, &residue, &term)
	return isZeroCoordinate(&residue)
}
