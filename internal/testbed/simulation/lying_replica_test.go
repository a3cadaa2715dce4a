package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// newLyingSimulation has no faults and no other cheater. Its lying replica leads from 10 s to 20 s.
func newLyingSimulation(t *testing.T) *simulation {
	t.Parallel()
	return newLyingSimulationOfSeed(0)
}

func newLyingSimulationOfSeed(seed uint64) *simulation {
	s := newSimulation(seed, Options{HasLyingReplica: true})
	s.coalition = coalition{simulation: s, plan: cheat.Plan{StartTime: startTime}}
	for _, n := range s.nodes {
		n.isCheater = false
	}
	s.addCheaters(cheat.LyingReplica, 1, s.referees[3])
	return s
}

func (s *simulation) scheduleCreate(start time.Duration) {
	s.pendingRequestCount++
	s.clock.Schedule(start, func() {
		s.attemptRequest(request{owner: log.Owner{Tenant: s.genesis.Tenants[0].Name,
			VaultID: fmt.Sprint("at-", int64(start))}, curve: group.Ed25519})
	})
}

func (s *simulation) requireAttacks(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if s.attackCounts[name] == 0 {
			t.Errorf("the attacks are %v, expected %s", s.attackCounts, name)
		}
	}
}

func TestLyingLeaderCannotSkipAReturnedOperator(t *testing.T) {
	s := newLyingSimulation(t)
	s.clock.Schedule(8*time.Second, func() {
		s.restartNode(s.operators[0], 3*time.Second)
	})
	s.scheduleCreate(17 * time.Second)
	s.requirePromises(t)
	s.requireAttacks(t, "take-leadership")
	if len(s.chosenSessions) == 0 {
		t.Error("no draw skipped the returned operator")
	}
}

func TestLyingLeaderCannotSkipAnOperatorWithAnOldObservation(t *testing.T) {
	s := newLyingSimulation(t)
	s.scheduleCreate(3 * time.Second)
	s.clock.Schedule(11*time.Second, func() { s.restartNode(s.operators[0], 300*time.Millisecond) })
	for start := 16 * time.Second; start < 19*time.Second; start += 300 * time.Millisecond {
		s.scheduleCreate(start)
	}
	s.requirePromises(t)
	s.requireAttacks(t, "commit-old-observations")
}

// The lying replica does not receive the evidence in every schedule, so further seeds run until it has.
func TestLyingLeaderCannotDeleteEvidence(t *testing.T) {
	t.Parallel()
	var s *simulation
	for seed := uint64(0); seed < 3 && (s == nil || s.attackCounts[cheat.DeleteEvidenceAttack] == 0); seed++ {
		s = newLyingSimulationOfSeed(seed)
		s.addCheaters(cheat.InvalidShare, 1, s.operators[0])
		cheaters := &s.coalition.plan.Groups[1]
		cheaters.StartSeconds, cheaters.VictimCount = 11, int(s.genesis.CommitteeSize)
		for start := 11 * time.Second; start < 18*time.Second; start += time.Second {
			s.scheduleCreate(start)
		}
		if result := s.requirePromises(t); result.Verdicts != 1 {
			t.Errorf("seed %d has %d verdicts, expected 1", seed, result.Verdicts)
		}
	}
	s.requireAttacks(t, cheat.DeleteEvidenceAttack)
}

// Some attacks are random, so further seeds run until each has occurred.
func TestLyingReplicaTriesEachKindOfAttack(t *testing.T) {
	t.Parallel()
	missing := []string{"decryption-oracle", "erase-epoch", "replay-session", "impersonate-leader", "uncommitted-session",
		"unauthorized-signature", "false-verification", "false-checkpoint", "commit-own-key", "commit-chosen-seed",
		"commit-foreign-vault", "commit-absences", "commit-redraw", "commit-verdict", "starve-followers",
		cheat.StaleReadAttack, "stale-outcomes"}
	for seed := uint64(0); seed < 5 && len(missing) > 0; seed++ {
		s := newLyingSimulationOfSeed(seed)
		for start := 2 * time.Second; start < faultDuration; start += 400 * time.Millisecond {
			s.scheduleCreate(start)
		}
		s.requirePromises(t)
		missing = slices.DeleteFunc(missing, func(name string) bool { return s.attackCounts[name] > 0 })
	}
	if len(missing) > 0 {
		t.Errorf("the attacks %v did not occur", missing)
	}
}
