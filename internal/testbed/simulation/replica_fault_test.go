package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestRolledBackQuorumLosesNoKey(t *testing.T) {
	for _, restartsAll := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsAll=", restartsAll), func(t *testing.T) {
			s := newHonestSimulation(t)
			s.clock.Schedule(3*time.Second, func() {
				s.rollBackQuorum(nil, 8*time.Second)
				rollBack := s.onAcknowledgement
				s.onAcknowledgement = func(leader *node) {
					rollBack(leader)
					if restartsAll {
						s.clock.Schedule(0, func() { s.crashRole(leader, 0) })
					}
				}
			})
			s.clock.Schedule(faultDuration/2, func() {
				if s.onAcknowledgement != nil {
					t.Error("no acknowledgement triggered the rollback")
				}
			})
			s.requirePromises(t)
		})
	}
}

func TestRestartedQuorumServesWithoutTheDownReplicas(t *testing.T) {
	s := newHonestSimulation(t)
	s.copyDisks()
	s.clock.Schedule(3*time.Second, func() {
		s.restartQuorum(nil, 20*time.Second)
		for _, l := range s.network.links { // A replica whose link closes late counts as down only after 30 s.
			if l.ends[0].process == nil || l.ends[1].process == nil {
				l.closeConnection()
			}
		}
	})
	s.clock.Schedule(20*time.Second, func() {
		if len(s.listLeaders()) == 0 {
			t.Error("no replica leads 7 s after the last restart")
		}
	})
	s.requirePromises(t)
}

func TestLeaderWithHungDiskIsReplaced(t *testing.T) {
	s := newHonestSimulation(t)
	s.clock.Schedule(5*time.Second, func() {
		impaired := s.findLeader()
		s.hangDisk(impaired, 20*time.Second)
		s.clock.Schedule(3*time.Second, func() {
			if leaders := s.listLeaders(); len(leaders) != 1 || leaders[0] == impaired ||
				impaired.process.referee.CheckReadiness() == nil {
				t.Errorf("%d replicas lead, and %s has status %+v", len(leaders), impaired.name,
					impaired.process.referee.GetStatus())
			}
		})
	})
	s.requirePromises(t)
}
