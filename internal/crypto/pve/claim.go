package pve

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
)

// maxEvaluatedRecipientCount is the number of recipients up to which computing each F(n_i), with about 6 additions per
// commitment, is cheaper on secp256k1 than a term with a full-size scalar for each. Ed25519's sums are vectorized.
const maxEvaluatedRecipientCount = 3

// Claim is an output of Encrypt that has passed every check except its equations.
type Claim struct {
	statement  *Statement
	ciphertext Ciphertext
	// keyEquation is in KeyGroup and shareEquation in Group. On one curve, they are the same sum.
	keyEquation, shareEquation *pointSum
	// shareWeights holds the coefficient of each F(n_i), which shareEquation lacks.
	shareWeights []group.Scalar
	// digest covers the statement, the whole encoding and any pad commitments.
	digest *[64]byte
}

// DecodeClaim is the first half of VerifyHinted, and VerifyClaims the second.
func DecodeClaim(s *Statement, encoded, hints []byte) (*Claim, error) {
	transcript, err := s.startTranscript()
	if err != nil {
		return nil, err
	}
	p, err := s.decodeProof(transcript, encoded, hints, len(s.Indices))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	equation := newPointSum(s.KeyGroup, countPoints(len(s.Keys))+2*len(s.Keys)+len(s.listGenerators()))
	p.addRandomizerEquations(equation)
	p.addMaskEquation(equation, s.listGenerators())
	p.addPlaintextEquation(equation, s.Keys)
	claim := &Claim{statement: s, ciphertext: p.ciphertext, keyEquation: equation, shareEquation: equation,
		digest: transcript.ComputeDigest()}
	if s.isCrossCurve() {
		claim.shareEquation, claim.shareWeights = p.buildLinkEquation(s.Group)
		return claim, nil
	}
	for _, weight := range p.weights.recipients {
		product := s.Group.NewScalar().Multiply(p.challenge, weight)
		claim.shareWeights = append(claim.shareWeights, product.Negate(product))
	}
	return claim, nil
}

// RequirePadCommitments extends the claim: for each recipient i, commitments[i] + F(n_i) = paddedShares[i] * G.
// That costs less than computing the commitments.
func (c *Claim) RequirePadCommitments(commitments []group.Point, paddedShares []group.Scalar) {
	g, sum := c.statement.Group, c.shareEquation
	transcript := group.NewTranscript(g, padDomain).Append(c.digest[:], group.AppendPoints(nil, commitments))
	for _, share := range paddedShares {
		transcript.Append(share.Append(nil))
	}
	c.digest = transcript.ComputeDigest()
	weights := transcript.ComputeWeights(len(commitments))
	sum.addTerms(weights, commitments)
	sum.base.Subtract(sum.base, computeInnerProduct(g, weights, paddedShares))
	for i, weight := range c.shareWeights {
		weight.Add(weight, weights[i])
	}
}

// listEquations returns one sum for each curve. All are the identity if the claim is true.
func (c *Claim) listEquations() []*pointSum {
	g := c.statement.Group
	sum := newPointSum(g, len(c.shareEquation.points)+len(c.statement.Commitments))
	sum.base = c.shareEquation.base
	sum.addTerms(c.shareEquation.scalars, c.shareEquation.points)
	if indices := c.statement.Indices; g == group.Secp256k1Group && len(indices) <= maxEvaluatedRecipientCount {
		sum.addTerms(c.shareWeights, c.statement.Commitments.EvaluateEach(g, indices))
	} else {
		sum.addTerms(c.computeCommitmentWeights(), c.statement.Commitments)
	}
	if c.statement.isCrossCurve() {
		return []*pointSum{sum, c.keyEquation}
	}
	return []*pointSum{sum}
}

// computeCommitmentWeights returns the coefficient of each commitment in the weighted sum of all F(n_i).
func (c *Claim) computeCommitmentWeights() []group.Scalar {
	g := c.statement.Group
	coefficients := group.NewScalars(g, len(c.statement.Commitments))
	term, index := g.NewScalar(), g.NewScalar()
	for i, weight := range c.shareWeights {
		term.Set(weight)
		index.SetUint64(uint64(c.statement.Indices[i]))
		for _, coefficient := range coefficients {
			coefficient.Add(coefficient, term)
			term.Multiply(term, index)
		}
	}
	return coefficients
}

func (c *Claim) verifyEquations() bool {
	return !slices.ContainsFunc(c.listEquations(), func(sum *pointSum) bool { return !sum.isIdentity() })
}

// VerifyClaims returns each claim's ciphertext or error. It checks a random
// linear combination of their equations, and single equations only if that fails.
func VerifyClaims(claims []*Claim) ([]*Ciphertext, []error) {
	ciphertexts, errs := make([]*Ciphertext, len(claims)), make([]error, len(claims))
	areAllValid := len(claims) > 1 && verifyCombination(claims)
	for index, claim := range claims {
		if areAllValid || claim.verifyEquations() {
			ciphertexts[index] = new(claim.ciphertext)
		} else {
			errs[index] = fmt.Errorf("%w: the ciphertext is not proven to hold the committed shares", ErrInvalidProof)
		}
	}
	return ciphertexts, errs
}

// verifyCombination uses 128-bit weights that depend on every claim, so that errors cannot cancel.
func verifyCombination(claims []*Claim) bool {
	var digests [][]byte
	equationsByGroup := make(map[group.Group][]*pointSum)
	for _, claim := range claims {
		digests = append(digests, claim.digest[:])
		for _, sum := range claim.listEquations() {
			equationsByGroup[sum.group] = append(equationsByGroup[sum.group], sum)
		}
	}
	groups, isSatisfied := slices.Collect(maps.Keys(equationsByGroup)), make([]bool, len(equationsByGroup))
	parallel.RunEach(len(groups), func(index int) {
		equations := equationsByGroup[groups[index]]
		weights := group.NewTranscript(groups[index], batchDomain).Append(digests...).ComputeWeights(len(equations))
		isSatisfied[index] = combineSums(weights, equations).isIdentity()
	})
	return !slices.Contains(isSatisfied, false)
}
