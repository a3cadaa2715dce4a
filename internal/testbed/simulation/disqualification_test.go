package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// visitOpenSessions calls visit for each open session of the leader, every millisecond once all links are healthy.
func (s *simulation) visitOpenSessions(visit func(leader *process, descriptor *protocol.Descriptor)) {
	for start := 2 * healthMargin; start < faultDuration; start += 2 * minMessageDelay {
		s.clock.Schedule(start, func() {
			for _, leader := range s.listLeaders() {
				view := leader.process.getView()
				for _, session := range protocoltest.Require(view.ListOpenSessions()) {
					visit(leader.process, protocoltest.Require(view.GetDescriptor(session)))
				}
			}
		})
	}
}

func TestCheckDetectsALeaderThatIgnoresAComplaint(t *testing.T) {
	s := newHonestSimulation(t)
	s.visitOpenSessions(func(leader *process, descriptor *protocol.Descriptor) {
		s.observeComplaint(s.findOperator(descriptor.Members[1].SigningKey), leader, &message.EvidenceSubmission{
			Culprit: descriptor.GetDealers()[0].SigningKey, Evidence: protocol.Evidence{Descriptor: *descriptor}})
	})
	s.requireViolation(t, "after the leader had received the evidence")
}

// partitionReplicas cuts minority off from the other replicas for 5 s. Operators still reach both sides.
func (s *simulation) partitionReplicas(minority ...*node) {
	end := s.clock.Now() + 5*time.Second
	for _, n := range minority {
		for _, peer := range s.referees {
			if !slices.Contains(minority, peer) {
				n.links[peer.key].blockedUntil = [2]time.Duration{end, end}
			}
		}
	}
}

// The first evidence reaches only a leader that has just lost its quorum. The victim is reachable in the next term.
func TestVictimThatComplainsToADeposedLeaderDisqualifies(t *testing.T) {
	for offset := range 5 { // Selects the replica that stays with the leader.
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			s := newHonestSimulation(t)
			s.addCheaters(cheat.InvalidShare, 1, s.operators[0])
			s.coalition.plan.Groups[0].StartSeconds = 4
			s.onAccusation = func(victim *node) {
				leader := s.findLeader()
				s.partitionReplicas(leader, s.referees[(slices.Index(s.referees, leader)+offset)%len(s.referees)])
				for _, n := range s.referees {
					if l := victim.links[n.key]; n != leader {
						l.blockedUntil[l.findEnd(victim)], l.disconnectTime = s.clock.Now()+100*time.Millisecond, faultDuration
					}
				}
			}
			s.requirePromises(t)
			issuedCount := 0
			for _, session := range s.sessions {
				if len(session.complaints) > 0 && len(session.qualified) > 0 {
					issuedCount++
					if slices.Contains(session.qualified, s.operators[0].key) {
						t.Error("the cheating dealer qualified")
					}
				}
			}
			if s.onAccusation != nil || issuedCount == 0 {
				t.Error("no session with an accusation issued a key")
			}
		})
	}
}

func TestCheckCountsOnlyTheLeaderOfTheLatestTerm(t *testing.T) {
	s, overlapCount := newHonestSimulation(t), 0
	s.clock.Schedule(4*time.Second, func() {
		deposed := s.findLeader()
		s.partitionReplicas(deposed)
		s.pauseProcess(deposed, 2*time.Second) // It cannot step down.
		for delay := time.Duration(0); delay < 2*time.Second; delay += 10 * time.Millisecond {
			s.clock.Schedule(delay, func() {
				leaders := s.listLeaders()
				overlapCount += max(len(leaders)-1, 0)
				for _, n := range leaders {
					if expected := n != deposed || len(leaders) == 1; s.isLatestLeader(n.process) != expected {
						t.Errorf("isLatestLeader(%s) is %t after %v, expected %t", n.name, !expected, delay, expected)
					}
				}
			})
		}
	})
	if s.requirePromises(t); overlapCount == 0 {
		t.Error("two replicas never led at once")
	}
}

// observeEquivocation reports a cheat of the first dealer against the second member.
func (s *simulation) observeEquivocation(descriptor *protocol.Descriptor) {
	s.observeCheat(cheat.Event{Stage: cheat.StageDelivered, Behavior: cheat.Equivocate,
		SessionID: descriptor.SessionID.String(), Context: descriptor.ComputeContext().String(),
		Node:    s.findOperator(descriptor.GetDealers()[0].SigningKey).name,
		Victims: []string{s.findOperator(descriptor.Members[1].SigningKey).name}})
}

func TestCheckDetectsAQualifiedEquivocator(t *testing.T) {
	s := newHonestSimulation(t)
	s.visitOpenSessions(func(_ *process, descriptor *protocol.Descriptor) { s.observeEquivocation(descriptor) })
	s.requireViolation(t, "reached the healthy member")
}

func TestCheckIgnoresACheatInAnotherSessionWithTheSameID(t *testing.T) {
	s := newHonestSimulation(t)
	s.visitOpenSessions(func(_ *process, descriptor *protocol.Descriptor) {
		other := *descriptor
		other.OpenIndex++
		s.observeEquivocation(&other)
	})
	if result := s.runToCompletion(); result.Violation != nil || result.Keys == 0 {
		t.Fatalf("the run has %d keys and the violation %v, expected keys and none", result.Keys, result.Violation)
	}
}
