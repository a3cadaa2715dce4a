package group

import (
	"slices"

	"gitlab.com/yawning/secp256k1-voi"
)

// secpGroup is secp256k1. Its wire and public encodings are both compressed SEC 1.
type secpGroup struct{}

type secpScalar struct {
	redacted
	value secp256k1.Scalar
}

type secpPoint struct{ value secp256k1.Point }

// secpIdentityEncoding pads the one-byte SEC 1 encoding to the size of other points.
var secpIdentityEncoding [secp256k1.CompressedPointSize]byte

// secpWordModulus is 2^256 modulo the group order.
var secpWordModulus = func() *secp256k1.Scalar {
	s := secp256k1.NewScalarFromUint64(1 << 32)
	return s.Square(s).Square(s).Square(s)
}()

func (secpGroup) GetID() ID         { return Secp256k1 }
func (secpGroup) GetPointSize() int { return secp256k1.CompressedPointSize }
func (secpGroup) NewScalar() Scalar { return new(secpScalar) }

func (secpGroup) NewPoint() Point {
	point := new(secpPoint)
	point.value.Identity()
	return point
}

func (secpGroup) DecodeScalar(encoded []byte) (Scalar, error) {
	if err := checkLength(ErrInvalidScalar, encoded, ScalarSize); err != nil {
		return nil, err
	}
	s := new(secpScalar)
	if _, err := s.value.SetCanonicalBytes((*[ScalarSize]byte)(encoded)); err != nil {
		return nil, errScalarRange
	}
	return s, nil
}

func (secpGroup) DecodePoint(encoded []byte) (Point, error) {
	if err := checkLength(ErrInvalidPoint, encoded, secp256k1.CompressedPointSize); err != nil {
		return nil, err
	}
	if [secp256k1.CompressedPointSize]byte(encoded) == secpIdentityEncoding {
		return nil, ErrIdentity
	}
	var point affinePoint
	if !point.decodeCompressed(encoded) {
		return nil, errPointEncoding
	}
	return new(point.convertToJacobian()).convertToPoint(), nil
}

func (g secpGroup) DecodePublicPoint(encoded []byte) (Point, error) { return g.DecodePoint(encoded) }

func (secpGroup) ReduceScalar(wide *[64]byte) Scalar {
	high, _ := secp256k1.NewScalarFromBytes((*[ScalarSize]byte)(wide[:ScalarSize]))
	low, _ := secp256k1.NewScalarFromBytes((*[ScalarSize]byte)(wide[ScalarSize:]))
	s := new(secpScalar)
	s.value.Multiply(high, secpWordModulus).Add(&s.value, low)
	return s
}

func getSecpTerms(scalars []Scalar, points []Point) ([]*secp256k1.Scalar, []*secp256k1.Point) {
	scalarPointers := make([]*secp256k1.Scalar, len(scalars))
	for i, s := range scalars {
		scalarPointers[i] = getSecpScalar(s)
	}
	pointPointers := make([]*secp256k1.Point, len(points))
	for i, p := range points {
		pointPointers[i] = getSecpPoint(p)
	}
	return scalarPointers, pointPointers
}

func (secpGroup) MultiplyMany(scalars []Scalar, points []Point) Point {
	if len(points) < minAffinePointCount {
		return sumFewSecpProducts(scalars, points)
	}
	return sumSecpProducts(convertScalars(scalars), points)
}

func (secpGroup) SumSecretProducts(scalars []Scalar, points []Point) Point {
	sum := new(secpPoint)
	sum.value.MultiScalarMult(getSecpTerms(scalars, points))
	return sum
}

// secpTable precomputes nothing: the library exports no table type.
type secpTable struct{ point secpPoint }

func (secpGroup) NewTable(p Point) Table {
	table := new(secpTable)
	table.point.Set(p)
	return table
}

func (t *secpTable) Multiply(s Scalar) Point { return new(secpPoint).Multiply(s, &t.point) }

func getSecpScalar(s Scalar) *secp256k1.Scalar { return &s.(*secpScalar).value }
func getSecpPoint(p Point) *secp256k1.Point    { return &p.(*secpPoint).value }

func (s *secpScalar) Set(a Scalar) Scalar {
	s.value.Set(getSecpScalar(a))
	return s
}

func (s *secpScalar) SetUint64(value uint64) Scalar {
	s.value.Set(secp256k1.NewScalarFromUint64(value))
	return s
}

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

func (v *secpPoint) Set(p Point) Point {
	v.value.Set(getSecpPoint(p))
	return v
}

func (v *secpPoint) Add(p, q Point) Point {
	v.value.Add(getSecpPoint(p), getSecpPoint(q))
	return v
}

func (v *secpPoint) Subtract(p, q Point) Point {
	v.value.Subtract(getSecpPoint(p), getSecpPoint(q))
	return v
}

func (v *secpPoint) Negate(p Point) Point {
	v.value.Negate(getSecpPoint(p))
	return v
}

func (v *secpPoint) MultiplyByPowerOfTwo(exponent int, p Point) Point {
	v.Set(p)
	for range exponent {
		v.value.Double(&v.value)
	}
	return v
}

func (v *secpPoint) Multiply(s Scalar, p Point) Point {
	v.value.ScalarMult(getSecpScalar(s), getSecpPoint(p))
	return v
}

func (v *secpPoint) MultiplyBase(s Scalar) Point {
	var terms [baseWindowCount]normalizedPoint
	getSecpBaseTable().selectTerms(terms[:], s)
	v.setSum(terms[:])
	clear(terms[:])
	return v
}

func (v *secpPoint) Equal(q Point) bool { return v.value.Equal(getSecpPoint(q)) == 1 }
func (v *secpPoint) IsIdentity() bool   { return v.value.IsIdentity() == 1 }

func (v *secpPoint) Append(dst []byte) []byte {
	if v.IsIdentity() {
		return append(dst, secpIdentityEncoding[:]...)
	}
	if c := getSecpCoordinates(&v.value); areLimbsEqual(&c.z, &secpOne) { // A decoded point needs no inversion.
		y := appendElement(make([]byte, 0, HintSize), &c.y)
		return appendElement(append(dst, compressedPrefix|y[HintSize-1]&1), &c.x)
	}
	return append(dst, v.value.CompressedBytes()...)
}

func (v *secpPoint) AppendPublic(dst []byte) []byte { return v.Append(dst) }
