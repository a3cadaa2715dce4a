package group

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

var edwardsPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func convertFromCoordinate(a fp.Elt) *big.Int {
	slices.Reverse(a[:])
	return new(big.Int).SetBytes(a[:])
}

// convertToCoordinate takes a value below 2^256.
func convertToCoordinate(value *big.Int) (a fp.Elt) {
	slices.Reverse(value.FillBytes(a[:]))
	return a
}

// drawEdgeCoordinate prefers limbs that start, propagate or just avoid a carry. The result may exceed the prime.
func drawEdgeCoordinate(random *rand.Rand) fp.Elt {
	edges := []uint64{0, 0, math.MaxUint64, math.MaxUint64, math.MaxUint64, 1, 18, 19, 37, 38, 1 << 63, 1<<63 - 1,
		1<<64 - 19, 1<<64 - 20, 1<<64 - 38, 1<<64 - 39, random.Uint64()}
	value := new(big.Int)
	for range 4 {
		value.Lsh(value, 64).Or(value, new(big.Int).SetUint64(edges[random.IntN(len(edges))]))
	}
	return convertToCoordinate(value)
}

// The formulas pass the library's results on unreduced, which its documentation does not mention.
func TestEdwardsFieldAcceptsUnreducedOperands(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	for range 20000 {
		a, b := drawEdgeCoordinate(random), drawEdgeCoordinate(random)
		x, y := convertFromCoordinate(a), convertFromCoordinate(b)
		results := []fp.Elt{a, a, a, b, a, a, a, a}
		fp.Add(&results[0], &results[0], &b)
		fp.Sub(&results[1], &results[1], &b)
		fp.AddSub(&results[2], &results[3])
		fp.Mul(&results[4], &results[4], &b)
		fp.Sqr(&results[5], &results[5])
		fp.Neg(&results[6], &results[6])
		sum, difference := new(big.Int).Add(x, y), new(big.Int).Sub(x, y)
		for index, expected := range []*big.Int{sum, difference, sum, difference, new(big.Int).Mul(x, y),
			new(big.Int).Mul(x, x), new(big.Int).Neg(x), x} {
			isZero := isZeroCoordinate(&results[index])
			if expected.Mod(expected, edwardsPrime); results[index] != convertToCoordinate(expected) ||
				isZero != (expected.Sign() == 0) {
				t.Fatalf("result %d for %v and %v is %v, expected %x", index, a, b, results[index], expected)
			}
		}
	}
}

// listEdwardsTestPoints returns all points of small order, and their sums with a point and its negation, each with a z
// of 1 and with another z.
func listEdwardsTestPoints(random *rand.Rand) (points []Point) {
	g := Ed25519Group
	base := g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(random.Uint64()))
	for _, torsion := range curve.EIGHT_TORSION {
		small := new(edwardsPoint).setLibraryPoint(torsion)
		for _, point := range []Point{small, g.NewPoint().Add(small, base), g.NewPoint().Subtract(small, base)} {
			decoded, factor := new(edwardsPoint), drawEdgeCoordinate(random)
			for isZeroCoordinate(new(factor)) {
				factor = drawEdgeCoordinate(random)
			}
			decoded.decodeCompressed(point.Append(nil))
			scaled := *decoded
			for _, coordinate := range []*fp.Elt{&scaled.x, &scaled.y, &scaled.z, &scaled.t} {
				fp.Mul(coordinate, coordinate, &factor)
			}
			points = append(points, decoded, &scaled)
		}
	}
	return points
}

// convertToReference also checks the curve's equation and t.
func convertToReference(t *testing.T, p Point) *edwards25519.Point {
	t.Helper()
	point := getEdwardsPoint(p)
	var elements [4]field.Element
	for index, coordinate := range []fp.Elt{point.x, point.y, point.z, point.t} {
		fp.Modp(&coordinate)
		_, _ = elements[index].SetBytes(coordinate[:])
	}
	reference, err := new(edwards25519.Point).SetExtendedCoordinates(&elements[0], &elements[1], &elements[2],
		&elements[3])
	if err != nil {
		t.Fatalf("%v is no curve point", *point)
	}
	return reference
}

