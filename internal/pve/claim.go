package pve

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// Claim is an output of Encrypt that has passed every check except its equation.
type Claim struct {
	statement  *Statement
	ciphertext Ciphertext
	equation   *pointSum
	// shareWeights holds the coefficient of each F(n_i), which equation lacks.
	shareWeights []group.Scalar
	// transcript covers the statement, the whole encoding and any pad commitments.
	transcript *group.Transcript
}

// DecodeClaim is the first half of VerifyHinted, and VerifyClaims the second.
func DecodeClaim(s *Statement, encoded, hints []byte) (*Claim, error) {
	transcript, err := s.startTranscript()
	if err != nil {
		return nil, err
	}
	p, err := decodeProof(s.Group, transcript, encoded, hints, len(s.Indices))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	claim := &Claim{statement: s, ciphertext: p.ciphertext, equation: newPointSum(s.Group), transcript: transcript}
	p.addRandomizerEquations(claim.equation)
	p.addMaskEquation(claim.equation)
	p.addPlaintextEquation(claim.equation, s.Keys)
	for _, weight := range p.weights.recipients {
		product := s.Group.NewScalar().Multiply(p.challenge, weight)
		claim.shareWeights = append(claim.shareWeights, product.Negate(product))
	}
	return claim, nil
}

// RequirePadCommitments extends the claim: for each recipient i, commitments[i] + F(n_i) = paddedShares[i] * G.
// That costs less than computing the commitments.
func (c *Claim) RequirePadCommitments(commitments []group.Point, paddedShares []group.Scalar) {
	c.transcript.Append(group.AppendPoints(nil, commitments))
	for _, share := range paddedShares {
		c.transcript.Append(share.Append(nil))
	}
	weights := c.transcript.ComputeWeights(len(commitments))
	c.equation.addTerms(weights, commitments)
	c.equation.base.Subtract(c.equation.base, computeInnerProduct(c.statement.Group, weights, paddedShares))
	for i, weight := range c.shareWeights {
		weight.Add(weight, weights[i])
	}
}

// buildEquation returns the sum that is the identity if the claim is true.
func (c *Claim) buildEquation() *pointSum {
	g, sum := c.statement.Group, newPointSum(c.statement.Group)
	sum.base = c.equation.base
	sum.addTerms(c.equation.scalars, c.equation.points)
	coefficients := make([]group.Scalar, len(c.statement.Commitments))
	for k := range coefficients {
		coefficients[k] = g.NewScalar()
	}
	term, index := g.NewScalar(), g.NewScalar()
	for i, weight := range c.shareWeights {
		term.Set(weight)
		index.SetUint64(uint64(c.statement.Indices[i]))
		for _, coefficient := range coefficients {
			coefficient.Add(coefficient, term)
			term.Multiply(term, index)
		}
	}
	sum.addTerms(coefficients, c.statement.Commitments)
	return sum
}

// VerifyClaims returns each claim's ciphertext or error. The claims must be of one group. It checks a random
// linear combination of their equations, and single equations only if that fails.
func VerifyClaims(claims []*Claim) ([]*Ciphertext, []error) {
	ciphertexts, errs := make([]*Ciphertext, len(claims)), make([]error, len(claims))
	areAllValid := len(claims) > 1 && verifyCombination(claims)
	for index, claim := range claims {
		if areAllValid || claim.buildEquation().isIdentity() {
			ciphertexts[index] = new(claim.ciphertext)
		} else {
			errs[index] = fmt.Errorf("%w: the ciphertext is not proven to hold the committed shares", ErrInvalidProof)
		}
	}
	return ciphertexts, errs
}

// verifyCombination uses 128-bit weights that depend on every claim, so that errors cannot cancel.
func verifyCombination(claims []*Claim) bool {
	transcript := group.NewTranscript(claims[0].statement.Group, batchDomain)
	var equations []*pointSum
	for _, claim := range claims {
		transcript.Append(claim.transcript.ComputeDigest()[:])
		equations = append(equations, claim.buildEquation())
	}
	return combineSums(transcript.ComputeWeights(len(claims)), equations).isIdentity()
}
