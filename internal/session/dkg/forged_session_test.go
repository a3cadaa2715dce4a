package dkg_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// forgeSession returns a changed copy of s that only the second replica has signed.
func forgeSession(h *harness, s *protocoltest.Session, change func(*protocol.Descriptor)) *protocoltest.Session {
	forged, signed := *s, *s.Signed
	change(&signed.Descriptor)
	forged.Session, forged.Signed = protocoltest.Require(protocol.NewSession(&signed.Descriptor)), &signed
	key := protocoltest.NewKey(h.cluster.Genesis.Referees[1].Name)
	signed.Approvals = []protocol.Approval{{Signer: 1,
		Signature: key.Sign(protocol.ComputeApprovalDigest(forged.Context))}}
	return &forged
}

func TestForgedDescriptorsHideNoEquivocation(t *testing.T) {
	for name, forgedCount := range map[string]uint32{"replacement": 1, "eviction": 2100} {
		t.Run(name, func(t *testing.T) {
			cluster := protocoltest.NewCluster(4, 4, 3)
			h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
			victim := h.members[s.GetMember(2).SigningKey]
			victim.HandleMessage(h.leader, &message.DisputeUpdate{Signed: s.Signed,
				Dealings: []protocol.Dealing{*s.Dealings[0]}})
			for attempt := range forgedCount {
				forged := forgeSession(h, s, func(d *protocol.Descriptor) {
					d.OpenIndex++
					if forgedCount > 1 {
						d.SessionID = protocol.DeriveSessionID(d.VaultHash, 0, attempt+1)
					}
				})
				victim.HandleMessage(cluster.Genesis.Referees[1].Key, &message.DisputeUpdate{Signed: forged.Signed})
			}
			if count := victim.GetSessionCount(); count > 2049 {
				t.Errorf("the member holds %d sessions, expected at most 2049", count)
			}
			victim.HandleOutcome(&protocol.Outcome{Descriptor: *s.Descriptor,
				AbortedHeaders: []protocol.Header{s.CorruptShares(1, 0b100, 1).Header}})
			h.loop.Advance(time.Second)
			h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
		})
	}
}

func TestInventedCulpritsAreBoundedAndHideNoEvidence(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	victim, reportCount := h.members[s.GetMember(2).SigningKey], 0
	h.filter = func(e *envelope) {
		if _, isEvidence := e.Message.(*message.EvidenceSubmission); isEvidence && e.To == h.leader {
			reportCount++
		}
	}
	var forged *protocoltest.Session
	for index := range 300 {
		key := protocoltest.NewKey(strconv.Itoa(index))
		forged = forgeSession(h, s, func(d *protocol.Descriptor) {
			d.Members = slices.Clone(d.Members)
			d.Members[0].SigningKey = key.GetPublicKey()
		})
		header := protocol.Header{Dealer: 1, BodyDigest: protocol.ComputeBodyDigest(nil)}
		header.Signature = key.Sign(forged.ComputeHeaderDigest(&header))
		victim.HandleMessage(cluster.Genesis.Referees[1].Key,
			&message.DisputeUpdate{Signed: forged.Signed, Dealings: []protocol.Dealing{{Header: header}}})
	}
	if reportCount != 256 {
		t.Fatalf("the member reported %d culprits, expected 256", reportCount)
	}
	victim.HandleOutcome(&protocol.Outcome{Descriptor: *forged.Descriptor})
	if reportCount != 257 {
		t.Fatalf("the member reported %d culprits after the last session's outcome, expected 257", reportCount)
	}
}

func TestJudgeReplacesAForgedSession(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	s := cluster.NewSession(group.Ed25519)
	judge := dispute.NewJudge(dispute.JudgeConfig{SetHold: func(protocol.SessionID, bool) {}})
	judge.StartSession(forgeSession(newHarness(t, cluster), s, func(d *protocol.Descriptor) { d.OpenIndex++ }).Session)
	judge.StartSession(s.Session)
	if !judge.HasEvidenceAllowance(getDirectSource(s.GetMember(2).SigningKey),
		&message.EvidenceSubmission{Evidence: *s.NewDealingEvidence(s.SignDealing(1, nil, nil))}) {
		t.Error("a member of the ledger's session has no evidence allowance")
	}
}

func TestDealerSignsNoInvalidJustification(t *testing.T) {
	s := protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519)
	// The commitments of another dealer stand for a faulty computation.
	faulty := s.SignDealing(1, s.Dealings[1].Header.Constant, s.Dealings[1].Body)
	_, err := s.Dealers[0].CreateJustification(faulty, 0b1000, protocoltest.NewRandom("justification"))
	if err == nil || !strings.Contains(err.Error(), "verify own justification") {
		t.Errorf("the error is %v, expected a failed verification", err)
	}
}

func TestRunnerTakesADealingOnlyFromItsDealer(t *testing.T) {
	h, s, _ := startRecording(t)
	h.startSession(s)
	for _, sender := range []protocol.Index{2, 1} {
		h.arbiter.HandleMessage(s.GetDealer(sender).SigningKey, newDealResponse(s, 1))
		h.loop.Advance(100 * time.Millisecond)
		if missing := h.arbiter.Runner.ListProgress()[0].MissingMembers; missing.Contains(1) != (sender != 1) {
			t.Errorf("after dealer %d sent dealing 1, the missing members are %v", sender, missing.ListIndices())
		}
	}
}

// The outcome stream can overtake the link of an honest replica that runs disputes.
func TestUpdatesOfClosedSessionsDoNotExhaustTheQuota(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	receiver, replica := h.members[s.GetMember(2).SigningKey], cluster.Genesis.Referees[1].Key
	var previousCount int
	const closedCount = 2100
	for attempt := range uint32(closedCount + 1) {
		next := forgeSession(h, s, func(d *protocol.Descriptor) {
			d.OpenIndex, d.SessionID = d.OpenIndex+uint64(attempt), protocol.DeriveSessionID(d.VaultHash, 0, attempt)
		})
		if attempt < closedCount {
			receiver.HandleOutcome(&protocol.Outcome{Descriptor: *next.Descriptor})
		}
		previousCount = receiver.GetSessionCount()
		receiver.HandleMessage(replica, &message.DisputeUpdate{Signed: next.Signed})
	}
	if receiver.GetSessionCount() != previousCount+1 {
		t.Errorf("the member refused an open session while it held %d closed ones", previousCount)
	}
}
