package simulation

import (
	"testing"
	"time"
)

func TestRolledBackQuorumAnswersNothingAndLosesNoKey(t *testing.T) {
	s := newHonestSimulation(t)
	s.ending, s.isSimple, s.rollsBack = endingDisaster, true, true
	if result := s.requirePromises(t); result.Rollbacks != 1 || result.LastResorts != 0 {
		t.Fatalf("result is %+v, expected one rollback and no last resort", result)
	}
}

func TestMachinesThatKeepRunningAnswerNothingAfterTheRecovery(t *testing.T) {
	s := newHonestSimulation(t)
	s.ending, s.isSimple, s.keepsRunning = endingDisaster, true, true
	if result := s.requirePromises(t); result.Detachments != 1 || len(s.detached) != 0 {
		t.Fatalf("result is %+v with %d running machines, expected one detachment that has ended", result, len(s.detached))
	}
}

// The planted term stands for a recovery that is acknowledged while the detached machines still have their lease.
func TestProbeDetectsAnAnswerOfADetachedMachine(t *testing.T) {
	s := newHonestSimulation(t)
	s.ending, s.isSimple, s.keepsRunning = endingDisaster, true, true
	var plantTerm func()
	plantTerm = func() {
		if len(s.detached) == 0 {
			s.clock.Schedule(time.Second, plantTerm)
			return
		}
		s.history.acknowledged.term = 1
	}
	plantTerm()
	s.requireViolation(t, "GetKey from an outdated ledger")
}
