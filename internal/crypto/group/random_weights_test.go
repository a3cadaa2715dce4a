package group

import (
	"testing"

	"pgregory.net/rapid"
)

func TestRandomCombinationHasTheReturnedWeights(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		rows, logarithms := make([][]Point, rapid.IntRange(1, 8).Draw(t, "rowCount")), make([][]Scalar, 8)
		columnCount := drawBatchSize(t)
		for i := range rows {
			rows[i], logarithms[i] = drawPoints(t, g, columnCount)
		}
		weights, sums := CombineRowsAtRandom(g, rows)
		for column := range columnCount {
			expected := g.NewScalar()
			for i, weight := range weights {
				expected.Add(expected, g.NewScalar().Multiply(weight, logarithms[i][column]))
			}
			requireLogarithm(t, g, "CombineRowsAtRandom", sums[column], expected)
		}
	})
}

// 2,000 weights of 48 bits repeat with a probability of 2^-27, and every bit is set in one of them.
func TestRandomWeightsAreFreshAndUseEveryBit(t *testing.T) {
	for _, g := range allGroups {
		seen := make(map[string]bool)
		for range 100 {
			weights, _ := CombineRowsAtRandom(g, make([][]Point, 20))
			for _, weight := range weights {
				seen[string(weight.Append(nil))] = true
			}
		}
		if len(seen) != 2000 {
			t.Errorf("%v: 2,000 weights have %d values", g.GetID(), len(seen))
		}
	}
	for _, bitCount := range []int{rowWeightBits / 2, rowWeightBits, termWeightBits} {
		var union uint64
		for _, integer := range drawIntegers(100, bitCount) {
			union |= integer[0]
		}
		if union != 1<<bitCount-1 {
			t.Errorf("integers of %d bits use the bits %x", bitCount, union)
		}
	}
}
