package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestEvidenceBeyondTheJudgmentLimitStillDisqualifies(t *testing.T) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	h, sessions := newHarness(t, cluster), map[protocol.SessionID]*protocoltest.Session{}
	h.filter = func(e *envelope) {
		switch sent := e.Message.(type) {
		case *message.DealResponse:
			substituteDealings(sessions[sent.SessionID], e)
		case *message.JustificationSubmission:
			substituteDealings(sessions[sent.SessionID], e)
		}
	}
	// The first three sessions occupy all 24 of member 31's judgments when it finds dealer 9's invalid share.
	var last *protocoltest.Session
	for _, cheaters := range []protocol.IndexSet{0xff, 0xff, 0xff, 0x100} {
		last = cluster.NewSession(group.Ed25519)
		for dealer := range cheaters.All() {
			last.Dealings[dealer-1] = last.CorruptShares(dealer, 1<<30, 1)
		}
		sessions[last.SessionID] = last
		h.startSession(last)
	}
	h.requireKey(last, last.GetAllIndices()&^0x1ff)
	h.requireEjected(last, 0x1ff, protocol.OffenseInvalidShare)
}

func getDirectSource(accuser signature.PublicKey) dispute.EvidenceSource {
	return dispute.EvidenceSource{Accuser: accuser}
}

func TestFalseEvidenceEndsTheAllowance(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	accuseDealer := func(dealer protocol.Index) *message.EvidenceSubmission {
		return &message.EvidenceSubmission{Culprit: s.GetDealer(dealer).SigningKey,
			Evidence: *s.NewDealingEvidence(s.Dealings[dealer-1])}
	}
	h.startSession(s)
	falseAccuser := s.GetMember(7).SigningKey
	h.arbiter.HandleMessage(falseAccuser, accuseDealer(1))
	if h.arbiter.HasEvidenceAllowance(getDirectSource(falseAccuser), accuseDealer(1)) ||
		!h.arbiter.HasEvidenceAllowance(getDirectSource(falseAccuser), accuseDealer(2)) {
		t.Fatal("expected one allowance per dealer")
	}
	h.loop.Advance(linkDelay)
	if h.arbiter.HasEvidenceAllowance(getDirectSource(falseAccuser), accuseDealer(2)) ||
		!h.arbiter.HasEvidenceAllowance(getDirectSource(s.GetMember(6).SigningKey), accuseDealer(2)) {
		t.Fatal("expected only the false accuser to lose its allowance")
	}
	h.requireKey(s, allSeven)
}

func TestUndecidedVerdictIsRetriedBeforeTheSessionCloses(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		s.Dealings[0], h.undecidedVerdictCount = s.CorruptShares(1, 0b10000, 1), 50
		h.filter = func(e *envelope) { substituteDealings(s, e) }
		h.requireKey(s, allSeven&^0b1)
		h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
	})
}

func TestMemberRepeatsItsEvidenceToANewLeader(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		const failoverTime = 100 * time.Millisecond
		s.Dealings[0] = s.CorruptShares(1, 0b10000, 1)
		h.filter = func(e *envelope) {
			if _, isEvidence := e.Message.(*message.EvidenceSubmission); isEvidence && h.loop.Now() < failoverTime {
				e.Message = nil
			}
			substituteDealings(s, e)
		}
		h.loop.Schedule(failoverTime, func() {
			h.restartLeader()
			h.startSession(s)
		})
		h.requireKey(s, allSeven&^0b1)
	})
}

// withholdFromLeader drops every message to the leader, other than late headers and evidence from startTime on.
func (h *harness) withholdFromLeader(e *envelope, startTime time.Duration) {
	switch e.Message.(type) {
	case *message.LateHeader, *message.EvidenceSubmission:
		if h.loop.Now() >= startTime {
			return
		}
	}
	if e.To == h.leader {
		e.Message = nil
	}
}

func TestLateHeadersAreResentUntilRecordedOnce(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) { h.withholdFromLeader(e, 5*time.Minute) }
		update := &message.DisputeUpdate{Signed: s.Signed, Headers: s.IssueUnanimous().Headers}
		for _, member := range s.Members { // An earlier runner has served the headers.
			h.handlers[member.SigningKey](h.cluster.Genesis.Referees[1].Key, update)
		}
		h.startSession(s)
		h.loop.Advance(6 * time.Minute)
		settledCount := h.messageCount
		h.loop.Advance(time.Minute)
		if h.lateHeaderCount != 7 || h.messageCount != settledCount {
			t.Fatalf("%d proposals and %d further messages, expected 7 and 0", h.lateHeaderCount, h.messageCount-settledCount)
		}
	})
}

func TestMemberThatIsCutOffForAnHourConvictsAnEquivocator(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		victim, other := s.GetMember(7).SigningKey, s.CorruptShares(1, 0b1, 1)
		h.cutOff[victim] = true
		h.filter = func(e *envelope) {
			showHeader(s, e, 0b1000000, other)
			if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && len(update.Dealings) > 0 && e.To == victim {
				e.Message = nil
			}
		}
		h.requireKey(s, 0b0111111)
		h.loop.Advance(time.Hour)
		h.members[victim].HandleOutcome(h.outcomes[s.SessionID])
		h.loop.Advance(time.Second)
		h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
	})
}
