package group

import (
	"slices"
	"testing"
)

// The counts select different digit sizes. The points repeat, cancel and include the identity.
func TestBucketSumMatchesTheLibrary(t *testing.T) {
	g := secpGroup{}
	for _, count := range []int{100, 189, 599, 1203, 3605} {
		scalars, factor := NewTranscript(Secp256k1Group, "scalars").ComputeWeights(count),
			NewTranscript(Secp256k1Group, "factor").ComputeScalar()
		for _, s := range scalars[count/8:] {
			s.Multiply(s, factor)
		}
		distinct := []Point{g.NewPoint()}
		for _, s := range scalars[:11] {
			point := g.NewPoint().MultiplyBase(s)
			distinct = append(distinct, point, g.NewPoint().Negate(point))
		}
		scalars[1], scalars[3] = g.NewScalar(), g.NewScalar().Negate(scalars[2].SetUint64(1))
		points, expected := slices.Repeat(distinct, count/len(distinct)+1)[:count], new(secpPoint)
		if expected.value.MultiScalarMultVartime(getSecpTerms(scalars, points)); !sumSecpBuckets(scalars,
			points).Equal(expected) {
			t.Errorf("the sum of %d products differs from the library's", count)
		}
	}
}
