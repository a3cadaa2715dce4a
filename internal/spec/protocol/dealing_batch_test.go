package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// shiftPossessionResponse returns a signed dealing whose proof of possession has a response that is off by shift.
func shiftPossessionResponse(s *protocoltest.Session, dealer protocol.Index, shift group.Scalar) *protocol.Dealing {
	dealing := s.Dealings[dealer-1]
	body := slices.Clone(dealing.Body)
	encoded := body[int(s.Threshold)*s.Group.GetPointSize():][:group.ScalarSize]
	response := protocoltest.Require(s.Group.DecodeScalar(encoded))
	response.Add(response, shift).Append(encoded[:0])
	return s.SignDealing(dealer, dealing.Header.Constant, body)
}

func requireSingleResults(t *testing.T, s *protocoltest.Session, dealings []*protocol.Dealing, expectedValidCount int) {
	t.Helper()
	isAuthentic, parsed := s.ValidateDealings(dealings)
	validCount := 0
	for index, dealing := range dealings {
		expectsAuthentic := s.AuthenticateDealing(dealing) == nil
		var expected *protocol.ParsedDealing
		if expectsAuthentic {
			expected, _ = s.ValidateDealing(dealing)
		}
		if isAuthentic[index] != expectsAuthentic || (parsed[index] == nil) != (expected == nil) {
			t.Errorf("dealing %d: authentic %t and well formed %t, expected %t and %t", index, isAuthentic[index],
				parsed[index] != nil, expectsAuthentic, expected != nil)
		}
		if parsed[index] != nil {
			validCount++
		}
	}
	if validCount != expectedValidCount {
		t.Errorf("%d dealings are valid, expected %d", validCount, expectedValidCount)
	}
}

func TestValidateDealingsMatchesSingleValidation(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		cluster := protocoltest.NewCluster(7, 7, 5)
		s := cluster.NewSession(curve)
		one, first := s.Group.NewScalar().SetUint64(1), s.Dealings[0]
		minusOne := s.Group.NewScalar().Negate(one)
		forged, unknown, altered := *first, *first, *first
		forged.Header.Signature[40]++
		unknown.Header.Dealer = 8
		altered.Body = s.Dealings[1].Body
		for name, invalid := range map[string][]*protocol.Dealing{
			"none":             nil,
			"signature":        {&forged},
			"dealer index":     {&unknown},
			"body digest":      {&altered},
			"truncated body":   {s.SignDealing(1, first.Header.Constant, first.Body[1:])},
			"possession":       {shiftPossessionResponse(s, 1, one)},
			"canceling errors": {shiftPossessionResponse(s, 1, one), shiftPossessionResponse(s, 2, minusOne)},
		} {
			t.Run(curve.String()+"/"+name, func(t *testing.T) {
				requireSingleResults(t, s, slices.Concat(s.Dealings[2:4], invalid, s.Dealings[4:]), 5)
				requireSingleResults(t, s, invalid, 0)
			})
		}

		// The last dealing has a valid signature and proof, but its constant term is not the previous public share.
		record := s.IssueUnanimous()
		reshare := cluster.NewReshare(s, record, 0)
		requireSingleResults(t, reshare, reshare.Dealings, 7)
		pointSize := s.Group.GetPointSize()
		constant, body := s.Group.NewPoint().MultiplyBase(one).Append(nil), slices.Clone(reshare.Dealings[0].Body)
		proof := vss.ProvePossession(s.Group, reshare.ComputePossessionLabel(1), one, constant)
		copy(body[(int(s.Threshold)-1)*pointSize:], proof)
		substituted := reshare.SignDealing(1, constant, body)
		requireSingleResults(t, reshare, append(slices.Clone(reshare.Dealings[1:]), substituted), 6)
	}
}

func BenchmarkValidateDealings(b *testing.B) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(31, 31, 21).NewSession(curve)
		for _, batchSize := range []int{1, 31} {
			b.Run(fmt.Sprintf("%v/batch=%d", curve, batchSize), func(b *testing.B) {
				for b.Loop() {
					session := protocoltest.Require(protocol.NewSession(s.Descriptor)) // It has verified no signature.
					for batch := range slices.Chunk(s.Dealings, batchSize) {
						session.ValidateDealings(batch)
					}
				}
			})
		}
	}
}

func TestBuildKeyVerifiesThePossessionOfADealingThatWasOnlyParsed(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		cluster := protocoltest.NewCluster(4, 4, 3)
		s := cluster.NewSession(curve)
		for _, shift := range []uint64{0, 1} {
			s.Dealings[2] = shiftPossessionResponse(s, 3, s.Group.NewScalar().SetUint64(shift))
			d := newCombinedDraft(s)
			_, validated := s.ValidateDealings(s.Dealings[:2])
			copy(d.inputs.Dealings[:], validated)
			key, err := s.BuildKey(&d.KeyDraft, &d.inputs, cluster.VRFKey)
			if shift != 0 {
				requireError(t, err, "proof of possession is invalid")
				continue
			}
			requireSuccess(t, err)
			_, validated = s.ValidateDealings(s.Dealings)
			copy(d.inputs.Dealings[:], validated)
			unchecked := protocoltest.Require(s.BuildKey(&d.KeyDraft, &d.inputs, cluster.VRFKey))
			requireSuccess(t, s.VerifyKeyRecord(unchecked.Record, cluster.Genesis.VRFKey))
			if unchecked.Record.ComputeDigest() != key.Record.ComputeDigest() {
				t.Errorf("%v: validated dealings yield another record", curve)
			}
		}
	}
}
