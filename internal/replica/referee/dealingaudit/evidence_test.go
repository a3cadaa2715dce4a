package dealingaudit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// withholdDealing creates a key without the dealing of the first operator, and returns that.
func withholdDealing(
	c *refereetest.Cluster, vaultID string,
) (session *protocol.Session, withheld *message.DealResponse) {
	c.Intercept = func(m *refereetest.Message) {
		if response, isResponse := m.Content.(*message.DealResponse); isResponse &&
			m.From == c.Genesis.Operators[0].SigningKey {
			withheld, m.IsDropped = response, true
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), 10*time.Second))
	c.Loop.Advance(5 * time.Second)
	c.Intercept = nil
	return protocoltest.Require(protocol.NewSession(c.GetKey(c.Leader, vaultID).Descriptor)), withheld
}

// corruptShare returns a copy of the first operator's response, with an invalid share for victim.
func corruptShare(
	c *refereetest.Cluster, session *protocol.Session, response message.DealResponse, victim protocol.OperatorID,
) *message.DealResponse {
	dealing := &response.Dealing
	dealing.Body = slices.Clone(dealing.Body)
	laterCount := len(session.Members) - int(protocol.FindIndex(session.Members, c.Genesis.Operators[victim].SigningKey))
	dealing.Body[len(dealing.Body)-laterCount*group.ScalarSize-group.ScalarSize/2] ^= 1
	dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
	dealing.Header.Signature = protocoltest.NewKey(c.Genesis.Operators[0].Name).
		Sign(session.ComputeHeaderDigest(&dealing.Header))
	return &response
}

func waitForEjection(c *refereetest.Cluster) {
	c.Helper()
	c.WaitUntil("the dealer is ejected", 10*time.Second, func() bool {
		return c.Leader.GetView().Registry.IsEjected(c.Genesis.Operators[0].SigningKey)
	})
	c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 1)
}

// The dealings differ in the dealer's own share, so each is valid for every other member.
func TestDifferentLateDealingsAtTwoReplicasEjectTheirDealer(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	session, response := withholdDealing(c, "vault")
	dealer := c.Genesis.Operators[0].SigningKey
	for _, replica := range c.Followers[:2] {
		c.SendMessage(dealer, replica.GetIdentityKey(), response)
	}
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the verdicts after equal dealings", len(c.Leader.GetView().Registry.Verdicts), 0)
	c.SendMessage(dealer, c.Followers[2].GetIdentityKey(), corruptShare(c, session, *response, 0))
	waitForEjection(c)
}

// The audit of the second session must not wait for that of the first.
func TestMemberWithoutTheEpochAuditsOnceItsKeyFileIsRestored(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	dealer, replica := c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey()
	victim := c.Genesis.Operators[1]
	session, response := withholdDealing(c, "first")
	originalEpochs := slices.Clone(c.KeyFiles[victim.Name].Epochs)
	for range 3 { // The key then keeps its epochs.
		generation := c.GetKey(c.Leader, "first").Session.Generation
		c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "first", generation), 10*time.Second))
	}
	c.KeyFiles[victim.Name].Epochs = nil
	c.RestartOperator(1)
	c.Loop.Advance(5 * time.Second)
	_, validResponse := withholdDealing(c, "second")
	c.SendMessage(dealer, replica, corruptShare(c, session, *response, 1))
	c.Loop.Advance(time.Second)
	c.SendMessage(dealer, replica, validResponse)
	c.Loop.Advance(2 * time.Minute)
	var sessionIDs []protocol.SessionID
	for _, m := range c.Sent {
		if answer, isAnswer := m.Content.(*message.DealingAuditResponse); isAnswer && m.From == victim.SigningKey {
			sessionIDs = append(sessionIDs, answer.SessionID)
		}
	}
	if expected := []protocol.SessionID{session.SessionID, validResponse.SessionID}; !slices.Equal(sessionIDs, expected) {
		t.Fatalf("the member has answered for the sessions %v, expected %v", sessionIDs, expected)
	}
	c.RequireEqual("the verdicts before the restore", len(c.Leader.GetView().Registry.Verdicts), 0)

	c.KeyFiles[victim.Name].Epochs = append(originalEpochs, c.KeyFiles[victim.Name].Epochs...)
	c.RestartOperator(1)
	waitForEjection(c)
}
