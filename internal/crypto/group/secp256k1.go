package group

import (
	"slices"
	_ "unsafe" // For go:linkname.

	"gitlab.com/yawning/secp256k1-voi"
)

// secpGroup is secp256k1. Its wire and public encodings are both compressed SEC 1.
type secpGroup struct{}

type secpScalar struct {
	redacted
	value secp256k1.Scalar
}

// secpPointSize is that of a compressed SEC 1 encoding.
const secpPointSize = 1 + HintSize

// secpIdentityEncoding pads the one-byte SEC 1 encoding to the size of other points.
var secpIdentityEncoding [secpPointSize]byte

// secpWordModulus is 2^256 modulo the group order.
var secpWordModulus = func() *secp256k1.Scalar {
	s := secp256k1.NewScalarFromUint64(1 << 32)
	return s.Square(s).Square(s).Square(s)
}()

func (secpGroup) GetID() ID         { return Secp256k1 }
func (secpGroup) GetPointSize() int { return secpPointSize }
func (secpGroup) NewScalar() Scalar { return new(secpScalar) }
func (secpGroup) NewPoint() Point   { return new(secpIdentity) }

func (secpGroup) DecodeScalar(encoded []byte) (Scalar, error) {
	return decodeScalar(new(secpScalar), encoded)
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

func (secpGroup) ReduceScalar(wide *[64]byte) Scalar { return SetReduced(new(secpScalar), wide) }

func (secpGroup) MultiplyMany(scalars []Scalar, points []Point) Point {
	if len(points) < minAffinePointCount {
		return sumFewSecpProducts(scalars, points)
	}
	return sumSecpProducts(convertScalars(scalars), points)
}

func (secpGroup) SumSecretProducts(scalars []Scalar, points []Point) Point {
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

func getSecpScalar(s Scalar) *secp256k1.Scalar { return &s.(*secpScalar).value }

// splitScalar returns k1 and k2 with s = k1 + k2 * lambda, in constant time. Each of them, or its negation, is below
// 2^128. Linking fails if an upgrade of the library removes the method.
//
//go:linkname splitScalar gitlab.com/yawning/secp256k1-voi.(*Scalar).splitGLV
func splitScalar(s *secp256k1.Scalar) (k1, k2 *secp256k1.Scalar)

// splitMagnitudes returns the magnitudes of the results of splitScalar, and 1 for each that is negative.
func splitMagnitudes(s Scalar) (magnitudes [2][ScalarSize]byte, isNegative [2]int) {
	k1, k2 := splitScalar(getSecpScalar(s))
	for i, half := range [...]*secp256k1.Scalar{k1, k2} {
		isHigh := half.IsGreaterThanHalfN()
		magnitudes[i], isNegative[i] = [ScalarSize]byte(half.ConditionalNegate(half, isHigh).Bytes()), int(isHigh)
		half.Zero()
	}
	return magnitudes, isNegative
}

func (s *secpScalar) Set(a Scalar) Scalar {
	s.value.Set(getSecpScalar(a))
	return s
}

func (s *secpScalar) SetUint64(value uint64) Scalar { return SetUint128(s, 0, value) }

func (s *secpScalar) Add(a, b Scalar) Scalar {
	s.value.Add(getSecpScalar(a), getSecpScalar(b))
	return s
}

func (s *secpScalar) Subtract(a, b Scalar) Scalar {
	s.value.Subtract(getSecpScalar(a), getSecpScalar(b))
	return s
}

func (s *secpScalar) Multiply(a, b Scalar) Scalar {
	s.value.Multiply(getSecpScalar(a), getSecpScalar(b))
	return s
}

func (s *secpScalar) Negate(a Scalar) Scalar {
	s.value.Negate(getSecpScalar(a))
	return s
}

func (s *secpScalar) Invert(a Scalar) Scalar {
	s.value.Invert(getSecpScalar(a))
	return s
}

func (s *secpScalar) Equal(b Scalar) bool      { return s.value.Equal(getSecpScalar(b)) == 1 }
func (s *secpScalar) IsZero() bool             { return s.value.IsZero() == 1 }
func (s *secpScalar) Append(dst []byte) []byte { return append(dst, s.value.Bytes()...) }

func (s *secpScalar) AppendLittleEndian(dst []byte) []byte {
	dst = s.Append(dst)
	slices.Reverse(dst[len(dst)-ScalarSize:])
	return dst
}
