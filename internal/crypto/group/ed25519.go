package group

import (
	"slices"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	voiscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// edwardsGroup is the prime-order subgroup of edwards25519.
//
// A curve point X, in memory and on the wire, denotes the element 8X. Every
// curve point therefore denotes a subgroup element and DecodePoint needs no
// subgroup check (journal/point-encoding.md).
type edwardsGroup struct{}

type edwardsScalar struct {
	redacted
	value edwards25519.Scalar
}

type edwardsPoint struct{ value curve.EdwardsPoint }

var edwardsIdentity = edwardsPoint{*curve.NewEdwardsPoint()}

var inverseCofactor = func() *edwardsScalar {
	inverse := new(edwardsScalar)
	inverse.Invert(inverse.SetUint64(8))
	return inverse
}()

// smallOrderEncodings holds the eight wire encodings of the identity.
var smallOrderEncodings = func() (encodings []curve.CompressedEdwardsY) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	return encodings
}()

func (edwardsGroup) GetID() ID         { return Ed25519 }
func (edwardsGroup) GetPointSize() int { return curve.CompressedPointSize }
func (edwardsGroup) NewScalar() Scalar { return new(edwardsScalar) }
func (edwardsGroup) NewPoint() Point   { return new(edwardsIdentity) }

func (edwardsGroup) DecodeScalar(encoded []byte) (Scalar, error) {
	return decodeScalar(new(edwardsScalar), encoded)
}

func (edwardsGroup) DecodePoint(encoded []byte) (Point, error) {
	if err := checkLength(ErrInvalidPoint, encoded, curve.CompressedPointSize); err != nil {
		return nil, err
	}
	compressed := (*curve.CompressedEdwardsY)(encoded)
	if !compressed.IsCanonicalVartime() {
		return nil, errPointEncoding
	}
	point := new(edwardsPoint)
	if _, err := point.value.SetCompressedY(compressed); err != nil {
		return nil, errPointEncoding
	}
	if slices.Contains(smallOrderEncodings, *compressed) {
		return nil, ErrIdentity
	}
	return point, nil
}

func (g edwardsGroup) DecodePublicPoint(encoded []byte) (Point, error) {
	public, err := g.DecodePoint(encoded)
	if err != nil {
		return nil, err
	}
	// 8 * (P/8) lies in the subgroup, so it equals P only if P does.
	point := g.MultiplyMany([]Scalar{inverseCofactor}, []Point{public})
	var cleared curve.EdwardsPoint
	if cleared.MulByCofactor(getEdwardsPoint(point)).Equal(getEdwardsPoint(public)) != 1 {
		return nil, errPointSubgroup
	}
	return point, nil
}

func (edwardsGroup) ReduceScalar(wide *[64]byte) Scalar { return SetReduced(new(edwardsScalar), wide) }

func (edwardsGroup) MultiplyMany(scalars []Scalar, points []Point) Point {
	converted := make([]voiscalar.Scalar, len(scalars))
	scalarPointers := make([]*voiscalar.Scalar, len(scalars))
	for i, s := range scalars {
		scalarPointers[i] = convertEdwardsScalar(&converted[i], getEdwardsScalar(s))
	}
	pointPointers := make([]*curve.EdwardsPoint, len(points))
	for i, p := range points {
		pointPointers[i] = getEdwardsPoint(p)
	}
	sum := new(edwardsPoint)
	sum.value.MultiscalarMulVartime(scalarPointers, pointPointers)
	return sum
}

// SumSecretProducts removes torsion components for the reason given at edwardsPoint.Multiply.
func (edwardsGroup) SumSecretProducts(scalars []Scalar, points []Point) Point {
	quotients, cleared := make([]*voiscalar.Scalar, len(scalars)), make([]*curve.EdwardsPoint, len(points))
	for i, s := range scalars {
		quotients[i], cleared[i] = divideByCofactor(new(voiscalar.Scalar), s),
			new(curve.EdwardsPoint).MulByCofactor(getEdwardsPoint(points[i]))
	}
	sum := new(edwardsPoint)
	sum.value.MultiscalarMul(quotients, cleared)
	return sum
}

// edwardsTable holds multiples of 8X for the reason given at edwardsPoint.Multiply.
type edwardsTable struct{ multiples *curve.EdwardsBasepointTable }

func (edwardsGroup) NewTable(p Point) Table {
	var cleared curve.EdwardsPoint
	return edwardsTable{curve.NewEdwardsBasepointTable(cleared.MulByCofactor(getEdwardsPoint(p)))}
}

func (t edwardsTable) Multiply(s Scalar) Point {
	var quotient voiscalar.Scalar
	product := new(edwardsPoint)
	product.value.MulBasepoint(t.multiples, divideByCofactor(&quotient, s))
	return product
}

