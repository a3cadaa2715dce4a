package group

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func newAffineRows(t testing.TB, rowCount, columnCount int) [][]Point {
	g := Secp256k1Group
	points, err := DecodePoints(g, AppendPoints(nil,
		MultiplyBaseEach(g, NewTranscript(g, "rows").ComputeWeights(rowCount*columnCount))))
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(slices.Chunk(points, columnCount))
}

func TestCombinedAffineRowsMatchTheLibrary(t *testing.T) {
	g, random := Secp256k1Group, rand.New(rand.NewPCG(1, 2))
	for name, editInput := range map[string]func(weights []uint64, rows [][]Point){
		"distinct points":  func([]uint64, [][]Point) {},
		"equal points":     func(_ []uint64, rows [][]Point) { rows[1][7] = rows[0][7] },
		"opposite points":  func(_ []uint64, rows [][]Point) { rows[1][20].Negate(rows[0][20]) },
		"identity":         func(_ []uint64, rows [][]Point) { rows[30][3] = g.NewPoint() },
		"projective point": func(_ []uint64, rows [][]Point) { rows[9][0].Add(rows[9][0], rows[9][1]) },
		"zero weights":     func(weights []uint64, _ [][]Point) { clear(weights) },
		"dominant weight":  func(weights []uint64, _ [][]Point) { weights[4] = 1 << 60 },
		"second step cancels": func(_ []uint64, rows [][]Point) {
			sum := g.NewPoint().Add(rows[0][5], rows[1][5])
			rows[2][5], _ = g.DecodePoint(sum.Negate(sum).Append(nil))
		},
	} {
		// The chain starts by adding row 0 to row 1, and that to row 2.
		weights, rows := []uint64{1<<48 + 2, 1<<48 + 1, 1 << 48}, newAffineRows(t, 31, 21)
		for len(weights) < len(rows) {
			weights = append(weights, random.Uint64N(1<<48))
		}
		editInput(weights, rows)
		input := AppendPoints(nil, slices.Concat(rows...))
		for column, sum := range CombineRows(g, weights, rows) {
			expected := g.NewPoint()
			for index, row := range rows {
				expected.Add(expected, g.NewPoint().Multiply(g.NewScalar().SetUint64(weights[index]), row[column]))
			}
			if !bytes.Equal(getSecpPoint(sum).UncompressedBytes(), getSecpPoint(expected).UncompressedBytes()) {
				t.Errorf("%s: the sum of column %d differs from the library's", name, column)
			}
		}
		if !bytes.Equal(AppendPoints(nil, slices.Concat(rows...)), input) {
			t.Errorf("%s: CombineRows modified rows", name)
		}
	}
}

func TestAffineStepsEndAtTheFirstDoubling(t *testing.T) {
	chain := []additionStep{{1, 0}, {2, 1}, {2, 2}, {0, 2}}
	if _, remaining := applyAffineSteps(chain, newAffineRows(t, 3, 21)); !slices.Equal(remaining, chain[2:]) {
		t.Errorf("the remaining steps are %v, expected %v", remaining, chain[2:])
	}
}

func BenchmarkCombineAffineRows(b *testing.B) {
	rows, random, weights := newAffineRows(b, 31, 21), rand.New(rand.NewPCG(1, 2)), make([]uint64, 31)
	for b.Loop() {
		for index := range weights {
			weights[index] = random.Uint64N(1 << 48)
		}
		CombineRows(Secp256k1Group, weights, rows)
	}
}
