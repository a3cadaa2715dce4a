package protocol

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// ValidateDealings reports for each dealing whether AuthenticateDealing accepts it, and if so, what ValidateDealing
// returns: nil for a malformed one. It checks single signatures or proofs only if their batch fails.
func (s *Session) ValidateDealings(dealings []*Dealing) (isAuthentic []bool, parsed []*ParsedDealing) {
	isAuthentic, parsed = s.authenticateDealings(dealings), make([]*ParsedDealing, len(dealings))
	var candidates []*ParsedDealing
	for index, dealing := range dealings {
		if !isAuthentic[index] {
			continue
		}
		if candidate, err := s.ParseDealing(dealing); err == nil {
			parsed[index], candidates = candidate, append(candidates, candidate)
		}
	}
	areAllValid := len(candidates) > 1 && s.verifyConstants(candidates) == nil
	for index, candidate := range parsed {
		if candidate != nil && (areAllValid || s.verifyConstant(candidate) == nil) {
			candidate.validatedIn = s
		} else {
			parsed[index] = nil
		}
	}
	return isAuthentic, parsed
}

// verifyConstants is verifyConstant for all of dealings, at a lower cost.
func (s *Session) verifyConstants(dealings []*ParsedDealing) error {
	count := len(dealings)
	claims, dealers, constants := make([]vss.PossessionClaim, count), make([]int, count), make([]group.Point, count)
	for index, dealing := range dealings {
		dealers[index], constants[index] = int(dealing.Header.Dealer), dealing.Commitments[0]
		claims[index] = vss.PossessionClaim{Label: s.ComputePossessionLabel(dealing.Header.Dealer),
			Public: dealing.Header.Constant, Proof: dealing.Possession, Point: constants[index], Hint: dealing.PossessionHint}
	}
	if count > 0 && !vss.VerifyPossessionBatch(s.Group, claims) {
		return errors.New("a dealer's proof of possession is invalid")
	}
	return s.checkResharedConstants(dealers, constants)
}

// SelectAuthenticHeaders removes the headers that VerifyHeader refuses. Their dealer indices must be valid.
func (s *Session) SelectAuthenticHeaders(headers []*Header) []*Header {
	var batch signature.Batch
	for _, header := range headers {
		batch.Add(s.GetDealer(header.Dealer).SigningKey, s.ComputeHeaderDigest(header), header.Signature)
	}
	if len(headers) > 1 && batch.Verify() {
		return headers
	}
	return slices.DeleteFunc(headers, func(header *Header) bool { return s.VerifyHeader(header) != nil })
}

func (s *Session) authenticateDealings(dealings []*Dealing) []bool {
	batch := s.verified.NewBatch()
	isAuthentic := make([]bool, len(dealings))
	for index, dealing := range dealings {
		header := &dealing.Header
		isAuthentic[index] = s.GetAllIndices().Contains(header.Dealer) && dealing.checkBodyDigest() == nil
		if isAuthentic[index] {
			batch.Add(s.GetDealer(header.Dealer).SigningKey, s.ComputeHeaderDigest(header), header.Signature)
			batch.SetHint(header.Signature, dealing.SignatureHint)
		}
	}
	if len(dealings) > 1 && batch.Verify() {
		return isAuthentic
	}
	for index, dealing := range dealings {
		isAuthentic[index] = isAuthentic[index] && s.VerifyHeader(&dealing.Header) == nil
	}
	return isAuthentic
}
