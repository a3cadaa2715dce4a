//go:build (amd64 || arm64) && !force32bit

package group

import (
	"bytes"
	"slices"
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// edwardsCoordinates has the memory layout of curve.EdwardsPoint, which exports no coordinates: on
// these platforms both libraries store a field element as five limbs in radix 2^51. Only this file relies
// on that, and TestEdwardsCoordinateLayout fails if an upgrade changes it (journal/process-overhead.md).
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

func appendCompressedEdwards(dst []byte, x, y *field.Element) []byte {
	dst = append(dst, y.Bytes()...)
	dst[len(dst)-1] |= byte(x.IsNegative() << 7)
	return dst
}

// appendEdwardsPoints shares one inversion among all points (Montgomery's trick), in constant time.
// The hints are the x coordinates.
func appendEdwardsPoints(dst []byte, points []Point) (extended, hints []byte) {
	var product, x, y, z field.Element
	inverses := make([]field.Element, len(points))
	product.One()
	for i, point := range points {
		inverses[i] = product
		product.Multiply(&product, reduceLimbs(&z, &getEdwardsCoordinates(point).z))
	}
	product.Invert(&product) // The addition law is complete, so no z is zero.
	for i, point := range slices.Backward(points) {
		inverses[i].Multiply(&inverses[i], &product)
		product.Multiply(&product, reduceLimbs(&z, &getEdwardsCoordinates(point).z))
	}
	dst, hints = slices.Grow(dst, len(points)*curve.CompressedPointSize), make([]byte, 0, len(points)*HintSize)
	for i, point := range points {
		coordinates := getEdwardsCoordinates(point)
		x.Multiply(reduceLimbs(&x, &coordinates.x), &inverses[i])
		y.Multiply(reduceLimbs(&y, &coordinates.y), &inverses[i])
		dst, hints = appendCompressedEdwards(dst, &x, &y), append(hints, x.Bytes()...)
	}
	return dst, hints
}

// decodeHintedEdwardsPoint returns nil unless hint completes encoded to the point that DecodePoint returns.
func decodeHintedEdwardsPoint(encoded, hint []byte) Point {
	point := new(edwardsPoint)
	c := getEdwardsCoordinates(point)
	_, _ = c.x.SetBytes(hint) // Fails only for a length other than 32.
	_, _ = c.y.SetBytes(encoded)
	_, err := new(edwards25519.Point).SetExtendedCoordinates(&c.x, &c.y, c.z.One(), c.t.Multiply(&c.x, &c.y))
	var canonical curve.CompressedEdwardsY
	if err != nil || !bytes.Equal(appendCompressedEdwards(canonical[:0], &c.x, &c.y), encoded) ||
		slices.Contains(smallOrderEncodings, canonical) {
		return nil
	}
	return point
}
