package dkg_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Dealer 1 sends a valid body under a signed header with another body digest.
func TestCoordinatorSumsNoBodyThatDiffersFromItsHeader(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		mismatched := *s.CorruptShares(1, 0b100, 1)
		mismatched.Body, s.Dealings[0] = s.Dealings[0].Body, &mismatched
		h.filter = func(e *envelope) {
			substituteDealings(s, e)
			if _, isProposal := e.Message.(*message.JointProposal); isProposal {
				t.Fatal("the coordinator sent a proposal")
			}
		}
		h.requireKey(s, allSeven&^0b1)
		h.requireEjected(s, 0, 0)
	})
}
