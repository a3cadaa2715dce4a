package group

import (
	"testing"

	"pgregory.net/rapid"
)

// Coefficients of -1 make every unreduced sum as large as it can be. From 33 of them, large indices need a reduction.
func TestTabulateScalarsMatchesHornersRule(t *testing.T) {
	checkPerGroup(t, func(t *rapid.T, g Group) {
		coefficients := NewScalars(g, rapid.SampledFrom([]int{1, 21, 32, 33, 52, 65, 130}).Draw(t, "coefficientCount"))
		isExtreme := rapid.Bool().Draw(t, "isExtreme")
		for _, coefficient := range coefficients {
			if coefficient.Negate(coefficient.SetUint64(1)); !isExtreme {
				coefficient.Set(drawScalar(t, g))
			}
		}
		count := rapid.SampledFrom([]int{0, 3, 31, 255}).Draw(t, "count")
		values := TabulateScalars(g, coefficients, count)
		for index := range count {
			expected, x := g.NewScalar(), g.NewScalar().SetUint64(uint64(index+1))
			for degree := len(coefficients) - 1; degree >= 0; degree-- {
				expected.Multiply(expected, x).Add(expected, coefficients[degree])
			}
			if !values[index].Equal(expected) {
				t.Fatalf("the value at %d differs", index+1)
			}
		}
	})
}
