package dkg_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// requestJustification reports whether dealer 1 justifies for the leader, which confirms the session itself.
func (h *harness) requestJustification(s *protocoltest.Session) (isJustified bool) {
	h.filter = func(e *envelope) {
		_, isJustification := e.Message.(*message.JustificationSubmission)
		isJustified = isJustified || isJustification
	}
	leader, dealer := endpoint{h, h.leader}, s.GetDealer(1).SigningKey
	leader.Send(dealer, &message.DisputeUpdate{Signed: s.Signed, Recipients: 0b10,
		Approval: protocoltest.ApproveRunner(h.cluster.Genesis, s.Descriptor, 0)})
	leader.Send(dealer,
		&message.SessionConfirmation{SessionQuery: message.SessionQuery{SessionID: s.SessionID, OpenIndex: s.OpenIndex}})
	h.loop.Advance(10 * linkDelay)
	return isJustified
}

func TestDealerJustifiesOnlyInAnOpenSession(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) { e.Message = nil }
		h.startSession(s)
		if !h.requestJustification(s) {
			t.Fatal("the dealer did not justify in the open session")
		}
		h.requireKey(s, allSeven)
		if h.requestJustification(s) {
			t.Fatal("the dealer justified in the closed session")
		}
		h.restartMember(h.cluster.Operators[0])
		if h.requestJustification(s) {
			t.Fatal("the dealer justified in the closed session after a restart")
		}
		h.members[s.GetDealer(1).SigningKey].HandleOutcome(&protocol.Outcome{LedgerIndex: s.OpenIndex})
		later := h.cluster.NewSession(s.Curve)
		h.requireKey(later, allSeven)
		if h.requestJustification(later) {
			t.Fatal("the dealer justified in a session whose outcome it remembers")
		}
	})
}
