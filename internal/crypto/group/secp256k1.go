package group

import (
	_ "unsafe" // For go:linkname.

	"gitlab.com/yawning/secp256k1-voi"
)

// secpGroup is secp256k1. Its wire and public encodings are both compressed SEC 1.
type secpGroup struct{}

// secpPointSize is that of a compressed SEC 1 encoding.
const secpPointSize = 1 + HintSize

// secpIdentityEncoding pads the one-byte SEC 1 encoding to the size of other points.
var secpIdentityEncoding [secpPointSize]byte

func (secpGroup) GetID() ID         { return Secp256k1 }
func (secpGroup) GetPointSize() int { return secpPointSize }
func (secpGroup) NewScalar() Scalar { return &scalar{id: Secp256k1} }
func (secpGroup) NewPoint() Point   { return new(secpIdentity) }

func (secpGroup) DecodeScalar(encoded []byte) (Scalar, error) {
	return decodeScalar(&scalar{id: Secp256k1}, encoded)
}

func (secpGroup) DecodePoint(encoded []byte) (Point, error) {
	if err := checkLength(ErrInvalidPoint, encoded, secpPointSize); err != nil {
		return nil, err
	}
	if [secpPointSize]byte(encoded) == secpIdentityEncoding {
		return nil, ErrIdentity
	}
	var point affinePoint
	if !point.decodeCompressed(encoded) {
		return nil, errPointEncoding
	}
	return new(point.convertToProjective()), nil
}

func (g secpGroup) DecodePublicPoint(encoded []byte) (Point, error) { return g.DecodePoint(encoded) }

func (secpGroup) ReduceScalar(wide *[64]byte) Scalar { return SetReduced(&scalar{id: Secp256k1}, wide) }

func (secpGroup) MultiplyMany(scalars []Scalar, points []Point) Point {
	requireEqualLengths(scalars, points)
	if len(points) < minAffinePointCount {
		return sumFewSecpProducts(scalars, points)
	}
	return sumSecpProducts(scalars, points)
}

func (secpGroup) SumSecretProducts(scalars []Scalar, points []Point) Point {
	requireEqualLengths(scalars, points)
	return new(sumSecretSecpProducts(scalars, points))
}

// secpTable precomputes nothing, because only justifications before protocol version 3 used it.
type secpTable struct{ point secpPoint }

func (secpGroup) NewTable(p Point) Table {
	table := new(secpTable)
	table.point.Set(p)
	return table
}

func (t *secpTable) Multiply(s Scalar) Point { return new(secpPoint).Multiply(s, &t.point) }

// splitScalar returns k1 and k2 with s = k1 + k2 * lambda, in constant time. Each of them, or its negation, is below
// 2^128. Linking fails if an upgrade of the library removes the method.
//
//go:linkname splitScalar gitlab.com/yawning/secp256k1-voi.(*Scalar).splitGLV
func splitScalar(s *secp256k1.Scalar) (k1, k2 *secp256k1.Scalar)

// splitMagnitudes returns the magnitudes of the results of splitScalar, and 1 for each that is negative.
func splitMagnitudes(s Scalar) (magnitudes [2][ScalarSize]byte, isNegative [2]int) {
	converted := convertToSecpScalar(s)
	defer converted.Zero()
	k1, k2 := splitScalar(converted)
	for i, half := range [...]*secp256k1.Scalar{k1, k2} {
		isHigh := half.IsGreaterThanHalfN()
		magnitudes[i], isNegative[i] = [ScalarSize]byte(half.ConditionalNegate(half, isHigh).Bytes()), int(isHigh)
		half.Zero()
	}
	return magnitudes, isNegative
}
