package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// requestJustification reports whether dealer 1 justifies for the leader, which confirms the session itself.
func (h *harness) requestJustification(s *protocoltest.Session) (isJustified bool) {
	h.filter = func(e *envelope) {
		_, isJustification := e.Message.(*message.JustificationSubmission)
		isJustified = isJustified || isJustification
	}
	leader, dealer := endpoint{h, h.leader}, s.GetDealer(1).SigningKey
	leader.Send(dealer, &message.DisputeUpdate{Signed: s.Signed, Recipients: 0b10})
	leader.Send(dealer,
		&message.SessionConfirmation{SessionQuery: message.SessionQuery{SessionID: s.SessionID, OpenIndex: s.OpenIndex}})
	h.loop.Advance(10 * linkDelay)
	return isJustified
}

func TestDealerJustifiesOnlyInAnOpenSession(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) { e.Message = nil }
		if h.startSession(s); !h.requestJustification(s) {
			t.Fatal("the dealer did not justify in the open session")
		}
		if h.requireKey(s, allSeven); h.requestJustification(s) {
			t.Fatal("the dealer justified in the closed session")
		}
		if h.restartMember(h.cluster.Operators[0]); h.requestJustification(s) {
			t.Fatal("the dealer justified in the closed session after a restart")
		}
		h.members[s.GetDealer(1).SigningKey].HandleOutcome(&protocol.Outcome{LedgerIndex: s.OpenIndex})
		later := h.cluster.NewSession(s.Curve)
		if h.requireKey(later, allSeven); h.requestJustification(later) {
			t.Fatal("the dealer justified in a session whose outcome it remembers")
		}
	})
}

// The check is that of the valid dealings, so it matches the member's pads.
func TestForgedCombinationCheckMakesNoMemberAcceptAnInvalidShare(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	cluster.Genesis.ProtocolVersion = protocol.VersionJointCheck
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	weights := protocoltest.Require(protocol.DrawCheckWeights(protocoltest.NewRandom("weights"), 1))
	valid := protocoltest.Require(s.ParseDealing(s.Dealings[0]))
	check := s.NewCombinationChecks([]*protocol.ParsedDealing{valid}, weights)[6]
	encoded := message.Append(nil,
		&message.DisputeUpdate{Signed: s.Signed, Held: 0b1, Dealings: []protocol.Dealing{*s.CorruptShares(1, allSeven, 1)}})
	// The encoding ends with an absent check and no recipients.
	encoded = append(wire.Append(append(encoded[:len(encoded)-2], 1), &check), 0)
	endpoint{h, h.leader}.Send(s.GetMember(7).SigningKey, protocoltest.Require(message.Decode(encoded)))
	h.loop.Advance(time.Second)
	h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
}
