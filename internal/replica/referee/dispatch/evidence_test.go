package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// corruptShare gives victim an invalid share in dealing, and signs that as dealer.
func corruptShare(session *protocol.Session, dealing *protocol.Dealing, dealer, victim protocol.Admission) {
	index := int(protocol.FindIndex(session.Members, victim.SigningKey))
	dealing.Body[len(dealing.Body)-(len(session.Members)-index+1)*group.ScalarSize] ^= 1
	dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
	dealing.Header.Signature = protocoltest.NewKey(dealer.Name).Sign(session.ComputeHeaderDigest(&dealing.Header))
}

func TestWorkerCannotEndAMembersEvidenceAllowance(t *testing.T) {
	c := startWorkerCluster(t)
	cheater, victim := c.Genesis.Operators[1], c.Genesis.Operators[2]
	follower := slices.Index(c.Replicas, c.Followers[0])
	for key, replica := range c.replicas {
		if replica != follower {
			c.RemoveWorker(replica, c.names[key])
		}
	}
	c.Loop.Advance(10 * refereetest.NetworkDelay)
	// runOnFollower creates keys until a worker of the follower runs a session, and passes the messages of that session
	// to intercept. It returns the session's first request to deal.
	runOnFollower := func(intercept func(*protocol.Session, *refereetest.Message)) (request *refereetest.Message) {
		var session *protocol.Session
		c.Intercept = func(m *refereetest.Message) {
			if content, isRequest := m.Content.(*message.DealRequest); isRequest && request == nil &&
				c.names[m.From] != "" && c.replicas[m.From] == follower {
				request, session = m, protocoltest.Require(protocol.NewSession(&content.Signed.Descriptor))
			}
			if request != nil {
				intercept(session, m)
			}
		}
		for count := 0; request == nil; count++ {
			if count == 100 {
				t.Fatal("no worker of the follower ran a session")
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, fmt.Sprint(c.Loop.Now())), 10*time.Second))
		}
		return request
	}

	// One worker attributes false evidence to the victim, and is removed.
	compromised := runOnFollower(func(session *protocol.Session, m *refereetest.Message) {
		if response, isDealing := m.Content.(*message.DealResponse); isDealing && m.From == cheater.SigningKey {
			c.SendMessage(m.To, c.Genesis.Referees[follower].Key, &message.RunnerEvidence{Accuser: victim.SigningKey,
				EvidenceSubmission: message.EvidenceSubmission{Culprit: cheater.SigningKey,
					Evidence: *session.NewDealingEvidence(&response.Dealing)}})
		}
	}).From
	c.RemoveWorker(follower, c.names[compromised])

	// The victim's evidence reaches the leader only after the complaint window.
	runOnFollower(func(session *protocol.Session, m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.DealResponse:
			if m.From == cheater.SigningKey {
				corruptShare(session, &content.Dealing, cheater, victim)
			}
		case *message.EvidenceSubmission:
			if m.To == c.Leader.GetIdentityKey() {
				m.Delay += 400 * time.Millisecond
			}
		case *message.FinalDraft:
			if c.replicas[m.From] == follower && !c.Leader.GetView().Registry.IsEjected(cheater.SigningKey) {
				t.Error("the follower's runner finished the session before the verdict")
			}
		}
	})
	if !c.Leader.GetView().Registry.IsEjected(cheater.SigningKey) {
		t.Error("the session closed before the verdict")
	}
}
