package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestRejectedVerdictDoesNotDiscardOtherEvidenceAgainstTheCulprit(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	foreignDescriptor := *s.Descriptor
	foreignDescriptor.ClusterID[0]++
	foreign := *s
	foreign.Session = protocoltest.Require(protocol.NewSession(&foreignDescriptor))

	// The culprit's evidence against itself passes Judge, but the ledger rejects its cluster ID.
	culprit := s.GetDealer(1).SigningKey
	h.arbiter.HandleMessage(culprit, &message.EvidenceSubmission{Culprit: culprit,
		Evidence: *foreign.NewDealingEvidence(foreign.SignDealing(1, nil, nil))})
	h.arbiter.HandleMessage(s.GetMember(2).SigningKey, &message.EvidenceSubmission{Culprit: culprit,
		Evidence: *s.NewDealingEvidence(s.SignDealing(1, nil, nil))})
	h.loop.Advance(time.Second)
	h.requireEjected(s, 0b1, protocol.OffenseMalformedDealing)
}

func TestComplaintNeedsNoExchangeProofsInTheDealRequest(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		s.Dealings[0] = s.CorruptShares(1, 0b10, 1)
		stripped := *s.Signed
		stripped.ExchangeProofs = nil
		h.filter = func(e *envelope) {
			if _, isRequest := e.Message.(*message.DealRequest); isRequest {
				e.Message = &message.DealRequest{Signed: &stripped}
			}
			substituteDealings(s, e)
		}
		h.requireKey(s, allSeven&^0b1)
		h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
	})
}

// answersDealRequest reports whether member 1 answers a replica's request.
func (h *harness) answersDealRequest(replica int, signed *protocol.SignedDescriptor) bool {
	previousCount := h.messageCount
	h.members[signed.Descriptor.Members[0].SigningKey].HandleMessage(h.cluster.Genesis.Referees[replica].Key,
		&message.DealRequest{Signed: signed})
	return h.messageCount > previousCount
}

func TestMemberRefusesAReplayedDescriptor(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	h.requireKey(s, allSeven)
	if h.answersDealRequest(0, s.Signed) || !h.answersDealRequest(0, cluster.NewSession(group.Ed25519).Signed) {
		t.Fatal("expected a dealing for the new session and none for the closed one")
	}
}

func TestForgedDescriptorsSuspendOnlyTheirReplica(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	forged := *s.Signed
	forged.Descriptor.SessionID[0]++
	forged.Descriptor.OpenIndex = 1000
	h.members[s.GetMember(1).SigningKey].HandleOutcome(&protocol.Outcome{LedgerIndex: 1})
	for range 1100 {
		h.answersDealRequest(0, &forged)
	}
	if h.answersDealRequest(0, s.Signed) || !h.answersDealRequest(1, s.Signed) {
		t.Fatal("expected an answer to the second replica only")
	}
	h.loop.Advance(time.Second)
	if !h.answersDealRequest(0, s.Signed) {
		t.Fatal("the first replica is still suspended after 1 s")
	}
}

func TestReplayedDescriptorsCannotEvictSessions(t *testing.T) {
	cluster := protocoltest.NewCluster(8, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	member, nonMember := h.members[s.GetMember(1).SigningKey], h.members[cluster.Genesis.Operators[7].SigningKey]
	refereeKey := protocoltest.NewKey(cluster.Genesis.Referees[0].Name)
	member.HandleOutcome(&protocol.Outcome{LedgerIndex: s.OpenIndex})
	for attempt := range uint32(1100) {
		replayed := *s.Signed
		replayed.Descriptor.SessionID = protocol.DeriveSessionID(s.VaultHash, 0, attempt)
		replayed.Approvals = []protocol.Approval{
			{Signature: refereeKey.Sign(protocol.ComputeApprovalDigest(replayed.Descriptor.ComputeContext()))}}
		member.HandleMessage(h.leader, &message.DealRequest{Signed: &replayed})
		nonMember.HandleMessage(h.leader, &message.DealRequest{Signed: &replayed})
	}
	if member.GetSessionCount() != 1024 || nonMember.GetSessionCount() != 0 {
		t.Fatalf("the member holds %d sessions and the other operator %d, expected half of the limit (1024) and 0",
			member.GetSessionCount(), nonMember.GetSessionCount())
	}
}

func TestMemberRefusesASessionOfAnEarlierVersion(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	cluster.Genesis.ProtocolVersion = protocol.Version5
	if newHarness(t, cluster).answersDealRequest(0, cluster.NewSession(group.Ed25519).Signed) {
		t.Fatal("the member dealt")
	}
}
