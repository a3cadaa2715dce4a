package pve

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

// proof is a decoded output of Encrypt, with its Fiat-Shamir challenges.
type proof struct {
	ciphertext         Ciphertext
	maskCommitments    []group.Point  // V
	rangeResponses     []group.Scalar // w
	recipientNonces    []group.Point  // D
	maskNonce          group.Point    // U
	plaintextNonce     group.Point    // T
	recipientResponses []group.Scalar // z
	generatorResponses []group.Scalar // h

	weights         *combination
	challenge       group.Scalar   // c
	equationWeights []group.Scalar // lambda
}

// Verify checks the output of Encrypt against the statement and returns its
// ciphertext. The result is a deterministic function of the arguments.
func Verify(s *Statement, encoded []byte) (*Ciphertext, error) {
	return VerifyHinted(s, encoded, nil)
}

// VerifyHinted returns what Verify returns, whatever hints holds. The hints of EncryptHinted make it faster.
func VerifyHinted(s *Statement, encoded, hints []byte) (*Ciphertext, error) {
	claim, err := DecodeClaim(s, encoded, hints)
	if err != nil {
		return nil, err
	}
	ciphertexts, errs := VerifyClaims([]*Claim{claim})
	return ciphertexts[0], errs[0]
}

// Claim is an output of Encrypt that has passed every check except its equation.
type Claim struct {
	ciphertext Ciphertext
	equation   pointSum
	// digest covers the statement and the whole encoding.
	digest *[64]byte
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
	claim := &Claim{ciphertext: p.ciphertext, equation: pointSum{group: s.Group, base: s.Group.NewScalar()},
		digest: transcript.ComputeDigest()}
	p.addRandomizerEquations(&claim.equation)
	p.addMaskEquation(&claim.equation)
	p.addPlaintextEquation(&claim.equation, s)
	return claim, nil
}

// VerifyClaims returns each claim's ciphertext or error. The claims must be of one group. It checks a random
// linear combination of their equations, and single equations only if that fails.
func VerifyClaims(claims []*Claim) ([]*Ciphertext, []error) {
	ciphertexts, errs := make([]*Ciphertext, len(claims)), make([]error, len(claims))
	areAllValid := len(claims) > 1 && combineEquations(claims).isIdentity()
	for index, claim := range claims {
		if areAllValid || claim.equation.isIdentity() {
			ciphertexts[index] = new(claim.ciphertext)
		} else {
			errs[index] = fmt.Errorf("%w: the ciphertext is not proven to hold the committed shares", ErrInvalidProof)
		}
	}
	return ciphertexts, errs
}

// combineEquations uses 128-bit weights that depend on every claim, so that errors cannot cancel.
// A point that several statements share has one term.
func combineEquations(claims []*Claim) *pointSum {
	g := claims[0].equation.group
	transcript := group.NewTranscript(g, batchDomain)
	for _, claim := range claims {
		transcript.Append(claim.digest[:])
	}
	combined, product := &pointSum{group: g, base: g.NewScalar()}, g.NewScalar()
	coefficients := make(map[group.Point]group.Scalar, len(claims[0].equation.points))
	for index, weight := range transcript.ComputeWeights(len(claims)) {
		equation := &claims[index].equation
		combined.base.Add(combined.base, product.Multiply(weight, equation.base))
		for term, point := range equation.points {
			if coefficient, found := coefficients[point]; found {
				coefficient.Add(coefficient, product.Multiply(weight, equation.scalars[term]))
				continue
			}
			if combined.addTerm(weight, equation.scalars[term], point); index == 0 {
				coefficients[point] = combined.scalars[len(combined.scalars)-1]
			}
		}
	}
	return combined
}

func decodeProof(
	g group.Group, transcript *group.Transcript, encoded, hints []byte, recipientCount int,
) (*proof, error) {
	if expected := GetEncodedSize(g, recipientCount); len(encoded) != expected {
		return nil, fmt.Errorf("length is %d bytes, expected %d for %d recipients", len(encoded), expected, recipientCount)
	}
	readSection := func(size int) []byte {
		section := encoded[:size]
		encoded = encoded[size:]
		transcript.Append(section)
		return section
	}
	p, pointSize := new(proof), g.GetPointSize()
	decodePoints := func(name string, section []byte) ([]group.Point, error) {
		hintSize := min(len(hints), len(section)/pointSize*group.HintSize)
		points, err := group.DecodeHintedPoints(g, section, hints[:hintSize])
		if err != nil {
			return nil, fmt.Errorf("%s %d: %w", name, len(points), err)
		}
		hints = hints[hintSize:]
		return points, nil
	}

	points, err := decodePoints("ciphertext point", readSection(ChunkCount*(1+recipientCount)*pointSize))
	if err != nil {
		return nil, err
	}
	rows := slices.Collect(slices.Chunk(points, ChunkCount))
	p.ciphertext = Ciphertext{Randomizers: rows[0], Chunks: rows[1:]}

	if p.maskCommitments, err = decodePoints("mask commitment", readSection(rowCount*pointSize)); err != nil {
		return nil, err
	}
	challenges := deriveRangeChallenges(transcript, recipientCount)

	rangeBits := getRangeBits(recipientCount)
	p.rangeResponses, err = decodeElements("range response", readSection(repetitionCount*rangeResponseSize),
		rangeResponseSize,
		func(field []byte) (group.Scalar, error) {
			var word [8]byte
			copy(word[8-rangeResponseSize:], field)
			response := binary.BigEndian.Uint64(word[:])
			if response>>rangeBits != 0 {
				return nil, fmt.Errorf("%d is not below 2^%d", response, rangeBits)
			}
			return g.NewScalar().SetUint64(response), nil
		})
	if err != nil {
		return nil, err
	}
	p.weights = deriveCombination(g, transcript, challenges, recipientCount)

	if points, err = decodePoints("nonce point", readSection((recipientCount+2)*pointSize)); err != nil {
		return nil, err
	}
	p.recipientNonces, p.maskNonce, p.plaintextNonce = points[:recipientCount], points[recipientCount],
		points[recipientCount+1]
	p.challenge = transcript.ComputeScalar()

	responses, err := decodeElements("response", readSection(len(encoded)), group.ScalarSize, g.DecodeScalar)
	if err != nil {
		return nil, err
	}
	p.recipientResponses, p.generatorResponses = responses[:recipientCount], responses[recipientCount:]
	p.equationWeights = transcript.ComputeWeights(recipientCount + 1)
	return p, nil
}

