package dkg_test

import (
	"math"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// cancelTopCommitment changes dealer 1's polynomial so that the joint one loses its top coefficient.
func cancelTopCommitment(s *protocoltest.Session) {
	g, degree := s.Group, int(s.Threshold)-1
	// Divided differences at the points 1 to t end in the top coefficient.
	differences := s.DeriveShares(s.IssueUnanimous())
	for order := 1; order <= degree; order++ {
		inverse := g.NewScalar().Invert(g.NewScalar().SetUint64(uint64(order)))
		for index := range degree - order + 1 {
			differences[index].Subtract(differences[index+1], differences[index]).Multiply(differences[index], inverse)
		}
	}
	top, parsed := differences[0], protocoltest.Require(s.ParseDealing(s.Dealings[0]))
	parsed.Commitments[degree].Subtract(parsed.Commitments[degree], g.NewPoint().MultiplyBase(top))
	body := append(group.AppendPoints(nil, parsed.Commitments[1:]), parsed.Possession...)
	for index, ciphertext := range parsed.Ciphertexts {
		term := g.NewScalar().SetUint64(uint64(math.Pow(float64(index+1), float64(degree))))
		body = ciphertext.Subtract(ciphertext, term.Multiply(term, top)).Append(body)
	}
	s.Dealings[0] = s.SignDealing(1, parsed.Header.Constant, body)
}

func TestIdentityJointCommitmentAbortsTheSession(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		cancelTopCommitment(s)
		disputeRecord := new(protocol.DisputeRecord)
		h.filter = func(e *envelope) {
			if sent, isAnswer := e.Message.(*message.AcknowledgementSubmission); isAnswer {
				disputeRecord.Acknowledgements = append(disputeRecord.Acknowledgements, sent.Acknowledgement)
			}
			substituteDealings(s, e)
		}
		h.startSession(s)
		h.loop.Advance(time.Minute)
		if h.aborts[s.SessionID].Reason != message.AbortInvalidKey {
			t.Fatalf("the abort reason is %d, expected AbortInvalidKey", h.aborts[s.SessionID].Reason)
		}
		var dealings []*protocol.ParsedDealing
		for _, dealing := range s.Dealings {
			dealings = append(dealings, protocoltest.Require(s.ParseDealing(dealing)))
		}
		certificate := &protocol.Certificate{Transcript: s.CombineDealings(dealings),
			Possession: protocoltest.Require(s.AggregatePossession(dealings))}
		record := protocoltest.Require(s.NewKeyRecord(certificate, disputeRecord, h.cluster.VRFKey))
		if s.VerifyKeyRecord(record, h.cluster.Genesis.VRFKey) == nil {
			t.Fatal("VerifyKeyRecord accepted an identity commitment")
		}
	})
}

// rewriteAcknowledgements makes the faulty members accept only the dealers of selectAccepted.
func rewriteAcknowledgements(
	s *protocoltest.Session, e *envelope, faulty protocol.IndexSet, selectAccepted func(protocol.Index) protocol.IndexSet,
) {
	if !isSentBy(s, e, faulty) {
		return
	}
	switch sent := e.Message.(type) {
	case *message.AcknowledgementSubmission:
		var digests protocol.HeaderDigests
		for index, dealing := range s.Dealings {
			digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		}
		member := sent.Acknowledgement.Member
		e.Message = &message.AcknowledgementSubmission{SessionID: s.SessionID,
			Acknowledgement: s.Receivers[member-1].CreateAcknowledgement(selectAccepted(member), &digests, nil)}
	}
}

func TestJustificationForExtraRecipientsDisqualifies(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) {
			rewriteAcknowledgements(s, e, 0b1000000, func(protocol.Index) protocol.IndexSet { return allSeven &^ 0b1 })
			if _, isJustification := e.Message.(*message.JustificationSubmission); isJustification {
				e.Message = &message.JustificationSubmission{SessionID: s.SessionID, Justification: *s.Justify(1, 0b1000010)}
			}
		}
		h.requireKey(s, allSeven&^0b1)
		h.requireEjected(s, 0, 0)
	})
}

func TestFaultyMembersCannotMakeAKeyExceed20KB(t *testing.T) {
	// otherRowsSize covers the replicas' signatures, the opening record and the ledger's indices.
	const maxKeySize, otherRowsSize = 20_000, 1_200
	faulty := protocol.NewIndexRange(10)
	acceptOneHonestDealer := func(member protocol.Index) protocol.IndexSet { return 1 << (9 + member) }
	for name, test := range map[string]struct {
		selectAccepted func(protocol.Index) protocol.IndexSet
		// slow members acknowledge after the justifications are requested, and within the complaint window.
		slow protocol.IndexSet
	}{
		"they accept no dealer":         {selectAccepted: func(protocol.Index) protocol.IndexSet { return 0 }},
		"each accepts another dealer":   {selectAccepted: acceptOneHonestDealer},
		"an honest member is slow also": {acceptOneHonestDealer, 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := protocoltest.NewCluster(31, 31, 21)
			h, s := newHarness(t, cluster), cluster.NewSession(group.Secp256k1)
			h.filter = func(e *envelope) {
				rewriteAcknowledgements(s, e, faulty, test.selectAccepted)
				if _, isAnswer := e.Message.(*message.AcknowledgementSubmission); isAnswer && isSentBy(s, e, test.slow) {
					e.Delay = 200 * time.Millisecond
				}
			}
			record := h.requireKey(s, s.GetAllIndices()&^faulty)
			size := len(wire.Encode(record)) + len(wire.Encode(h.outcomes[s.SessionID].RecoveryData))
			t.Log(size, "bytes")
			if size+otherRowsSize > maxKeySize {
				t.Fatalf("the record and its recovery data have %d bytes, expected at most %d", size, maxKeySize-otherRowsSize)
			}
		})
	}
}
