package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// signConflictingHeader returns another header of the dealer of header.
func signConflictingHeader(c *refereetest.Cluster, session *protocol.Session, header protocol.Header) protocol.Header {
	header.BodyDigest[0] ^= 1
	header.Signature = protocoltest.NewKey(c.Genesis.Operators[session.GetDealer(header.Dealer).Operator].Name).
		Sign(session.ComputeHeaderDigest(&header))
	return header
}

// requireDisqualified waits for the key of vaultID and the ejection of dealer, which must not have qualified.
func requireDisqualified(c *refereetest.Cluster, vaultID string, session *protocol.Session, dealer protocol.Index) {
	c.Helper()
	c.CreateKeyOnce(vaultID, 10*time.Second)
	c.WaitUntil("the equivocator is ejected", 10*time.Second, func() bool {
		return c.Leader.GetView().Registry.IsEjected(session.GetDealer(dealer).SigningKey)
	})
	if key := c.GetKey(c.Leader, vaultID); key.Session.ID != session.SessionID {
		c.Fatalf("session %s issued the key, expected %s", key.Session.ID, session.SessionID)
	} else if key.Record.GetQualified().Contains(dealer) {
		c.Fatal("the equivocator qualified")
	}
}

// A follower receives evidence, cannot forward it, and then leads. A runner's key arrives before its next attempt.
func TestEvidenceFromBeforeAnElectionDisqualifies(t *testing.T) {
	for name, isRunner := range map[string]bool{"runner": true, "follower without the session": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			dropAnswers, oldLeader := delayAnswers(c, silent), c.Leader.GetIdentityKey()
			var result *refereetest.Message
			c.Intercept = func(m *refereetest.Message) {
				dropAnswers(m)
				if refereetest.HasType[*message.SessionResult](m) && m.To == oldLeader {
					m.IsDropped, result = true, m
				} else if refereetest.HasType[*message.EvidenceSubmission](m) {
					m.IsDropped = true
				}
			}
			c.StartCreate(c.Leader, "vault")
			c.WaitUntil("a follower sends a result", 5*time.Second, func() bool { return result != nil })
			assignments := refereetest.ListSent[*message.Assignment](c)
			session := protocoltest.Require(protocol.NewSession(&assignments[len(assignments)-1].Signed.Descriptor))
			headers := result.Content.(*message.SessionResult).Record.Headers
			index := slices.IndexFunc(c.Replicas, func(n *referee.Node) bool {
				return n != c.Leader && (n.GetIdentityKey() == result.From) == isRunner
			})
			c.Replicas[index].HandleMessage(session.GetMember(headers[1].Dealer).SigningKey, &message.EvidenceSubmission{
				Culprit:  session.GetDealer(headers[0].Dealer).SigningKey,
				Evidence: *session.NewEquivocationEvidence(headers[0], signConflictingHeader(c, session, headers[0]))})
			_, err := c.Leader.GetReplica().TransferLeadership(replication.ReplicaID(index + 1))
			c.RequireSuccess(err)
			c.Leader = c.Replicas[index]
			c.WaitUntil("the follower leads", time.Second, c.Leader.IsLeading)
			c.Leader.HandleMessage(oldLeader, result.Content)
			requireDisqualified(c, "vault", session, headers[0].Dealer)
		})
	}
}

// The leader and the runner are lost with the evidence. Before its sender knows the next leader, it is shown the first
// header again.
func TestEvidenceThatIsLostWithTheLeaderDisqualifies(t *testing.T) {
	c := startCluster(t)
	oldLeader, victim := c.Leader.GetIdentityKey(), c.Genesis.Operators[0].SigningKey
	var first *refereetest.Message
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.AcknowledgementSubmission](m)
		if refereetest.HasType[*message.DisputeUpdate](m) && m.To == victim {
			first = m
		}
	}
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("the runner sends the headers", time.Second, func() bool { return first != nil })
	assignments := refereetest.ListSent[*message.Assignment](c)
	session := protocoltest.Require(protocol.NewSession(&assignments[len(assignments)-1].Signed.Descriptor))
	dealer := protocol.FindIndex(session.Members, c.Genesis.Operators[1].SigningKey)
	second := *first.Content.(*message.DisputeUpdate)
	second.Headers = slices.Clone(second.Headers)
	second.Headers[dealer-1] = signConflictingHeader(c, session, second.Headers[dealer-1])
	c.SendMessage(first.From, victim, &second)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == oldLeader || m.To == oldLeader || m.From == first.From || m.To == first.From
		if m.To == victim &&
			(refereetest.HasType[*message.LeaderAnnouncement](m) || refereetest.HasType[*message.LeaderReport](m)) {
			m.Delay = 50 * refereetest.NetworkDelay
		}
	}
	c.WaitUntil("a follower leads", 3*time.Second, func() bool {
		return slices.ContainsFunc(c.Followers, (*referee.Node).IsLeading)
	})
	c.Leader = c.Followers[slices.IndexFunc(c.Followers, (*referee.Node).IsLeading)]
	requireDisqualified(c, "vault", session, dealer)
}
