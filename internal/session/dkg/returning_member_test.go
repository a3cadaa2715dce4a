package dkg_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestReturnOfAnUnresponsiveMemberExcludesNobodyAndRestoresUnanimity(t *testing.T) {
	h := newHarnessWithUnresponsiveMember(t)
	h.filter = func(*envelope) {}
	for sessionIndex := range 4 {
		if record := h.requireKey(h.cluster.NewSession(group.Ed25519), allSeven); record.Dispute != nil && sessionIndex >= 1 {
			t.Fatalf("session %d is disputed, expected at most one dispute", sessionIndex)
		}
	}
}

func TestEachOfTwoSlowVictimsDisqualifiesItsDealer(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	s := h.cluster.NewSession(group.Ed25519)
	s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b1000000, 1), s.CorruptShares(2, 0b0100000, 1)
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		if isSentBy(s, e, 0b1100000) {
			e.Delay = dkg.MinComplaintWindow - 10*linkDelay
		}
	}
	h.requireKey(s, 0b1111100)
	h.requireEjected(s, 0b11, protocol.OffenseInvalidShare)
}
