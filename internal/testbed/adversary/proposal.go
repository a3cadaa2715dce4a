package adversary

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// getProposalSessionID reports whether m is a coordinator's proposal, and for which session.
func getProposalSessionID(m message.Message) (protocol.SessionID, bool) {
	if proposal, isProposal := m.(*message.FullProposal); isProposal {
		return proposal.SessionID, true
	}
	return protocol.SessionID{}, false
}

// substituteProposal returns what a member would be proposed if the coordinator had received dealings.
func (s *coordinatorSession) substituteProposal(_ message.Message, _ protocol.Index, dealings []protocol.Dealing) message.Message {
	return &message.FullProposal{SessionID: s.SessionID, Dealings: dealings}
}