func decodeElements[T any](name string, section []byte, size int, decode func([]byte) (T, error)) ([]T, error) {
	elements := make([]T, len(section)/size)
	for i := range elements {
		var err error
		if elements[i], err = decode(section[i*size : (i+1)*size]); err != nil {
			return nil, fmt.Errorf("%s %d: %w", name, i, err)
		}
	}
	return elements, nil
}

// pointSum collects the terms of one multi-scalar multiplication.
type pointSum struct {
	group   group.Group
	base    group.Scalar // the coefficient of G
	scalars []group.Scalar
	points  []group.Point
}

// addTerm adds factor * coefficient * point.
func (s *pointSum) addTerm(factor, coefficient group.Scalar, point group.Point) {
	s.scalars = append(s.scalars, s.group.NewScalar().Multiply(factor, coefficient))
	s.points = append(s.points, point)
}

func (s *pointSum) isIdentity() bool {
	sum := s.group.MultiplyMany(s.scalars, s.points)
	return sum.Add(sum, s.group.NewPoint().MultiplyBase(s.base)).IsIdentity()
}

// addRandomizerEquations adds, for each recipient i,
// lambda_i * (c * sum_j g_ij R_j + D_i - z_i G).
func (p *proof) addRandomizerEquations(sum *pointSum) {
	g := sum.group
	lambdas := p.equationWeights[:len(p.recipientNonces)]
	column := make([]group.Scalar, len(lambdas))
	for j, randomizer := range p.ciphertext.Randomizers {
		for i := range column {
			column[i] = p.weights.chunks[i][j]
		}
		sum.addTerm(p.challenge, computeInnerProduct(g, lambdas, column), randomizer)
	}
	sum.scalars = append(sum.scalars, lambdas...)
	sum.points = append(sum.points, p.recipientNonces...)
	sum.base.Subtract(sum.base, computeInnerProduct(g, lambdas, p.recipientResponses))
}

// addMaskEquation adds lambda_N * (c * sum_a u_a V_a + U - sum_b h_b H_b).
func (p *proof) addMaskEquation(sum *pointSum) {
	g := sum.group
	lambda := p.equationWeights[len(p.recipientNonces)]
	factor := g.NewScalar().Multiply(lambda, p.challenge)
	for a, commitment := range p.maskCommitments {
		sum.addTerm(factor, p.weights.rows[a], commitment)
	}
	sum.addTerm(lambda, g.NewScalar().SetUint64(1), p.maskNonce)
	factor.Negate(lambda)
	for b, generator := range getGenerators(g) {
		sum.addTerm(factor, p.generatorResponses[b], generator)
	}
}

// addPlaintextEquation adds
// c * (sum_ij g_ij C_ij - sum_i x_i F(n_i) - (sum_k y_k w_k) G) + T - sum_i z_i P_i + (sum_b v_b h_b) G.
func (p *proof) addPlaintextEquation(sum *pointSum, s *Statement) {
	g := sum.group
	one := g.NewScalar().SetUint64(1)
	minusOne, minusChallenge := g.NewScalar().Negate(one), g.NewScalar().Negate(p.challenge)
	for i, chunks := range p.ciphertext.Chunks {
		for j, chunk := range chunks {
			sum.addTerm(p.challenge, p.weights.chunks[i][j], chunk)
		}
		sum.addTerm(minusOne, p.recipientResponses[i], s.Keys[i])
	}
	indices, powers := make([]group.Scalar, len(s.Indices)), make([]group.Scalar, len(s.Indices))
	for i, index := range s.Indices {
		indices[i], powers[i] = g.NewScalar().SetUint64(uint64(index)), g.NewScalar().Set(one)
	}
	for _, commitment := range s.Commitments {
		sum.addTerm(minusChallenge, computeInnerProduct(g, p.weights.recipients, powers), commitment)
		for i, power := range powers {
			power.Multiply(power, indices[i])
		}
	}
	sum.addTerm(one, one, p.plaintextNonce)
	responseSum := computeInnerProduct(g, p.weights.repetitions, p.rangeResponses)
	sum.base.Add(sum.base, responseSum.Multiply(responseSum, minusChallenge))
	sum.base.Add(sum.base, computeInnerProduct(g, p.weights.columns, p.generatorResponses))
}
