package group

import (
	"math/rand/v2"
	"testing"
)

// drawRelatedPoints returns what a dealer can choose to reach special cases: small multiples, negations and
// endomorphism images of one point whose x has edge limbs. Some have a z with edge limbs, and some are the identity.
func drawRelatedPoints(random *rand.Rand, count int) []Point {
	var base affinePoint
	for !base.decodeCompressed(drawEdgeElement(random).appendElement([]byte{compressedPrefix})) {
	}
	points := make([]Point, count)
	for i := range points {
		point := new(base.convertToProjective())
		switch random.IntN(6) {
		case 0:
			*point = secpIdentity
		case 1:
			point.doublePoint(point)
		case 2:
			point.x.multiplyElements(&point.x, &secpBeta)
		}
		point.y.negateIf(random.IntN(2))
		if z := drawEdgeElement(random); !z.isZero() && random.IntN(2) == 0 {
			for _, coordinate := range []*fieldElement{&point.x, &point.y, &point.z} {
				coordinate.multiplyElements(coordinate, z)
			}
		}
		points[i] = point
	}
	return points
}

func requireLibrarySum(t *testing.T, name string, actual Point, scalars []Scalar, points []Point) {
	t.Helper()
	if expected := sumLibraryProducts(scalars, points); !isLibraryPoint(actual, expected) {
		t.Fatalf("%s of %x is %x, expected %x", name, appendEachPoint(nil, points), actual.Append(nil),
			expected.CompressedBytes())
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
			wide := drawEdgeElement(random).appendElement(make([]byte, ScalarSize))
			weights[i], rows[i] = g.ReduceScalar((*[64]byte)(wide)), points[i:i+1]
			if random.IntN(2) == 0 {
				weights[i] = weights[0]
			}
		}
		requireLibrarySum(t, "SumPowers", SumPowers(g, points, index), powers[1:], points)
		requireLibrarySum(t, "TabulatePoints", TabulatePoints(g, points, index)[index-1], powers[:len(points)], points)
		requireLibrarySum(t, "SumSecretProducts", g.SumSecretProducts(weights, points), weights, points)
		requireLibrarySum(t, "MultiplyMany", g.MultiplyMany(weights, points), weights, points)
		requireLibrarySum(t, "CombineRowsByScalars", CombineRowsByScalars(g, weights, rows)[0], weights, points)
	}
}
