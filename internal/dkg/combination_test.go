package dkg_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
)

func TestBusyRunnerSendsBodiesOnlyToVictimsAndAbsentMembers(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		s.Dealings[0] = s.CorruptShares(1, 0b0000100, 1)
		var recipients protocol.IndexSet
		h.filter = func(e *envelope) {
			if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && len(update.Dealings) > 0 {
				recipients.Add(protocol.FindIndex(s.Members, e.To))
			}
			substituteDealings(s, e)
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111110)
		h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
		expected := protocol.IndexSet(0b1000100)
		if !h.arbiter.IsBusy {
			expected = allSeven
		}
		if recipients != expected {
			t.Fatalf("members %v were sent bodies, expected %v", recipients.ListIndices(), expected.ListIndices())
		}
	})
}

// No verifier of an earlier version would check the combination.
func TestMemberAcknowledgesHeadersOnlyFromVersion4(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		hasAcknowledged := false
		h.filter = func(e *envelope) {
			if sent, isAcknowledgement := e.Message.(*message.AcknowledgementSubmission); isAcknowledgement {
				hasAcknowledged = sent.Acknowledgement.Accepted != 0
			}
		}
		h.handlers[s.GetMember(2).SigningKey](h.leader,
			&message.DisputeUpdate{Signed: s.Signed, Held: 0b1, Headers: []protocol.Header{s.Dealings[0].Header}})
		if hasAcknowledged != (s.Version >= protocol.Version4) {
			t.Fatalf("hasAcknowledged is %t", hasAcknowledged)
		}
	})
}
