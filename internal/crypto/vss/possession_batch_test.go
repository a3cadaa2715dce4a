package vss

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Two dealers shift their responses so that the errors cancel under weights that they can compute beforehand.
func TestPossessionBatchRefusesErrorsThatCancelUnderPredictableWeights(t *testing.T) {
	g := group.Ed25519Group
	var labels, publics, proofs [][]byte
	var points []group.Point
	for index := range 2 {
		secret := g.NewScalar().SetUint64(uint64(index + 7))
		points = append(points, g.NewPoint().MultiplyBase(secret))
		labels, publics = append(labels, []byte{byte(index)}), append(publics, points[index].Append(nil))
		proofs = append(proofs, ProvePossession(g, labels[index], secret, publics[index]))
	}
	verifyBatch := func(proofs [][]byte) bool {
		return VerifyPossessionBatch(g, []PossessionClaim{
			{Label: labels[0], Public: publics[0], Proof: proofs[0], Point: points[0]},
			{Label: labels[1], Public: publics[1], Proof: proofs[1], Point: points[1]}})
	}
	if !verifyBatch(proofs) {
		t.Fatal("the batch refuses valid proofs")
	}
	size := g.GetPointSize()
	one := g.NewScalar().SetUint64(1)
	for name, weights := range map[string][]group.Scalar{"equal": {one, one}, "earlier": group.DrawWeights(g, 2),
		"the aggregate's": computeAggregateWeights(g, labels, publics, slices.Concat(proofs[0][:size], proofs[1][:size]))} {
		var shifted [][]byte
		for index, shift := range []group.Scalar{weights[1], g.NewScalar().Negate(weights[0])} {
			response, _ := g.DecodeScalar(proofs[index][size:])
			shifted = append(shifted, response.Add(response, shift).Append(slices.Clone(proofs[index][:size])))
		}
		if verifyBatch(shifted) {
			t.Errorf("the batch accepts errors that cancel under %s weights", name)
		}
	}
}
