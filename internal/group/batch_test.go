package group

import (
	"bytes"
	"errors"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// drawBatchSize covers empty, partly filled and full vectors and blocks.
func drawBatchSize(t *rapid.T) int {
	return rapid.SampledFrom([]int{0, 1, 2, 7, 8, 9, 21, 32, 33, 70}).Draw(t, "batchSize")
}

func drawPoints(t *rapid.T, g Group, count int) ([]Point, []Scalar) {
	points, logarithms := make([]Point, count), make([]Scalar, count)
	for i := range points {
		points[i], logarithms[i] = drawPoint(t, g)
	}
	return points, logarithms
}

func TestBatchMultiplicationMatchesIndependentLibraries(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		points, logarithms := drawPoints(t, g, drawBatchSize(t))
		_, scalars := drawPoints(t, g, len(points))
		baseProducts, products := g.MultiplyBaseEach(scalars), g.MultiplyEach(scalars, points)
		for i, s := range scalars {
			requireLogarithm(t, g, "MultiplyBaseEach", baseProducts[i], s)
			requireLogarithm(t, g, "MultiplyEach", products[i], g.NewScalar().Multiply(s, logarithms[i]))
		}
	})
}

func TestTableProductsMatchIndependentLibraries(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		points, logarithms := drawPoints(t, g, rapid.IntRange(1, 11).Draw(t, "pointCount"))
		sums, scalars := drawPoints(t, g, drawBatchSize(t))
		outer, products := g.MultiplyOuter(scalars, points), g.NewTable(points[0]).MultiplyEach(scalars)
		for j, s := range scalars {
			requireLogarithm(t, g, "Table.MultiplyEach", products[j], g.NewScalar().Multiply(s, logarithms[0]))
			requireLogarithm(t, g, "MultiplyOuter", outer[0][j], g.NewScalar().Multiply(s, logarithms[0]))
			for i, logarithm := range logarithms {
				if !outer[i][j].Equal(g.NewPoint().MultiplyBase(g.NewScalar().Multiply(s, logarithm))) {
					t.Fatalf("MultiplyOuter returned a wrong product at [%d][%d]", i, j)
				}
			}
		}
		if points[0].IsIdentity() {
			return
		}
		bitCount := rapid.IntRange(1, 64).Draw(t, "bitCount")
		values := rapid.SliceOfN(rapid.Uint64Max(1<<bitCount-1), len(sums), len(sums)).Draw(t, "values")
		g.NewShortTable(points[0], 64).AddMultiples(sums, values, bitCount)
		for i, value := range values {
			expected := g.NewScalar().SetUint64(value)
			requireLogarithm(t, g, "AddMultiples", sums[i], expected.Multiply(expected, logarithms[0]).Add(expected, scalars[i]))
		}
	})
}

func TestBatchEncodingMatchesSingleEncoding(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		points, _ := drawPoints(t, g, drawBatchSize(t))
		wire, public := []byte("prefix"), []byte("prefix")
		for _, point := range points {
			wire, public = point.Append(wire), point.AppendPublic(public)
		}
		if !bytes.Equal(g.AppendPoints([]byte("prefix"), points), wire) || !bytes.Equal(g.AppendPublicPoints([]byte("prefix"), points), public) {
			t.Fatal("a batch encoding differs from the single encodings")
		}
		points = slices.DeleteFunc(points, Point.IsIdentity)
		wire = g.AppendPoints(nil, points)
		if decoded, err := g.DecodePoints(wire); err != nil || !bytes.Equal(g.AppendPoints(nil, decoded), wire) {
			t.Fatalf("DecodePoints changed the points; error: %v", err)
		}
		if _, err := g.DecodePoints(append(wire, 2)); !errors.Is(err, ErrInvalidPoint) {
			t.Fatalf("DecodePoints returned %v for a trailing byte, expected ErrInvalidPoint", err)
		}
		position := rapid.IntRange(0, len(points)).Draw(t, "position")
		prefix, err := g.DecodePoints(slices.Insert(wire, position*g.GetPointSize(), g.NewPoint().Append(nil)...))
		if !errors.Is(err, ErrIdentity) || len(prefix) != position {
			t.Fatalf("DecodePoints returned %d points and %v, expected ErrIdentity for point %d", len(prefix), err, position)
		}
	})
}

func TestCombineRowsMatchesScalarArithmetic(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		weights := rapid.SliceOfN(rapid.Uint64(), 1, 6).Draw(t, "weights")
		rows, expected := make([][]Point, len(weights)), slices.Repeat([]Scalar{g.NewScalar()}, drawBatchSize(t))
		for i, weight := range weights {
			var logarithms []Scalar
			rows[i], logarithms = drawPoints(t, g, len(expected))
			for column, logarithm := range logarithms {
				expected[column] = logarithm.Multiply(logarithm, g.NewScalar().SetUint64(weight)).Add(logarithm, expected[column])
			}
		}
		sums := g.CombineRows(weights, rows)
		for column, logarithm := range expected {
			requireLogarithm(t, g, "CombineRows", sums[column], logarithm)
		}
	})
}

func TestEvaluateEachMatchesScalarArithmetic(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		count, length := drawBatchSize(t), rapid.IntRange(1, 5).Draw(t, "length")
		indices := rapid.SliceOfN(rapid.IntRange(0, 65535), count, count).Draw(t, "indices")
		polynomials, expected := make([][]Point, count), make([]Scalar, count)
		for i, index := range indices {
			var logarithms []Scalar
			polynomials[i], logarithms = drawPoints(t, g, length)
			expected[i] = g.NewScalar()
			for _, logarithm := range slices.Backward(logarithms) {
				expected[i].Multiply(expected[i], g.NewScalar().SetUint64(uint64(index))).Add(expected[i], logarithm)
			}
		}
		values := g.EvaluateEach(polynomials, indices)
		for i, logarithm := range expected {
			requireLogarithm(t, g, "EvaluateEach", values[i], logarithm)
		}
	})
}

func TestAdditionChainIsCorrectAndBounded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		weights := rapid.SliceOfN(rapid.Uint64(), 1, 64).Draw(t, "weights")
		registers, expected := make([]big.Int, len(weights)+1), new(big.Int)
		for i, weight := range weights {
			registers[i].Lsh(big.NewInt(1), uint(64*i))
			expected.Add(expected, new(big.Int).Mul(&registers[i], new(big.Int).SetUint64(weight)))
		}
		chain := buildAdditionChain(weights)
		for target, source := range chain.listSteps {
			registers[target].Add(&registers[target], &registers[source])
		}
		if sum := &registers[len(weights)]; sum.Cmp(expected) != 0 || len(chain) > 160*len(weights) {
			t.Fatalf("%d steps computed %x, expected %x in at most %d", len(chain), sum, expected, 160*len(weights))
		}
	})
}
