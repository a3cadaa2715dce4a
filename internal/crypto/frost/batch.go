package frost

import (
	"crypto/rand"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// VerifyPartials reports whether VerifyPartial accepts every element of partials that is not nil. They are in the order
// of the signers. It checks one random linear combination, which errs with a probability of 2^-128.
func (s *Session) VerifyPartials(partials [][]byte) bool {
	if len(partials) != len(s.indices) {
		return false
	}
	g := s.key.group
	var seed [32]byte
	rand.Read(seed[:])
	weights := group.NewTranscript(g, "frost-batch").Append(seed[:]).ComputeWeights(len(partials))
	// The first terms are those of the commitments, which every public share is a combination of.
	var scalars []group.Scalar
	var points []group.Point
	for _, commitment := range s.key.commitments {
		scalars, points = append(scalars, g.NewScalar()), append(points, commitment)
	}
	responseSum, term, x := g.NewScalar(), g.NewScalar(), g.NewScalar()
	for signer, partial := range partials {
		if partial == nil {
			continue
		}
		response, err := g.DecodeScalar(partial)
		if err != nil {
			return false
		}
		weight, nonce := weights[signer], s.nonces[signer]
		if s.isNonceNegated {
			nonce = noncePoints{g.NewPoint().Negate(nonce.hiding), g.NewPoint().Negate(nonce.binding)}
		}
		responseSum.Add(responseSum, response.Multiply(response, weight))
		term.Multiply(weight, s.shareFactors[signer])
		x.SetUint64(uint64(s.indices[signer]))
		for _, coefficient := range scalars[:len(s.key.commitments)] {
			coefficient.Add(coefficient, term)
			term.Multiply(term, x)
		}
		scalars = append(scalars, weight, g.NewScalar().Multiply(weight, s.bindingFactors[signer]))
		points = append(points, nonce.hiding, nonce.binding)
	}
	return g.NewPoint().MultiplyBase(responseSum).Equal(g.MultiplyMany(scalars, points))
}
