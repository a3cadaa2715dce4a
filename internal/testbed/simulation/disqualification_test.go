package simulation

import (
	"testing"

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
