package pve

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// proof is a decoded output of Encrypt, with its Fiat-Shamir challenges.
type proof struct {
	ciphertext         Ciphertext
	maskCommitments    []group.Point  // V
	linkCommitment     group.Point    // L
	linkResponses      []byte         // y
	responses          []group.Scalar // w, then y
	recipientNonces    []group.Point  // D
	maskNonce          group.Point    // U
	plaintextNonce     group.Point    // T
	recipientResponses []group.Scalar // z
	generatorResponses []group.Scalar // h

	challenges      rangeChallenges
	weights         *combination
	challenge       group.Scalar   // c
	equationWeights []group.Scalar // lambda
}

// VerifyHinted checks the output of Encrypt against the statement and returns its ciphertext. The result is a
// deterministic function of s and encoded, whatever hints holds. The hints of EncryptHinted make it faster.
func VerifyHinted(s *Statement, encoded, hints []byte) (*Ciphertext, error) {
	claim, err := DecodeClaim(s, encoded, hints)
	if err != nil {
		return nil, err
	}
	ciphertexts, errs := VerifyClaims([]*Claim{claim})
	return ciphertexts[0], errs[0]
}

func (s Scheme) decodeProof(transcript *group.Transcript, encoded, hints []byte, recipientCount int) (*proof, error) {
	g := s.KeyGroup
	if expected := s.GetEncodedSize(recipientCount); len(encoded) != expected {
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

	linkCommitmentSize, linkResponsesSize := s.getLinkSizes()
	section := readSection(rowCount*pointSize + linkCommitmentSize)
	if p.maskCommitments, err = decodePoints("mask commitment", section[:rowCount*pointSize]); err != nil {
		return nil, err
	}
	if s.isCrossCurve() {
		if p.linkCommitment, err = s.Group.DecodePoint(section[rowCount*pointSize:]); err != nil {
			return nil, fmt.Errorf("link commitment: %w", err)
		}
	}
	p.challenges = s.deriveRangeChallenges(transcript, recipientCount)

	section = readSection(repetitionCount*rangeResponseSize + linkResponsesSize)
	if err := p.decodeResponses(g, section, getRangeBits(recipientCount)); err != nil {
		return nil, err
	}
	p.weights = s.deriveCombination(transcript, p.challenges, recipientCount)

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

// decodeResponses parses w and y. The size of a y is its range check.
func (p *proof) decodeResponses(g group.Group, section []byte, rangeBits int) error {
	p.responses = group.NewScalars(g, repetitionCount)
	for i, scalar := range p.responses {
		var word [8]byte
		copy(word[8-rangeResponseSize:], section[i*rangeResponseSize:])
		response := binary.BigEndian.Uint64(word[:])
		if response>>rangeBits != 0 {
			return fmt.Errorf("range response %d: %d is not below 2^%d", i, response, rangeBits)
		}
		scalar.SetUint64(response)
	}
	p.linkResponses = section[repetitionCount*rangeResponseSize:]
	p.responses = append(p.responses, convertIntegers(g, p.linkResponses, linkResponseSize)...)
	return nil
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
	sum.addTerms(lambdas, p.recipientNonces)
	sum.base.Subtract(sum.base, computeInnerProduct(g, lambdas, p.recipientResponses))
}

// addMaskEquation adds lambda_N * (c * sum_a u_a V_a + U - sum_b h_b H_b).
func (p *proof) addMaskEquation(sum *pointSum, generators []group.Point) {
	g := sum.group
	lambda := p.equationWeights[len(p.recipientNonces)]
	factor := g.NewScalar().Multiply(lambda, p.challenge)
	for a, commitment := range p.maskCommitments {
		sum.addTerm(factor, p.weights.rows[a], commitment)
	}
	sum.addTerm(lambda, g.NewScalar().SetUint64(1), p.maskNonce)
	factor.Negate(lambda)
	for b, generator := range generators {
		sum.addTerm(factor, p.generatorResponses[b], generator)
	}
}

// addPlaintextEquation adds
// c * (sum_ij g_ij C_ij - (the weighted sum of w and y) G) + T - sum_i z_i P_i + (sum_b v_b h_b) G.
func (p *proof) addPlaintextEquation(sum *pointSum, keys []group.Point) {
	g := sum.group
	one := g.NewScalar().SetUint64(1)
	minusOne, minusChallenge := g.NewScalar().Negate(one), g.NewScalar().Negate(p.challenge)
	for i, chunks := range p.ciphertext.Chunks {
		for j, chunk := range chunks {
			sum.addTerm(p.challenge, p.weights.chunks[i][j], chunk)
		}
		sum.addTerm(minusOne, p.recipientResponses[i], keys[i])
	}
	sum.addTerm(one, one, p.plaintextNonce)
	responseSum := computeInnerProduct(g, p.weights.responses, p.responses)
	sum.base.Add(sum.base, responseSum.Multiply(responseSum, minusChallenge))
	sum.base.Add(sum.base, computeInnerProduct(g, p.weights.generators, p.generatorResponses))
}
