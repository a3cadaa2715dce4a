package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestRunnerSendsBodiesOnlyToVictimsAndAbsentMembers(t *testing.T) {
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
		if recipients != expected {
			t.Fatalf("members %v were sent bodies, expected %v", recipients.ListIndices(), expected.ListIndices())
		}
	})
}

// The slow justifications keep the dispute open beyond a retransmission.
func TestRejectedDealingsAreNotSentAgain(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		const flooders protocol.IndexSet = 0b1100000
		var bodyCount int
		h.filter = func(e *envelope) {
			switch sent := e.Message.(type) {
			case *message.DisputeUpdate:
				if flooders.Contains(protocol.FindIndex(s.Members, e.To)) {
					rejecting := *sent
					rejecting.Held, e.Message = 0, &rejecting
					bodyCount += len(sent.Dealings)
				}
			case *message.JustificationSubmission:
				e.Delay = 2 * time.Second
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Minute)
		if h.outcomes[s.SessionID].Record == nil || bodyCount > 2*len(s.Members) {
			t.Fatalf("the flooders were sent %d bodies, expected a key and at most %d", bodyCount, 2*len(s.Members))
		}
	})
}