func TestEdwardsFormulasMatchTheLibrary(t *testing.T) {
	g, points := Ed25519Group, listEdwardsTestPoints(rand.New(rand.NewPCG(13, 14)))
	isSmall := func(p *edwards25519.Point) bool {
		return new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
	}
	for i, p := range points {
		first := convertToReference(t, p)
		if !bytes.Equal(p.Append(nil), first.Bytes()) || p.IsIdentity() != isSmall(first) {
			t.Errorf("point %d has the encoding %x, and IsIdentity is %t, unlike the library's", i, p.Append(nil),
				p.IsIdentity())
		}
		doubled := new(edwards25519.Point).Set(first)
		for j, q := range points {
			second, left, right, scaled := convertToReference(t, q), g.NewPoint().Set(p), g.NewPoint().Set(q), g.NewPoint()
			expected := []*edwards25519.Point{new(edwards25519.Point).Add(first, second),
				new(edwards25519.Point).Subtract(first, second), doubled, new(edwards25519.Point).Negate(second), second}
			for index, actual := range []Point{left.Add(left, q), right.Subtract(p, right),
				scaled.Set(p).MultiplyByPowerOfTwo(j, scaled), g.NewPoint().Negate(q),
				new(edwardsPoint).setLibraryPoint(getEdwardsPoint(q).storeLibraryPoint(new(curve.EdwardsPoint)))} {
				if convertToReference(t, actual).Equal(expected[index]) != 1 {
					t.Errorf("result %d for the points %d and %d differs from the library's", index, i, j)
				}
			}
			if p.Equal(q) != isSmall(expected[1]) {
				t.Errorf("Equal is %t for the points %d and %d, unlike the library's", p.Equal(q), i, j)
			}
			doubled.Add(doubled, doubled)
		}
	}
}

// Half of all y have a point. The values near 0 and p include the points of order 1, 2 and 4, and test the range check.
func TestEdwardsDecodingMatchesTheLibrary(t *testing.T) {
	random, validCount := rand.New(rand.NewPCG(15, 16)), 0
	for index := range 2000 {
		encoded := drawEdgeCoordinate(random)
		if index < 200 {
			encoded = convertToCoordinate(big.NewInt(int64(index / 2)))
		} else if index < 400 {
			encoded = convertToCoordinate(new(big.Int).Add(edwardsPrime, big.NewInt(int64(index/2-181))))
		}
		encoded[31] = encoded[31]&0x7f | byte(index)<<7
		expected, err := new(edwards25519.Point).SetBytes(encoded[:])
		isValid, actual := err == nil && bytes.Equal(expected.Bytes(), encoded[:]), new(edwardsPoint)
		if actual.decodeCompressed(encoded[:]) != isValid || isValid && convertToReference(t, actual).Equal(expected) != 1 {
			t.Fatalf("%v decodes differently: the library's validity is %t", encoded, isValid)
		}
		requireUnchangedDecoding(t, Ed25519Group, encoded[:], computeEdwardsHints(encoded[:]))
		if isValid {
			validCount++
		}
	}
	if validCount < 700 {
		t.Fatalf("%d encodings are valid, expected about 1,000", validCount)
	}
}

// The sums are compared as curve points, with their torsion components.
func TestEdwardsSumsMatchTheLibrary(t *testing.T) {
	g, random := Ed25519Group, rand.New(rand.NewPCG(17, 18))
	candidates := listEdwardsTestPoints(random)
	for _, count := range append(slices.Repeat([]int{0, 1, 2, 3, 9}, 30), minBucketPointCount-1, minBucketPointCount) {
		scalars, points, prepared := make([]Scalar, count), make([]Point, count), make([]*PreparedPoint, count)
		referenceScalars, referencePoints := make([]*edwards25519.Scalar, count), make([]*edwards25519.Point, count)
		for i := range count {
			var wide [64]byte
			copy(wide[:], new(drawEdgeCoordinate(random))[:])
			scalars[i], points[i] = g.ReduceScalar(&wide), candidates[random.IntN(len(candidates))]
			if random.IntN(3) == 0 {
				scalars[i] = DrawWeights(g, 1)[0]
			}
			prepared[i] = NewPreparedPoint(points[i])
			referenceScalars[i], referencePoints[i] = convertToEdwardsScalar(scalars[i]), convertToReference(t, points[i])
		}
		expected := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(referenceScalars, referencePoints)
		split := random.IntN(count + 1)
		for index, actual := range []Point{g.MultiplyMany(scalars, points),
			SumPreparedProducts(scalars[:split], points[:split], scalars[split:], prepared[split:])} {
			if convertToReference(t, actual).Equal(expected) != 1 {
				t.Fatalf("sum %d of %d products differs from the library's", index, count)
			}
		}
	}
}

// The element 0 is the only one for which the rational map divides by zero. The VRF's tests cover the others.
func TestMultiplesOfThePrimeMapToTheIdentity(t *testing.T) {
	for _, factor := range []int64{0, 1, 2, math.MaxInt64} {
		var uniform [UniformFieldSize]byte
		new(big.Int).Mul(edwardsPrime, big.NewInt(factor)).FillBytes(uniform[:])
		if point := convertToReference(t, MapToEdwardsPoint(&uniform)); point.Equal(edwards25519.NewIdentityPoint()) != 1 {
			t.Errorf("%d times the prime maps to %x, expected the identity", factor, point.Bytes())
		}
	}
}
