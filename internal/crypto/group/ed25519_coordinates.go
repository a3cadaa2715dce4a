//go:build (amd64 || arm64) && !force32bit

package group

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// edwardsCoordinates has the memory layout of curve.EdwardsPoint, which exports no coordinates: on
// these platforms both libraries store a field element as five limbs in radix 2^51. Only this file and
// ed25519_window_table.go rely on that. TestEdwardsCoordinateLayout fails if an upgrade changes it.
type edwardsCoordinates struct{ x, y, z, t field.Element }

// This declaration compiles only if the two types have the same size.
var _ [unsafe.Sizeof(curve.EdwardsPoint{})]byte = [unsafe.Sizeof(edwardsCoordinates{})]byte{}

func getEdwardsCoordinates(p Point) *edwardsCoordinates {
	return (*edwardsCoordinates)(unsafe.Pointer(getEdwardsPoint(p)))
}

// reduceLimbs stores a coordinate with limbs below 2^52 in dst, as package field requires.
// curve25519-voi allows 2^54, and Add propagates the carries.
func reduceLimbs(dst, coordinate *field.Element) *field.Element {
	return dst.Add(coordinate, new(field.Element))
}

// edwardsD is the curve constant -121665/121666.
var edwardsD = func() *field.Element {
	one, d := new(field.Element).One(), new(field.Element)
	return d.Invert(d.Mult32(one, 121666)).Mult32(d, 121665).Negate(d)
}()

type affineCoordinates struct{ x, y field.Element }

// convertToAffine shares one inversion among all points (Montgomery's trick), in constant time.
func convertToAffine(points []Point) []affineCoordinates {
	var product, inverse, reduced field.Element
	affine := make([]affineCoordinates, len(points))
	product.One()
	for i, point := range points {
		affine[i].x = product
		product.Multiply(&product, reduceLimbs(&reduced, &getEdwardsCoordinates(point).z))
	}
	product.Invert(&product) // The addition law is complete, so no z is zero.
	for i, point := range slices.Backward(points) {
		coordinates := getEdwardsCoordinates(point)
		inverse.Multiply(&affine[i].x, &product)
		product.Multiply(&product, reduceLimbs(&reduced, &coordinates.z))
		affine[i].x.Multiply(reduceLimbs(&reduced, &coordinates.x), &inverse)
		affine[i].y.Multiply(reduceLimbs(&reduced, &coordinates.y), &inverse)
	}
	return affine
}

// appendEdwardsPoints returns the x coordinates as hints.
func appendEdwardsPoints(dst []byte, points []Point) (extended, hints []byte) {
	dst, hints = slices.Grow(dst, len(points)*curve.CompressedPointSize), make([]byte, 0, len(points)*HintSize)
	for _, affine := range convertToAffine(points) {
		x := affine.x.Bytes()
		dst, hints = append(dst, affine.y.Bytes()...), append(hints, x...)
		dst[len(dst)-1] |= x[0] << 7
	}
	return dst, hints
}

// decodeHinted refuses a coordinate whose top bits are all set, so that each is below the field prime. DecodePoint
// handles the few valid points among those.
func (v *edwardsPoint) decodeHinted(encoded, hint []byte) bool {
	const topBits = 1<<63 - 1
	if binary.LittleEndian.Uint64(hint[24:]) >= topBits || binary.LittleEndian.Uint64(encoded[24:])&topBits == topBits ||
		hint[0]&1 != encoded[31]>>7 || slices.Contains(smallOrderEncodings, curve.CompressedEdwardsY(encoded)) {
		return false
	}
	c := getEdwardsCoordinates(v)
	_, _ = c.x.SetBytes(hint) // Fails only for a length other than 32.
	_, _ = c.y.SetBytes(encoded)
	c.t.Multiply(&c.x, &c.y)
	// The curve equation is y^2 - x^2 - 1 - d * t^2 = 0.
	var residue, term field.Element
	residue.Square(&c.y).Subtract(&residue, term.Square(&c.x)).Subtract(&residue, c.z.One())
	residue.Subtract(&residue, term.Square(&c.t).Multiply(&term, edwardsD))
	return [32]byte(residue.Bytes()) == [32]byte{}
}
