package adversary

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// getProposalSessionID reports whether m is a coordinator's proposal, and for which session.
func getProposalSessionID(m message.Message) (protocol.SessionID, bool) {
	switch proposal := m.(type) {
	case *message.FullProposal:
		return proposal.SessionID, true
	case *message.JointProposal:
		return proposal.SessionID, true
	}
	return protocol.SessionID{}, false
}

// substituteProposal returns what a member would be proposed if the coordinator had received dealings.
func (s *coordinatorSession) substituteProposal(honest message.Message, member protocol.Index, dealings []protocol.Dealing) message.Message {
	full := &message.FullProposal{SessionID: s.SessionID, Dealings: dealings}
	if _, isJoint := honest.(*message.JointProposal); !isJoint {
		return full
	}
	parsed := make([]*protocol.ParsedDealing, len(dealings))
	for position := range dealings {
		var err error
		if parsed[position], err = s.ParseDealing(&dealings[position]); err != nil {
			return full // A malformed dealing has no sum.
		}
	}
	weights, _ := protocol.DrawCheckWeights(s.newStream("check-weights"), len(parsed)) // The stream never fails.
	return &message.JointProposal{SessionID: s.SessionID, Transcript: s.CombineDealings(parsed), Check: s.NewCombinationChecks(parsed, weights)[member-1]}
}
