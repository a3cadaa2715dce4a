package dkg_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Dealer 1 sends a valid body under a signed header with another body digest.
func TestRunnerServesNoValidBodyUnderAnotherHeader(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		mismatched := *s.CorruptShares(1, 0b100, 1)
		mismatched.Body, s.Dealings[0] = s.Dealings[0].Body, &mismatched
		h.filter = func(e *envelope) {
			substituteDealings(s, e)
			if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && update.Held.Contains(1) {
				t.Fatal("the runner served the dealing")
			}
		}
		h.requireKey(s, allSeven&^0b1)
		h.requireEjected(s, 0, 0)
	})
}

// A body that its dealer has not signed is no evidence, so no member may get a share from it.
func TestRunnerServesNoBodyThatDiffersFromItsHeader(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	s := h.cluster.NewSession(group.Ed25519)
	h.filter = func(e *envelope) {
		switch sent := e.Message.(type) {
		case *message.DealResponse:
			if isSentBy(s, e, 0b1) {
				changed := *sent
				changed.Dealing.Body = slices.Clone(sent.Dealing.Body)
				changed.Dealing.Body[len(changed.Dealing.Body)-group.ScalarSize] ^= 1
				e.Message = &changed
			}
		case *message.DisputeUpdate:
			if sent.Held.Contains(1) {
				t.Error("the runner served the dealing")
			}
		}
	}
	h.requireKey(s, 0b1111110)
}
