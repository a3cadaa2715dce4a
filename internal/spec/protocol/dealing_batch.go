package protocol

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// ValidateDealings reports for each dealing whether AuthenticateDealing accepts it, and if so, what ValidateDealing
// returns: nil for a malformed one. It checks single signatures or proofs only if their batch fails.
func (s *Session) ValidateDealings(dealings []*Dealing) (isAuthentic []bool, parsed []*ParsedDealing) {
	isAuthentic, parsed = s.authenticateDealings(dealings), make([]*ParsedDealing, len(dealings))
	var labels, constants, proofs [][]byte
	var points []group.Point
	for index, dealing := range dealings {
		if !isAuthentic[index] {
			continue
		}
		candidate, err := s.ParseDealing(dealing)
		if err != nil || s.checkResharedConstant(dealing.Header.Dealer, candidate.Commitments[0]) != nil {
			continue
		}
		parsed[index], points = candidate, append(points, candidate.Commitments[0])
		labels = append(labels, s.ComputePossessionLabel(dealing.Header.Dealer))
		constants, proofs = append(constants, dealing.Header.Constant), append(proofs, candidate.Possession)
	}
	areAllValid := len(proofs) > 1 && vss.VerifyPossessionBatch(s.Group, labels, constants, proofs, points)
	for index, candidate := range parsed {
		if candidate != nil && (areAllValid || s.verifyPossession(candidate)) {
			candidate.validatedIn = s
		} else {
			parsed[index] = nil
		}
	}
	return isAuthentic, parsed
}

func (s *Session) authenticateDealings(dealings []*Dealing) []bool {
	batch := s.verified.NewBatch()
	isAuthentic := make([]bool, len(dealings))
	for index, dealing := range dealings {
		header := &dealing.Header
		isAuthentic[index] = s.GetAllIndices().Contains(header.Dealer) && dealing.checkBodyDigest() == nil
		if isAuthentic[index] {
			batch.Add(s.GetDealer(header.Dealer).SigningKey, s.ComputeHeaderDigest(header), header.Signature)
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
