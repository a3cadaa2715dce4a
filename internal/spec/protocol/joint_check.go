package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// checkWeightSize gives an invalid share a chance of 2^-48 to pass. The weights are drawn after the
// dealings are signed, so nobody can search for them, and every failed attempt ejects its dealers.
const checkWeightSize = 6

// CombinationCheck lets one member test a random linear combination of its shares from several dealers.
// A valid joint share alone would hide invalid shares whose errors cancel. It is as trustworthy as its author.
type CombinationCheck struct {
	// Weights concatenates a little-endian integer per dealer.
	Weights []byte
	// PadCommitment is the weighted sum of the commitments to the pads under which the member's shares are valid.
	PadCommitment []byte
}

// Transcode implements wire.Value.
func (k *CombinationCheck) Transcode(c *wire.Codec) {
	c.Bytes(&k.Weights, MaxCommitteeSize*checkWeightSize)
	c.Bytes(&k.PadCommitment, maxPointSize)
}

// DrawCheckWeights returns the weights of a CombinationCheck.
func DrawCheckWeights(random io.Reader, dealerCount int) ([]byte, error) {
	weights := make([]byte, dealerCount*checkWeightSize)
	if _, err := io.ReadFull(random, weights); err != nil {
		return nil, fmt.Errorf("draw check weights: %w", err)
	}
	return weights, nil
}

func decodeCheckIntegers(encoded []byte) []uint64 {
	integers := make([]uint64, len(encoded)/checkWeightSize)
	for index := range integers {
		var padded [8]byte
		copy(padded[:], getElement(encoded, index, checkWeightSize))
		integers[index] = binary.LittleEndian.Uint64(padded[:])
	}
	return integers
}

func (s *Session) decodeCheckWeights(encoded []byte) dealerWeights {
	integers := decodeCheckIntegers(encoded)
	weights := make(dealerWeights, len(integers))
	for index, integer := range integers {
		weights[index] = s.Group.NewScalar().SetUint64(integer)
	}
	return weights
}

// NewCombinationChecks returns each member's check of at least one dealing, by member index - 1.
func (s *Session) NewCombinationChecks(dealings []*ParsedDealing, encodedWeights []byte) []CombinationCheck {
	combined := group.CombineRows(s.Group, decodeCheckIntegers(encodedWeights), listCommitments(dealings))
	encoded := group.AppendPoints(nil,
		s.computeCombinedPadCommitments(dealings, s.decodeCheckWeights(encodedWeights), combined))
	checks := make([]CombinationCheck, len(s.Members))
	for index := range checks {
		checks[index] = CombinationCheck{Weights: encodedWeights, PadCommitment: getElement(encoded, index,
			s.Group.GetPointSize())}
	}
	return checks
}

// computeCombinedPadCommitments returns, by member index - 1, the weighted sum of the commitments to the pads under
// which the member's shares are valid. combined is the weighted sum of the dealings' commitments.
func (s *Session) computeCombinedPadCommitments(
	dealings []*ParsedDealing, weights dealerWeights, combined vss.Commitments,
) []group.Point {
	ciphertexts := make([]group.Scalar, len(s.Members))
	for member := range s.GetAllIndices().All() {
		ciphertexts[member-1] = weights.combineCiphertexts(s, dealings, member)
	}
	padCommitments := group.MultiplyBaseEachPublic(s.Group, ciphertexts)
	for index, publicShare := range combined.ListPublicShares(s.Group, len(s.Members)) {
		padCommitments[index].Subtract(padCommitments[index], publicShare)
	}
	return padCommitments
}

// VerifyCombination checks this member's pads against a CombinationCheck of the dealings with these headers.
func (r *Receiver) VerifyCombination(headers []Header, check *CombinationCheck) error {
	s := r.Session
	if err := s.validateHeaderOrder(headers); err != nil {
		return err
	}
	if size := len(headers) * checkWeightSize; len(check.Weights) != size {
		return fmt.Errorf("check weights have %d bytes, expected %d", len(check.Weights), size)
	}
	expected, err := s.Group.DecodePoint(check.PadCommitment)
	if err != nil {
		return fmt.Errorf("pad commitment: %w", err)
	}
	if !expected.Equal(s.Group.NewPoint().MultiplyBase(r.combinePads(collectDealers(headers),
		s.decodeCheckWeights(check.Weights)))) {
		return errors.New("the random linear combination of the shares is invalid")
	}
	return nil
}
