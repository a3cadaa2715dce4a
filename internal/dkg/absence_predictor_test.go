package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
)

// runSilentSession returns the duration of a new session in which the given members send nothing.
func (h *harness) runSilentSession(silent protocol.IndexSet) time.Duration {
	s, startTime := h.cluster.NewSession(group.Ed25519), h.loop.Now()
	h.filter = func(e *envelope) { dropFrom(s, e, silent) }
	h.requireKey(s, allSeven&^silent)
	return h.closeTime - startTime
}

// newTrainedHarness returns a harness whose two coordinators each expect two missing dealings.
func newTrainedHarness(t *testing.T) *harness {
	t.Parallel()
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	for range 2 * 16 {
		if duration := h.runSilentSession(0b11); duration < dkg.MinGracePeriod+dkg.MinComplaintWindow {
			t.Fatalf("a session closed after %v, before 16 grace periods had expired", duration)
		}
	}
	return h
}

func TestPersistentSilenceCostsOnlyTheComplaintWindow(t *testing.T) {
	if duration := newTrainedHarness(t).runSilentSession(0b1010); duration < dkg.MinComplaintWindow ||
		duration > dkg.MinComplaintWindow+20*linkDelay {
		t.Fatalf("closed after %v, expected one complaint window (%v)", duration, dkg.MinComplaintWindow)
	}
}

func TestOneMispredictionExcludesNobodyAndRestoresTheGracePeriod(t *testing.T) {
	h := newTrainedHarness(t)
	h.filter = func(*envelope) {}
	for sessionIndex := range 4 {
		if record := h.requireKey(h.cluster.NewSession(group.Ed25519),
			allSeven); (record.Dispute != nil) != (sessionIndex < 2) {
			t.Fatalf("session %d: disputed is %t, expected one dispute per coordinator", sessionIndex, record.Dispute != nil)
		}
	}
}

// The faulty members train the coordinators by silence, then deal first, so that the dispute starts without their slow
// victims.
func TestEarlyDisputeKeepsTheVictimsComplaintWindow(t *testing.T) {
	h := newTrainedHarness(t)
	s := h.cluster.NewSession(group.Ed25519)
	s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b1000000, 1), s.CorruptShares(2, 0b0100000, 1)
	h.filter = func(e *envelope) {
		if substituteDealings(s, e); isSentBy(s, e, 0b1100000) {
			e.Delay = dkg.MinComplaintWindow - 10*linkDelay
		}
	}
	h.requireKey(s, 0b1111100)
	h.requireEjected(s, 0b11, protocol.OffenseInvalidShare)
}
