package adversary

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// encodeDealing is the inverse of Session.ParseDealing for a modified dealing.
// The result keeps the old signature.
func encodeDealing(s *protocol.Session, parsed *protocol.ParsedDealing) *protocol.Dealing {
	encoded, pointSize := parsed.Commitments.Append(nil), s.Group.GetPointSize()
	body := appendScalars(slices.Concat(encoded[pointSize:], parsed.Possession), parsed.Ciphertexts)
	dealing := &protocol.Dealing{Header: parsed.Header, Body: body}
	dealing.Header.Constant, dealing.Header.BodyDigest = encoded[:pointSize], protocol.ComputeBodyDigest(body)
	return dealing
}

func appendScalars(destination []byte, scalars []group.Scalar) []byte {
	for _, scalar := range scalars {
		destination = scalar.Append(destination)
	}
	return destination
}

// signDealing makes dealing authentic, whatever its content.
func signDealing(s *protocol.Session, dealing *protocol.Dealing, key *signature.PrivateKey) *protocol.Dealing {
	dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
	dealing.Header.Signature = key.Sign(s.ComputeHeaderDigest(&dealing.Header))
	return dealing
}

// corruptShares adds 1, or subtracts it, from the victims' encrypted shares.
func corruptShares(g group.Group, ciphertexts []group.Scalar, victims protocol.IndexSet, isNegative bool) {
	difference := g.NewScalar().SetUint64(1)
	if isNegative {
		difference.Negate(difference)
	}
	for victim := range victims.All() {
		ciphertexts[victim-1].Add(ciphertexts[victim-1], difference)
	}
}

// addMonomial adds x^degree to a shared polynomial, so that every share stays valid.
func addMonomial(g group.Group, commitments vss.Commitments, ciphertexts []group.Scalar, degree int) {
	monomial := make(vss.Polynomial, degree+1)
	for k := range monomial {
		monomial[k] = g.NewScalar()
	}
	commitments[degree].Add(commitments[degree], g.NewPoint().MultiplyBase(monomial[degree].SetUint64(1)))
	for index, ciphertext := range ciphertexts {
		ciphertext.Add(ciphertext, monomial.Evaluate(g, index+1))
	}
}

// The ways in which createMalformedDealing breaks a dealing.
const (
	malformedRaisedThreshold = iota
	malformedTruncatedBody
	malformedPoint
	malformedScalar
	malformedPossession
	malformedVariantCount
)

// createMalformedDealing consumes parsed and returns an unsigned dealing.
func createMalformedDealing(s *protocol.Session, parsed *protocol.ParsedDealing, variant int) *protocol.Dealing {
	g := s.Group
	switch variant {
	case malformedRaisedThreshold: // t+1 commitments, with matching shares
		parsed.Commitments = append(parsed.Commitments, g.NewPoint())
		addMonomial(g, parsed.Commitments, parsed.Ciphertexts, int(s.Threshold))
	case malformedPossession:
		// The proof is for the old constant term. In a reshare, where the
		// constant term itself is the offense, it is valid.
		addMonomial(g, parsed.Commitments, parsed.Ciphertexts, 0)
		if s.IsReshare() {
			secret := g.NewScalar().SetUint64(1)
			parsed.Possession = vss.ProvePossession(g, s.ComputePossessionLabel(parsed.Header.Dealer), secret,
				parsed.Commitments[0].MultiplyBase(secret).Append(nil))
		}
	}
	dealing := encodeDealing(s, parsed)
	nonCanonical := bytes.Repeat([]byte{0xff}, group.ScalarSize)
	switch variant {
	case malformedTruncatedBody:
		dealing.Body = dealing.Body[:len(dealing.Body)-group.ScalarSize]
	case malformedPoint:
		copy(dealing.Body, nonCanonical)
	case malformedScalar:
		copy(dealing.Body[len(dealing.Body)-group.ScalarSize:], nonCanonical)
	}
	return dealing
}

// cancelConstants turns parsed into a rogue-key dealing: its constant term
// cancels others, so that its dealer alone knows the joint secret. The shares
// of the first t-1 checkers stay valid. Only the proof of possession cannot be
// adapted.
func cancelConstants(
	s *protocol.Session, parsed *protocol.ParsedDealing, others group.Point, checkers protocol.IndexSet,
) {
	g := s.Group
	// terms commits to others * product of (1 - x/checker), which is zero at every checker.
	terms := vss.Commitments{g.NewPoint().Set(others)}
	for _, checker := range checkers.ListIndices()[:min(checkers.Count(), int(s.Threshold)-1)] {
		inverse := g.NewScalar().Invert(g.NewScalar().SetUint64(uint64(checker)))
		terms = append(terms, g.NewPoint())
		for k := len(terms) - 1; k > 0; k-- {
			terms[k].Subtract(terms[k], g.NewPoint().Multiply(inverse, terms[k-1]))
		}
	}
	for k, term := range terms {
		parsed.Commitments[k].Subtract(parsed.Commitments[k], term)
	}
}

// constantTerms holds the constant term of each dealing seen, by dealer index - 1.
type constantTerms [protocol.MaxCommitteeSize]group.Point

func (c *constantTerms) recordHeaders(s *protocol.Session, headers []protocol.Header) {
	for _, header := range headers {
		if constant, err := s.Group.DecodePoint(header.Constant); err == nil && s.GetAllIndices().Contains(header.Dealer) {
			c[header.Dealer-1] = constant
		}
	}
}

// computeSum adds the constant terms of those dealers that were seen, and counts them.
func (c *constantTerms) computeSum(g group.Group, dealers protocol.IndexSet) (sum group.Point, count int) {
	sum = g.NewPoint()
	for dealer := range dealers.All() {
		if constant := c[dealer-1]; constant != nil {
			sum.Add(sum, constant)
			count++
		}
	}
	return sum, count
}

// HasTargetBit reports whether an RFC 9591 public key has the bit that the
// bias-key behavior aims for. Half of all keys have it.
func HasTargetBit(publicKey []byte) bool { return publicKey[1]&1 == 1 }

// selectDropouts is the attack of Gennaro, Jarecki, Krawczyk and Rabin. It
// returns the colluders that must get themselves disqualified for the sum of
// the remaining constant terms to have the target bit.
func selectDropouts(s *protocol.Session, constants *constantTerms, colluders protocol.IndexSet) protocol.IndexSet {
	const maxSubsetBits = 10
	indices := colluders.ListIndices()
	for subset := range uint(1) << min(len(indices), maxSubsetBits) {
		var dropouts protocol.IndexSet
		for rest := subset; rest != 0; rest &= rest - 1 {
			dropouts.Add(protocol.Index(indices[bits.TrailingZeros(rest)]))
		}
		if key, _ := constants.computeSum(s.Group, s.GetAllIndices()&^dropouts); HasTargetBit(key.AppendPublic(nil)) {
			return dropouts
		}
	}
	return 0
}
