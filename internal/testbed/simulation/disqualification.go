package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

// healthMargin is how long before a session its member must have been reachable, for its complaint to be awaited.
const healthMargin = 2 * time.Second

// sessionHistory is what decides whether a dealer may qualify in one session.
type sessionHistory struct {
	openTime   time.Duration
	complaints []complaint
	// hasWithheldDealings is set if a cheating runner has kept the bodies from a member, which then cannot complain.
	hasWithheldDealings bool
	// qualified and healthyMembers are set at the issue. No fault has affected the latter or the replicas.
	qualified      []signature.PublicKey
	healthyMembers []*node
}

// complaint is the evidence of an honest operator.
type complaint struct {
	accuser *node
	culprit signature.PublicKey
	// leader is the honest leader that has received it, or nil, and term and arrivalTime are those of that leader.
	leader      *process
	term        uint64
	arrivalTime record.Timestamp
}

// getSessionHistory takes a session's hexadecimal context, because sessions of two branches can have one ID.
func (s *simulation) getSessionHistory(context string) *sessionHistory {
	if s.sessions[context] == nil {
		s.sessions[context] = &sessionHistory{openTime: s.clock.Now()}
	}
	return s.sessions[context]
}

// observeComplaint sees evidence as it reaches receiver.
func (s *simulation) observeComplaint(accuser *node, receiver *process, submission *message.EvidenceSubmission) {
	if accuser.isCheater || accuser.role != roleOperator || receiver.referee == nil && receiver.worker == nil {
		return
	}
	c := complaint{accuser: accuser, culprit: submission.Culprit}
	if receiver.referee != nil && s.isLatestLeader(receiver) && !receiver.node.isCheater && s.areClocksCorrect() {
		c.leader, c.term = receiver, receiver.referee.GetLeadership().Term
		c.arrivalTime = record.NewTimestamp(receiver.readWallClock())
	}
	descriptor := &submission.Evidence.Descriptor
	s.addComplaint(descriptor.SessionID.String(), descriptor.ComputeContext().String(), c)
}

func (s *simulation) listLeaders() []*node {
	return slices.DeleteFunc(slices.Clone(s.referees), func(n *node) bool {
		return n.process == nil || !n.process.referee.IsLeading()
	})
}

// isLatestLeader reports whether p leads, and no replica leads in a later term. That would have committed an entry of
// its term, so no proposal that p still makes could commit.
func (s *simulation) isLatestLeader(p *process) bool {
	return p.referee.IsLeading() && !slices.ContainsFunc(s.listLeaders(), func(n *node) bool {
		return n.process.referee.GetLeadership().Term > p.referee.GetLeadership().Term
	})
}

// observeCheat counts a cheat that is on its way to its victims as their complaints, because a victim of an
// equivocation may never obtain evidence.
func (s *simulation) observeCheat(event cheat.Event) {
	if event.Behavior == cheat.WithholdDealings {
		s.getSessionHistory(event.Context).hasWithheldDealings = true
	}
	if event.Stage != cheat.StageDelivered || !event.Behavior.IsProvable() {
		return
	}
	culprit := protocoltest.NewKey(event.Node).GetPublicKey()
	for _, n := range s.operators {
		if slices.Contains(event.Victims, n.name) {
			s.addComplaint(event.SessionID, event.Context, complaint{accuser: n, culprit: culprit})
		}
	}
}

func (s *simulation) addComplaint(id, context string, c complaint) {
	session := s.getSessionHistory(context)
	session.complaints = append(session.complaints, c)
	s.reportViolation(session.checkHealthyAccusers(id))
}

// checkQualifiedDealers requires that no dealer of key was accused before the leader proposed it, at proposalTime.
func (s *simulation) checkQualifiedDealers(
	descriptor *protocol.Descriptor, key *protocol.KeyRecord, proposalTime record.Timestamp,
) error {
	session := s.getSessionHistory(descriptor.ComputeContext().String())
	for _, header := range key.Headers {
		session.qualified = append(session.qualified, descriptor.GetDealers()[header.Dealer-1].SigningKey)
	}
	start := session.openTime - healthMargin
	servers := slices.Concat(s.referees, s.workers)
	if !slices.ContainsFunc(servers, func(n *node) bool {
		return n.isCheater || !s.areLinksHealthy(n, s.referees, start)
	}) {
		for _, member := range descriptor.Members {
			if n := s.findOperator(member.SigningKey); s.areLinksHealthy(n, servers, start) {
				session.healthyMembers = append(session.healthyMembers, n)
			}
		}
	}
	for _, c := range session.complaints {
		isProposer := c.leader != nil && c.leader.isRunning() && c.leader.referee.IsLeading() &&
			c.leader.referee.GetLeadership().Term == c.term && s.areClocksCorrect()
		if isProposer && c.arrivalTime < proposalTime && slices.Contains(session.qualified, c.culprit) {
			return fmt.Errorf("%s qualified in session %s, after the leader had received the evidence of %s",
				s.findOperator(c.culprit).name, descriptor.SessionID, c.accuser.name)
		}
	}
	return session.checkHealthyAccusers(descriptor.SessionID.String())
}

// checkHealthyAccusers requires that no healthy member has evidence against a qualified dealer, whenever it arrives.
func (h *sessionHistory) checkHealthyAccusers(id string) error {
	for _, c := range h.complaints {
		if !h.hasWithheldDealings && slices.Contains(h.qualified, c.culprit) &&
			slices.Contains(h.healthyMembers, c.accuser) {
			return fmt.Errorf("dealer %s qualified in session %s, although its cheat reached the healthy member %s", c.culprit,
				id, c.accuser.name)
		}
	}
	return nil
}
