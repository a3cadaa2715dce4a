package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// trackFirstSession returns an interceptor that calls intercept for each message from the first assignment on.
func trackFirstSession(intercept func(*protocol.Session, *refereetest.Message)) func(*refereetest.Message) {
	var s *protocol.Session
	return func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment && s == nil {
			s = protocoltest.Require(protocol.NewSession(&assignment.Signed.Descriptor))
		}
		if s != nil {
			intercept(s, m)
		}
	}
}

// Members 1 and 2 reject dealer 7, which has no pads and encrypts for them. They then accept all dealers, so that the
// slow member 3 would be the only recipient.
func TestRejectionsThatAreWithdrawnDropNoHonestDealer(t *testing.T) {
	const target = protocol.IndexSet(1 << 6)
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	c.Intercept = trackFirstSession(func(s *protocol.Session, m *refereetest.Message) {
		if !refereetest.HasType[*message.AcknowledgementSubmission](m) {
			return
		}
		switch protocol.FindIndex(s.Members, m.From) {
		case 1, 2:
			c.SendMessage(m.From, m.To, &message.DealingRejection{SessionID: s.SessionID, Dealers: target})
			m.Delay += 5 * refereetest.NetworkDelay
		case 3:
			m.Delay += 500 * time.Millisecond
		}
	})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	if qualified := c.GetKey(c.Leader, "vault").Record.GetQualified(); qualified&target == 0 {
		t.Errorf("the qualified dealers are %v, expected dealer 7 among them", qualified.ListIndices())
	}
}

// createBesideALostColluder requires a key from the first draw. Member 1 deals and goes offline, and member 2 deals and
// rejects all dealings. intercept sees the members' other messages.
func createBesideALostColluder(c *refereetest.Cluster, intercept func(*protocol.Session, *refereetest.Message)) {
	c.Helper()
	var lost signature.PublicKey
	c.Intercept = trackFirstSession(func(s *protocol.Session, m *refereetest.Message) {
		switch member := protocol.FindIndex(s.Members, m.From); {
		case m.From == lost:
			m.IsDropped = true
		case member == 2 && refereetest.HasType[*message.AcknowledgementSubmission](m):
			m.IsDropped = true
			c.SendMessage(m.From, m.To, &message.DealingRejection{SessionID: s.SessionID, Dealers: s.GetAllIndices()})
		case member == 1 && refereetest.HasType[*message.DealResponse](m):
			lost = m.From
			for _, replica := range c.Replicas {
				c.Loop.Schedule(2*refereetest.NetworkDelay, func() { replica.HandleDisconnect(lost) })
			}
		case member != 0:
			intercept(s, m)
		}
	})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 20*time.Second))
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}

// Dealer 2 sends member 3 an invalid share. That member needs two answers, each of which is within the timeout.
func TestSlowVictimGivesFaultyMembersNoOtherDraw(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	c.SaturateProcessors()
	var cheater signature.PublicKey
	createBesideALostColluder(c, func(s *protocol.Session, m *refereetest.Message) {
		member := protocol.FindIndex(s.Members, m.From)
		switch sent := m.Content.(type) {
		case *message.DealResponse:
			if dealing := &sent.Dealing; member == 2 && sent.SessionID == s.SessionID {
				cheater = m.From
				dealing.Body[len(dealing.Body)-4*32-16] ^= 1
				dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
				key := protocoltest.NewKey(c.Genesis.Operators[s.GetMember(2).Operator].Name)
				dealing.Header.Signature = key.Sign(s.ComputeHeaderDigest(&dealing.Header))
			}
		case *message.AcknowledgementSubmission, *message.EvidenceSubmission:
			if member == 3 {
				m.Delay += time.Second
			}
		}
	})
	if !c.Leader.GetView().Registry.IsEjected(cheater) {
		t.Error("the dealer of the invalid share is not ejected")
	}
}

// A busy runner verifies the acknowledgements in one batch, for which it awaits the two faulty members.
func TestUnverifiedAcknowledgementsGiveFaultyMembersNoOtherDraw(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	c.SaturateProcessors()
	createBesideALostColluder(c, func(_ *protocol.Session, m *refereetest.Message) {
		if refereetest.HasType[*message.AcknowledgementSubmission](m) {
			m.Delay += 700 * time.Millisecond
		}
	})
}
