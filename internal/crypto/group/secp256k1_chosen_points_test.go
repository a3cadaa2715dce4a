package group

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// drawRelatedPoints returns what a dealer can choose to reach special cases: small multiples, negations and
// endomorphism images of one point whose x has edge limbs. Some have a z with edge limbs, and some are the identity.
func drawRelatedPoints(random *rand.Rand, count int) []Point {
	g, base := Secp256k1Group, new(secpPoint)
	for err := ErrIdentity; err != nil; {
		_, err = base.value.SetCompressedBytes(appendLimbs([]byte{compressedPrefix}, (*limbBlock)(drawEdgeElement(random))))
	}
	points := make([]Point, count)
	for i := range points {
		points[i] = g.NewPoint().Set(base)
		point := getSecpPoint(points[i])
		switch random.IntN(6) {
		case 0:
			point.Identity()
		case 1:
			point.Double(point)
		case 2:
			multiplyByLambda(point, point)
		}
		point.ConditionalNegate(point, random.Uint64N(2))
		if z := drawEdgeElement(random); !z.isZero() && random.IntN(2) == 0 {
			c := getSecpCoordinates(point)
			for _, coordinate := range []*secpElement{&c.x, &c.y, &c.z} {
				multiplyElements(coordinate, coordinate, (*secpElement)(z))
			}
		}
	}
	return points
}

// requireLibrarySum compares actual with the library's constant-time sum, as a point and as an encoding.
func requireLibrarySum(t *testing.T, name string, actual Point, scalars []Scalar, points []Point) {
	t.Helper()
	expected := Secp256k1Group.SumSecretProducts(scalars, points)
	if !actual.Equal(expected) || !bytes.Equal(actual.Append(nil), expected.Append(nil)) {
		t.Fatalf("%s of %x is %x, expected %x", name, appendEachPoint(nil, points), actual.Append(nil), expected.Append(nil))
	}
}

func TestSumsOfChosenPointsMatchTheLibrary(t *testing.T) {
	g, random := Secp256k1Group, rand.New(rand.NewPCG(5, 6))
	for range 100 {
		points := drawRelatedPoints(random, 1+random.IntN(21))
		index := 1 + random.IntN(1<<random.IntN(6))
		powers, weights, rows := NewScalars(g, len(points)+1), NewScalars(g, len(points)), make([][]Point, len(points))
		powers[0].SetUint64(1)
		for i := range points {
			powers[i+1].Multiply(powers[i], g.NewScalar().SetUint64(uint64(index)))
			wide := appendLimbs(make([]byte, ScalarSize), (*limbBlock)(drawEdgeElement(random)))
			weights[i], rows[i] = g.ReduceScalar((*[64]byte)(wide)), points[i:i+1]
			if random.IntN(2) == 0 {
				weights[i] = weights[0]
			}
		}
		requireLibrarySum(t, "SumPowers", SumPowers(g, points, index), powers[1:], points)
		requireLibrarySum(t, "TabulatePoints", TabulatePoints(g, points, index)[index-1], powers[:len(points)], points)
		requireLibrarySum(t, "MultiplyMany", g.MultiplyMany(weights, points), weights, points)
		requireLibrarySum(t, "CombineRowsByScalars", CombineRowsByScalars(g, weights, rows)[0], weights, points)
	}
}
