package group

import (
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// UniformFieldSize is the number of bytes from which RFC 9380 derives an element of the field of Ed25519.
const UniformFieldSize = 48

var (
	// montgomeryJ is 486662, the constant of curve25519's equation t^2 = s^3 + J*s^2 + s.
	montgomeryJ = fp.Elt{0x06, 0x6d, 0x07}
	// montgomeryScale is the even square root of -(J + 2).
	montgomeryScale = func() (root fp.Elt) {
		var square fp.Elt
		fp.Add(&square, &montgomeryJ, &fp.Elt{2})
		fp.Neg(&square, &square)
		findEdwardsRoot(&root, &square, &edwardsOne, 0)
		return root
	}()
)

// findEdwardsRoot stores the reduced square root of numerator / denominator whose lowest bit is sign, and reports
// whether there is one. It runs in variable time.
func findEdwardsRoot(root, numerator, denominator *fp.Elt, sign byte) bool {
	isSquare := fp.InvSqrt(root, numerator, denominator)
	if fp.Modp(root); root[0]&1 != sign {
		fp.Neg(root, root)
		fp.Modp(root)
	}
	return isSquare && root[0]&1 == sign
}

// MapToEdwardsPoint implements encode_to_curve of RFC 9380 for edwards25519, after its expand_message, in variable
// time. The wire encoding of the result is that of the RFC's point. Unlike the library's, it needs no inversion.
func MapToEdwardsPoint(uniform *[UniformFieldSize]byte) Point {
	var u, high fp.Elt
	reversed := *uniform
	slices.Reverse(reversed[:])
	copy(high[:], reversed[copy(u[:], reversed[:]):])
	fp.Mul(&high, &high, &fp.Elt{38}) // That is 2^256.
	fp.Add(&u, &u, &high)

	// Elligator 2 (section 6.7.1) tries s = -J / (1 + 2u^2), and then 2u^2 times that. -1/2 is no square.
	var factor, numerator, denominator, t fp.Elt
	fp.Sqr(&factor, &u)
	fp.Add(&factor, &factor, &factor)
	fp.Add(&denominator, &factor, &edwardsOne)
	fp.Neg(&numerator, &montgomeryJ)
	if !findMontgomeryCoordinate(&t, &numerator, &denominator, 1) {
		fp.Mul(&numerator, &numerator, &factor)
		findMontgomeryCoordinate(&t, &numerator, &denominator, 0)
	}

	// The rational map (section 6.8.2) gives x = montgomeryScale * s/t and y = (s - 1)/(s + 1), or the identity if that
	// divides by zero. With x = e/g and y = h/f, they are those of completePoint.
	var e, f, g, h fp.Elt
	fp.Mul(&e, &numerator, &montgomeryScale)
	fp.Mul(&g, &denominator, &t)
	fp.Sub(&h, &numerator, &denominator)
	fp.Add(&f, &numerator, &denominator)
	point := new(edwardsPoint)
	if point.completePoint(&e, &f, &g, &h, true); isZeroCoordinate(&point.z) {
		*point = edwardsIdentity
	}
	return point.MultiplyByPowerOfTwo(cofactorBits, point)
}

// findMontgomeryCoordinate is findEdwardsRoot of s^3 + J*s^2 + s, for s = numerator / denominator.
func findMontgomeryCoordinate(t, numerator, denominator *fp.Elt, sign byte) bool {
	var sum, power fp.Elt
	fp.Mul(&sum, denominator, &montgomeryJ)
	fp.Add(&sum, &sum, numerator)
	fp.Mul(&sum, &sum, numerator)
	fp.Sqr(&power, denominator)
	fp.Add(&sum, &sum, &power)
	fp.Mul(&sum, &sum, numerator)
	fp.Mul(&power, &power, denominator)
	return findEdwardsRoot(t, &sum, &power, sign)
}
