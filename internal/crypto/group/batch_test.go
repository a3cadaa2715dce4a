package group

import (
	"bytes"
	"errors"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawBatchSize(t *rapid.T) int {
	return rapid.IntRange(0, 5).Draw(t, "batchSize")
}

func drawPoints(t *rapid.T, g Group, count int) ([]Point, []Scalar) {
	points, logarithms := make([]Point, count), make([]Scalar, count)
	for i := range points {
		points[i], logarithms[i] = drawPoint(t, g)
	}
	return points, logarithms
}

func TestTableProductsMatchIndependentLibraries(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		points, logarithms := drawPoints(t, g, 1)
		sums, scalars := drawPoints(t, g, drawBatchSize(t))
		tableProducts, products := MultiplyEach(g.NewTable(points[0]), scalars), MultiplyBaseEach(g, scalars)
		for j, s := range scalars {
			requireLogarithm(t, g, "MultiplyBaseEach", products[j], s)
			requireLogarithm(t, g, "MultiplyEach", tableProducts[j], g.NewScalar().Multiply(s, logarithms[0]))
		}
		if g.GetID() == Ed25519 {
			table := NewPublicTable(points[0])
			for j, s := range scalars {
				sum, expected := g.NewPoint().Set(sums[j]), g.NewScalar().Multiply(s, logarithms[0])
				table.AddMultiple(sum, s)
				requireLogarithm(t, g, "PublicTable.AddMultiple", sum, expected.Add(expected, s))
			}
		}
		bitCount := rapid.IntRange(1, 64).Draw(t, "bitCount")
		values := rapid.SliceOfN(rapid.Uint64Max(1<<bitCount-1), len(sums), len(sums)).Draw(t, "values")
		NewShortTable(g, points[0], 64).AddMultiples(sums, values, bitCount)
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
		if !bytes.Equal(AppendPoints([]byte("prefix"), points), wire) ||
			!bytes.Equal(AppendPublicPoints([]byte("prefix"), points), public) {
			t.Fatal("a batch encoding differs from the single encodings")
		}
		points = slices.DeleteFunc(points, Point.IsIdentity)
		wire = AppendPoints(nil, points)
		if decoded, err := DecodePoints(g, wire); err != nil || !bytes.Equal(AppendPoints(nil, decoded), wire) {
			t.Fatalf("DecodePoints changed the points; error: %v", err)
		}
		if _, err := DecodePoints(g, append(wire, 2)); !errors.Is(err, ErrInvalidPoint) {
			t.Fatalf("DecodePoints returned %v for a trailing byte, expected ErrInvalidPoint", err)
		}
		index := rapid.IntRange(0, len(points)).Draw(t, "index")
		prefix, err := DecodePoints(g, slices.Insert(wire, index*g.GetPointSize(), g.NewPoint().Append(nil)...))
		if !errors.Is(err, ErrIdentity) || len(prefix) != index {
			t.Fatalf("DecodePoints returned %d points and %v, expected ErrIdentity for point %d", len(prefix), err, index)
		}
	})
}

func TestCombineRowsMatchesScalarArithmetic(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		weights := rapid.SliceOfN(rapid.Uint64(), 1, 12).Draw(t, "weights")
		rows, expected := make([][]Point, len(weights)), slices.Repeat([]Scalar{g.NewScalar()}, drawBatchSize(t))
		for i, weight := range weights {
			var logarithms []Scalar
			rows[i], logarithms = drawPoints(t, g, len(expected))
			for column, logarithm := range logarithms {
				expected[column] = logarithm.Multiply(logarithm, g.NewScalar().SetUint64(weight)).Add(logarithm, expected[column])
			}
		}
		sums := CombineRows(g, weights, rows)
		for column, logarithm := range expected {
			requireLogarithm(t, g, "CombineRows", sums[column], logarithm)
		}
	})
}

func TestAdditionChainIsCorrectAndBounded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		weights := rapid.SliceOfN(rapid.Uint64(), 1, 64).Draw(t, "weights")
		registers, expected := make([]big.Int, len(weights)+1), new(big.Int)
		integers := make([]uint256, len(weights))
		for i, weight := range weights {
			integers[i][0] = weight
			registers[i].Lsh(big.NewInt(1), uint(64*i))
			expected.Add(expected, new(big.Int).Mul(&registers[i], new(big.Int).SetUint64(weight)))
		}
		var chain []additionStep
		for round := range generateAdditionChain(integers, rapid.IntRange(1, 8).Draw(t, "roundSize")) {
			for i, step := range round {
				if slices.ContainsFunc(round[:i], func(other additionStep) bool {
					return other.target == step.target || other.target == step.source || other.source == step.target
				}) {
					t.Fatalf("the steps of the round %v share a register", round)
				}
			}
			chain = append(chain, round...)
		}
		for _, step := range chain {
			registers[step.target].Add(&registers[step.target], &registers[step.source])
		}
		if sum := &registers[len(weights)]; sum.Cmp(expected) != 0 || len(chain) > 160*len(weights) {
			t.Fatalf("%d steps computed %x, expected %x in at most %d", len(chain), sum, expected, 160*len(weights))
		}
	})
}
