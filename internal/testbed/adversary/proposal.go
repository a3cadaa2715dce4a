package adversary

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// getProposalSessionID reports whether m is a coordinator's proposal, and for which session.
func getProposalSessionID(m message.Message) (protocol.SessionID, bool) {
	if proposal, isProposal := m.(*message.JointProposal); isProposal {
		return proposal.SessionID, true
	}
	return protocol.SessionID{}, false
}

// substituteProposal returns what a member would be proposed if the coordinator had received dealings.
func (s *coordinatorSession) substituteProposal(
	honest message.Message, member protocol.Index, dealings []protocol.Dealing,
) message.Message {
	proposal := *honest.(*message.JointProposal)
	proposal.Transcript.Headers = nil
	var parsed []*protocol.ParsedDealing
	for index := range dealings {
		proposal.Transcript.Headers = append(proposal.Transcript.Headers, dealings[index].Header)
		if dealing, err := s.ParseDealing(&dealings[index]); err == nil {
			parsed = append(parsed, dealing)
		}
	}
	// A malformed dealing has no sum, so it changes only the headers.
	if len(parsed) == len(dealings) {
		weights, _ := protocol.DrawCheckWeights(s.newStream("check-weights"), len(parsed)) // The stream never fails.
		if s.behavior == cheat.ForgeCheck {
			weights = bytes.Repeat([]byte{1, 0, 0, 0, 0, 0}, len(parsed))
		}
		proposal.Transcript, proposal.Check = s.CombineDealings(parsed), s.NewCombinationChecks(parsed, weights)[member-1]
	}
	return &proposal
}
