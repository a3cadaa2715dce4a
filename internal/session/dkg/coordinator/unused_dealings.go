package coordinator

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxIncompleteSessionCount bounds the sessions whose late dealings a coordinator still accepts, to about 30 MB.
const maxIncompleteSessionCount = 4096

// incompleteSession is a session that has continued or ended without some dealings.
type incompleteSession struct {
	leader  signature.PublicKey
	dealers []protocol.Member
	missing protocol.IndexSet
}

// recordMissingDealers must be called when s leaves phaseDealing.
func (c *Coordinator) recordMissingDealers(s *coordinatedSession) {
	incomplete := &incompleteSession{leader: s.leader, dealers: s.GetDealers()}
	for index, dealing := range s.dealings {
		if dealer := protocol.Index(index + 1); dealing == nil && !s.forwarded.Contains(dealer) {
			incomplete.missing.Add(dealer)
		}
	}
	if incomplete.missing != 0 {
		c.incomplete.Add(s.SessionID, incomplete)
	}
}

// forwardLateDealing gives a follower the first answer of a dealer that its session has continued without.
func (c *Coordinator) forwardLateDealing(from signature.PublicKey, response *message.DealResponse) {
	s, found := c.incomplete.Peek(response.SessionID)
	if dealer := response.Dealing.Header.Dealer; found && s.missing.Contains(dealer) &&
		s.dealers[dealer-1].SigningKey == from {
		s.missing.Remove(dealer)
		c.forwardDealings(s.leader, response.SessionID, response.Dealing)
	}
}

// forwardSkippedDealing gives a follower the first answer of a dealer that the assignment of s has skipped.
func (c *Coordinator) forwardSkippedDealing(s *coordinatedSession, response *message.DealResponse) {
	if dealer := response.Dealing.Header.Dealer; !s.forwarded.Contains(dealer) {
		s.forwarded.Add(dealer)
		c.forwardDealings(s.leader, s.SessionID, response.Dealing)
	}
}

func (c *Coordinator) forwardDealings(leader signature.PublicKey, id protocol.SessionID, dealings ...protocol.Dealing) {
	if len(dealings) > 0 {
		c.sendToFollower(leader, &message.UnusedDealings{SessionID: id, Dealings: dealings})
	}
}

// abandonSession removes a session whose dealings no dispute takes over. Unless all members have endorsed them, a
// follower gets them.
func (c *Coordinator) abandonSession(s *coordinatedSession) {
	if _, isCertified := s.result.(*message.CertificateSubmission); !isCertified {
		c.forwardDealings(s.leader, s.SessionID, s.listDealings(s.GetAllIndices())...)
	}
	c.removeSession(s)
}
