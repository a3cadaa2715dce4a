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
	if !VerifyPossessionBatch(g, labels, publics, proofs, points) {
		t.Fatal("the batch refuses valid proofs")
	}
	size := g.GetPointSize()
	for _, hashedSize := range []int{size, len(proofs[0])} {
		transcript := group.NewTranscript(g, possessionBatchDomain)
		for index, proof := range proofs {
			transcript.Append(labels[index], publics[index], proof[:hashedSize])
		}
		weights := transcript.ComputeWeights(2)
		var shifted [][]byte
		for index, shift := range []group.Scalar{weights[1], g.NewScalar().Negate(weights[0])} {
			response, _ := g.DecodeScalar(proofs[index][size:])
			shifted = append(shifted, response.Add(response, shift).Append(slices.Clone(proofs[index][:size])))
		}
		if VerifyPossessionBatch(g, labels, publics, shifted, points) {
			t.Errorf("the batch accepts errors that cancel if it hashes %d bytes of each valid proof", hashedSize)
		}
	}
}
