package group

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	voiscalar "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// edwardsGroup is the prime-order subgroup of edwards25519.
//
// A curve point X, in memory and on the wire, denotes the element 8X. Every
// curve point therefore denotes a subgroup element and DecodePoint needs no
// subgroup check (journal/point-encoding.md).
type edwardsGroup struct{}

// cofactorBits is the logarithm of the cofactor.
const cofactorBits = 3

var inverseCofactor = edwardsGroup{}.NewScalar().Invert(edwardsGroup{}.NewScalar().SetUint64(1 << cofactorBits))

// smallOrderEncodings holds the eight wire encodings of the identity.
var smallOrderEncodings = func() (encodings []curve.CompressedEdwardsY) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	return encodings
}()

// isSmallOrderEncoding takes as many bytes as a point has.
func isSmallOrderEncoding(encoded []byte) bool {
	for index := range smallOrderEncodings {
		if small := &smallOrderEncodings[index]; small[0] == encoded[0] && *small == curve.CompressedEdwardsY(encoded) {
			return true
		}
	}
	return false
}

func (edwardsGroup) GetID() ID         { return Ed25519 }
func (edwardsGroup) GetPointSize() int { return edwardsPointSize }
func (edwardsGroup) NewScalar() Scalar { return &scalar{id: Ed25519} }
func (edwardsGroup) NewPoint() Point   { return new(edwardsIdentity) }

func (edwardsGroup) DecodeScalar(encoded []byte) (Scalar, error) {
	return decodeScalar(&scalar{id: Ed25519}, encoded)
}

func (edwardsGroup) DecodePoint(encoded []byte) (Point, error) {
	if err := checkLength(ErrInvalidPoint, encoded, edwardsPointSize); err != nil {
		return nil, err
	}
	point := new(edwardsPoint)
	if !point.decodeCompressed(encoded) {
		return nil, errPointEncoding
	}
	if isSmallOrderEncoding(encoded) {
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
	if string(point.AppendPublic(nil)) != string(encoded) {
		return nil, errPointSubgroup
	}
	return point, nil
}

func (edwardsGroup) ReduceScalar(wide *[64]byte) Scalar {
	return SetReduced(&scalar{id: Ed25519}, wide)
}

// The library is faster below minOwnSumPointCount, where its vectorized doublings dominate, and from
// minBucketPointCount on, by the method of Pippenger. Between them it would tabulate every point, in new memory.
const minOwnSumPointCount, minBucketPointCount = 8, 400

func (edwardsGroup) MultiplyMany(scalars []Scalar, points []Point) Point {
	requireEqualLengths(scalars, points)
	if len(points) >= minOwnSumPointCount && len(points) < minBucketPointCount {
		return SumPreparedProducts(scalars, points, nil, nil)
	}
	convertedScalars, scalarPointers := make([]voiscalar.Scalar, len(scalars)), make([]*voiscalar.Scalar, len(scalars))
	convertedPoints, pointPointers := make([]curve.EdwardsPoint, len(points)), make([]*curve.EdwardsPoint, len(points))
	for i, p := range points {
		scalarPointers[i] = convertEdwardsScalar(&convertedScalars[i], getInteger(Ed25519, scalars[i]))
		pointPointers[i] = getEdwardsPoint(p).storeLibraryPoint(&convertedPoints[i])
	}
	return new(edwardsPoint).setLibraryPoint(new(curve.EdwardsPoint).MultiscalarMulVartime(scalarPointers, pointPointers))
}

// clearCofactor stores 8 times the curve point p in dst, and returns dst.
func clearCofactor(dst *curve.EdwardsPoint, p Point) *curve.EdwardsPoint {
	return dst.MulByCofactor(getEdwardsPoint(p).storeLibraryPoint(dst))
}

// SumSecretProducts removes torsion components for the reason given at edwardsPoint.Multiply.
func (edwardsGroup) SumSecretProducts(scalars []Scalar, points []Point) Point {
	requireEqualLengths(scalars, points)
	quotients, cleared := make([]*voiscalar.Scalar, len(scalars)), make([]*curve.EdwardsPoint, len(points))
	for i, s := range scalars {
		quotients[i] = divideByCofactor(new(voiscalar.Scalar), s)
		cleared[i] = clearCofactor(new(curve.EdwardsPoint), points[i])
	}
	return new(edwardsPoint).setLibraryPoint(new(curve.EdwardsPoint).MultiscalarMul(quotients, cleared))
}

// edwardsTable holds multiples of 8X for the reason given at edwardsPoint.Multiply.
type edwardsTable struct{ multiples *curve.EdwardsBasepointTable }

func (edwardsGroup) NewTable(p Point) Table {
	return edwardsTable{curve.NewEdwardsBasepointTable(clearCofactor(new(curve.EdwardsPoint), p))}
}

func (t edwardsTable) Multiply(s Scalar) Point { return t.storeProduct(new(edwardsPoint), s) }

func (t edwardsTable) storeProduct(dst *edwardsPoint, s Scalar) *edwardsPoint {
	var quotient voiscalar.Scalar
	return dst.setLibraryPoint(new(curve.EdwardsPoint).MulBasepoint(t.multiples, divideByCofactor(&quotient, s)))
}

// convertEdwardsScalar copies value into the type of the library that multiplies points.
func convertEdwardsScalar(dst *voiscalar.Scalar, value *uint256) *voiscalar.Scalar {
	var encoded [ScalarSize]byte
	_, _ = dst.SetBits(value.appendLittleEndian(encoded[:0])) // fails only for a length other than 32
	return dst
}

// Multiply removes the torsion component of p by computing (s/8) * (8p).
// Otherwise the wire encoding of the product would reveal s modulo 8 to
// whoever chose p.
func (v *edwardsPoint) Multiply(s Scalar, p Point) Point {
	var cleared curve.EdwardsPoint
	var quotient voiscalar.Scalar
	return v.setLibraryPoint(cleared.Mul(clearCofactor(&cleared, p), divideByCofactor(&quotient, s)))
}

func (v *edwardsPoint) MultiplyBase(s Scalar) Point {
	return edwardsTable{curve.ED25519_BASEPOINT_TABLE}.storeProduct(v, s)
}

func divideByCofactor(dst *voiscalar.Scalar, s Scalar) *voiscalar.Scalar {
	var quotient uint256
	scalarFields[Ed25519].multiplyIntegers(&quotient, getInteger(Ed25519, s), getInteger(Ed25519, inverseCofactor))
	return convertEdwardsScalar(dst, &quotient)
}
