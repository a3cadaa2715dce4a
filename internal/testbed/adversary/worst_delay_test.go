package adversary

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

func TestWorstDelayGivesNoEvidence(t *testing.T) { requireNoEvidence(t, cheat.WorstDelay) }

func TestWorstCostGivesNoEvidence(t *testing.T) { requireNoEvidence(t, cheat.WorstCost) }

func requireNoEvidence(t *testing.T, behavior cheat.Behavior) {
	runVariants(t, behavior, cheaterNames, 2, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.requireKey(s)
		record := s.IssueUnanimous()
		h.previousShares = s.DeriveShares(record)
		requireEqual(t, "public key", h.requireKey(h.cluster.NewReshare(s, record, 2)).PublicKey, record.PublicKey)
		requireEqual(t, "verdict count", len(h.verdicts), 0)
		requireEqual(t, "injected cheats", h.listReporters(cheat.StageInjected), cheaterNames)
	})
}

// A failure means that the timers have changed, and that worst-delay must adopt the behavior that is now slower.
func TestNoBehaviorDelaysLongerThanWorstDelay(t *testing.T) {
	t.Parallel()
	measureSession := func(behavior cheat.Behavior, seed uint64) time.Duration {
		cluster := protocoltest.NewCluster(10, 10, 7)
		h := newHarness(t, cluster, seed, cheat.Group{Behavior: behavior, PerCommittee: 3, Probability: 1})
		h.runSession(cluster.NewSession(group.Ed25519))
		return h.loop.Now()
	}
	var worstDuration time.Duration
	for seed := range uint64(4) { // The seed selects the variant.
		worstDuration = max(worstDuration, measureSession(cheat.WorstDelay, seed))
	}
	for _, behavior := range cheat.ListUnprovableBehaviors() {
		if duration := measureSession(behavior, 1); duration > worstDuration {
			t.Errorf("a session takes %v with %s, and only %v with worst-delay", duration, behavior, worstDuration)
		}
	}
}

func TestGroupIsHonestAfterItsEnd(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h := newHarness(t, cluster, 1,
		cheat.Group{Behavior: cheat.Silent, Nodes: cheaterNames, Probability: 1, EndSeconds: 1})
	h.loop.Advance(time.Second)
	if record := h.requireKey(cluster.NewSession(group.Ed25519)); record.Dispute != nil || len(h.events) > 0 {
		t.Fatalf("the session was disputed, with events %v", h.events)
	}
}
