package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// startTwoDisputes returns the calls of two sessions. With a silent member, a follower runs the second one's dispute.
func startTwoDisputes(c *refereetest.Cluster) []*refereetest.Call {
	return []*refereetest.Call{c.StartCreate(c.Leader, "first"), c.StartCreate(c.Leader, "second")}
}

func TestEvidenceThatOnlyAFollowerReceivesDisqualifies(t *testing.T) {
	c := startCluster(t)
	dropAnswers, cheater := delayAnswers(c, silent), c.Genesis.Operators[1]
	var session *protocol.Session
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		switch content := m.Content.(type) {
		case *message.Assignment:
			session = protocoltest.Require(protocol.NewSession(&content.Signed.Descriptor))
		case *message.DealResponse:
			if dealing := &content.Dealing; m.From == cheater.SigningKey && content.SessionID == session.SessionID {
				victim := int(protocol.FindIndex(session.Members, c.Genesis.Operators[2].SigningKey))
				dealing.Body[len(dealing.Body)-(len(session.Members)-victim+1)*group.ScalarSize] ^= 1
				dealing.Header.BodyDigest = protocol.ComputeDigest("body", dealing.Body)
				dealing.Header.Signature = protocoltest.NewKey(cheater.Name).Sign(session.ComputeHeaderDigest(&dealing.Header))
			}
		case *message.EvidenceSubmission:
			isForwarded := protocol.ContainsParty(c.Genesis.Referees, m.From)
			m.IsDropped = m.To == c.Leader.GetIdentityKey() && !isForwarded
			if isForwarded {
				m.Delay = 2 * dkg.MinComplaintWindow
			}
		}
	}
	c.RequireSuccess(c.WaitForCall(startTwoDisputes(c)[1], time.Second))
	if !c.Leader.GetView().Registry.IsEjected(cheater.SigningKey) {
		t.Fatal("the session closed before the verdict")
	}
}

// The leader receives the evidence while it checks the runner's key, whose shares the members have already synced.
func TestEvidenceDuringTheCheckOfADisputedKeyDisqualifies(t *testing.T) {
	c := startCluster(t)
	dropAnswers := delayAnswers(c, silent)
	var delayed *refereetest.Message
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		if refereetest.HasType[*message.DisputeResult](m) && delayed == nil {
			m.IsDropped, delayed = true, m
		}
	}
	call := startTwoDisputes(c)[1]
	c.WaitUntil("a follower sends a result", 5*time.Second, func() bool { return delayed != nil })
	c.Loop.Advance(10 * refereetest.NetworkDelay)
	assignments := refereetest.ListSent[*message.DisputeAssignment](c)
	session := protocoltest.Require(protocol.NewSession(&assignments[len(assignments)-1].Signed.Descriptor))
	headers := delayed.Content.(*message.DisputeResult).Record.Headers
	second, culprit := headers[0], session.GetDealer(headers[0].Dealer)
	second.BodyDigest[0] ^= 1
	second.Signature = protocoltest.NewKey(c.Genesis.Operators[culprit.Operator].Name).
		Sign(session.ComputeHeaderDigest(&second))
	c.Leader.HandleMessage(delayed.From, delayed.Content)
	c.Leader.HandleMessage(session.GetMember(headers[1].Dealer).SigningKey, &message.EvidenceSubmission{
		Culprit: culprit.SigningKey, Evidence: *session.NewEquivocationEvidence(headers[0], second)})
	c.RequireSuccess(c.WaitForCall(call, 10*time.Second))
	c.WaitUntil("the equivocator is ejected", time.Second, func() bool {
		return c.Leader.GetView().Registry.IsEjected(culprit.SigningKey)
	})
	if c.GetKey(c.Leader, "second").Record.GetQualified().Contains(second.Dealer) {
		t.Fatal("the equivocator qualified")
	}
}

func TestDisputeSurvivesALeaderChange(t *testing.T) {
	c := startCluster(t)
	dropAnswers, oldLeader := delayAnswers(c, silent), c.Leader.GetIdentityKey()
	c.Intercept = dropAnswers
	startTwoDisputes(c)
	c.Loop.Advance(100 * time.Millisecond)
	c.Intercept = func(m *refereetest.Message) { // The new leader cannot start any session again.
		dropAnswers(m)
		m.IsDropped = m.From == oldLeader || m.To == oldLeader || refereetest.HasType[*message.DealResponse](m)
	}
	c.WaitUntil("the follower's key is issued", 3*time.Second, func() bool {
		return c.Followers[0].GetView().Counters.DisputedSessions == 1
	})
}

func TestLeaderTakesOverFromAFaultyRunner(t *testing.T) {
	for name, corruptResult := range map[string]func(*refereetest.Message, *message.DisputeResult){
		"no result":     func(m *refereetest.Message, _ *message.DisputeResult) { m.IsDropped = true },
		"another key":   func(_ *refereetest.Message, r *message.DisputeResult) { r.Record.PublicKey[0] ^= 1 },
		"one signature": func(_ *refereetest.Message, r *message.DisputeResult) { r.Verifications = r.Verifications[:1] },
		"no recovery":   func(_ *refereetest.Message, r *message.DisputeResult) { r.Recovery = nil },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			dropAnswers := delayAnswers(c, silent)
			c.Intercept = func(m *refereetest.Message) {
				dropAnswers(m)
				if refereetest.HasType[*message.DisputeResult](m) {
					corruptResult(m, m.Content.(*message.DisputeResult))
				}
			}
			requireLatency(c, 2, 0, 750*time.Millisecond)
			c.RequireEqual("the leader's number of disputes", c.GetMetric(c.Leader, "referee_disputes_total"), 2)
			c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
		})
	}
}

func TestOnlyTheLeaderAssignsDisputes(t *testing.T) {
	c := startCluster(t)
	c.SendMessage(c.Followers[0].GetIdentityKey(), c.Followers[1].GetIdentityKey(),
		&message.DisputeAssignment{Signed: refereetest.ListSent[*message.Assignment](c)[0].Signed})
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of disputes", countDisputes(c), 0)
}

func TestLeaderIgnoresTheResultOfAnUnassignedReplica(t *testing.T) {
	c := startCluster(t)
	dropAnswers := delayAnswers(c, silent)
	c.Intercept = func(m *refereetest.Message) {
		dropAnswers(m)
		if refereetest.HasType[*message.DisputeResult](m) {
			other := slices.IndexFunc(c.Followers, func(n *referee.Node) bool { return n.GetIdentityKey() != m.From })
			m.From = c.Followers[other].GetIdentityKey()
		}
	}
	offerLoad(c, 2, 0)
	c.RequireEqual("the leader's number of disputes", c.GetMetric(c.Leader, "referee_disputes_total"), 2)
}
