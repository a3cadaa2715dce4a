package vss

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestInterpolationRecoversTheCoefficients(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := rapid.SampledFrom([]group.Group{group.Ed25519Group, group.Secp256k1Group}).Draw(t, "group")
		largest := rapid.SampledFrom([]int{1, 4, 31, 64, MaxInterpolationIndex}).Draw(t, "largest")
		indices := rapid.SliceOfNDistinct(rapid.IntRange(1, largest), 1, min(largest, 31), rapid.ID).Draw(t, "indices")
		slices.Sort(indices)
		transcript := group.NewTranscript(g, "interpolation")
		polynomial := Polynomial(transcript.ComputeWeights(len(indices)))
		coefficientWeights := transcript.Append(nil).ComputeWeights(len(indices))
		difference, term, rows := g.NewScalar(), g.NewScalar(), make([][]group.Point, len(indices))
		for i, weight := range ConvertCoefficientWeights(g, indices, coefficientWeights) {
			value := polynomial.Evaluate(g, indices[i])
			difference.Add(difference, term.Multiply(weight, value))
			difference.Subtract(difference, term.Multiply(coefficientWeights[i], polynomial[i]))
			rows[i] = []group.Point{g.NewPoint().MultiplyBase(value), g.NewPoint()}
		}
		if !difference.IsZero() {
			t.Fatal("the weighted sums of the values and of the coefficients differ")
		}
		constants := InterpolateRows(g, indices, rows)
		if !constants[0].Equal(g.NewPoint().MultiplyBase(polynomial[0])) || !constants[1].IsIdentity() {
			t.Fatal("InterpolateRows did not return the constant terms")
		}
	})
}