func getEdwardsScalar(s Scalar) *edwards25519.Scalar { return &s.(*edwardsScalar).value }
func getEdwardsPoint(p Point) *curve.EdwardsPoint    { return &p.(*edwardsPoint).value }

// convertEdwardsScalar copies a scalar of the library with the faster scalar
// arithmetic into the type of the library with the faster point arithmetic.
func convertEdwardsScalar(dst *voiscalar.Scalar, s *edwards25519.Scalar) *voiscalar.Scalar {
	_, _ = dst.SetBits(s.Bytes()) // fails only for a length other than 32
	return dst
}

func (s *edwardsScalar) Set(a Scalar) Scalar {
	s.value.Set(getEdwardsScalar(a))
	return s
}

func (s *edwardsScalar) SetUint64(value uint64) Scalar { return SetUint128(s, 0, value) }

func (s *edwardsScalar) Add(a, b Scalar) Scalar {
	s.value.Add(getEdwardsScalar(a), getEdwardsScalar(b))
	return s
}

func (s *edwardsScalar) Subtract(a, b Scalar) Scalar {
	s.value.Subtract(getEdwardsScalar(a), getEdwardsScalar(b))
	return s
}

func (s *edwardsScalar) Multiply(a, b Scalar) Scalar {
	s.value.Multiply(getEdwardsScalar(a), getEdwardsScalar(b))
	return s
}

func (s *edwardsScalar) Negate(a Scalar) Scalar {
	s.value.Negate(getEdwardsScalar(a))
	return s
}

func (s *edwardsScalar) Invert(a Scalar) Scalar {
	s.value.Invert(getEdwardsScalar(a))
	return s
}

func (s *edwardsScalar) Equal(b Scalar) bool      { return s.value.Equal(getEdwardsScalar(b)) == 1 }
func (s *edwardsScalar) IsZero() bool             { return s.value.Equal(edwards25519.NewScalar()) == 1 }
func (s *edwardsScalar) Append(dst []byte) []byte { return append(dst, s.value.Bytes()...) }

func (s *edwardsScalar) AppendLittleEndian(dst []byte) []byte { return s.Append(dst) }

func (v *edwardsPoint) Set(p Point) Point {
	v.value.Set(getEdwardsPoint(p))
	return v
}

func (v *edwardsPoint) Add(p, q Point) Point {
	v.value.Add(getEdwardsPoint(p), getEdwardsPoint(q))
	return v
}

func (v *edwardsPoint) Subtract(p, q Point) Point {
	v.value.Sub(getEdwardsPoint(p), getEdwardsPoint(q))
	return v
}

func (v *edwardsPoint) Negate(p Point) Point {
	v.value.Neg(getEdwardsPoint(p))
	return v
}

func (v *edwardsPoint) MultiplyByPowerOfTwo(exponent int, p Point) Point {
	v.Set(p)
	for range exponent / 3 { // The library exports no single doubling.
		v.value.MulByCofactor(&v.value)
	}
	for range exponent % 3 {
		v.value.Add(&v.value, &v.value)
	}
	return v
}

// Multiply removes the torsion component of p by computing (s/8) * (8p).
// Otherwise the wire encoding of the product would reveal s modulo 8 to
// whoever chose p.
func (v *edwardsPoint) Multiply(s Scalar, p Point) Point {
	var cleared curve.EdwardsPoint
	var quotient voiscalar.Scalar
	v.value.Mul(cleared.MulByCofactor(getEdwardsPoint(p)), divideByCofactor(&quotient, s))
	return v
}

func (v *edwardsPoint) MultiplyBase(s Scalar) Point {
	var quotient voiscalar.Scalar
	v.value.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, divideByCofactor(&quotient, s))
	return v
}

func divideByCofactor(dst *voiscalar.Scalar, s Scalar) *voiscalar.Scalar {
	var quotient edwards25519.Scalar
	return convertEdwardsScalar(dst, quotient.Multiply(getEdwardsScalar(s), &inverseCofactor.value))
}

func (v *edwardsPoint) Equal(q Point) bool {
	var difference curve.EdwardsPoint
	return difference.Sub(&v.value, getEdwardsPoint(q)).IsSmallOrder()
}

func (v *edwardsPoint) IsIdentity() bool { return v.value.IsSmallOrder() }

func (v *edwardsPoint) Append(dst []byte) []byte {
	var compressed curve.CompressedEdwardsY
	return append(dst, compressed.SetEdwardsPoint(&v.value)[:]...)
}

func (v *edwardsPoint) AppendPublic(dst []byte) []byte {
	var cleared edwardsPoint
	cleared.value.MulByCofactor(&v.value)
	return cleared.Append(dst)
}
