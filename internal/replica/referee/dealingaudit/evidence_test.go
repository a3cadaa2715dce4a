package dealingaudit_test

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

func TestDifferentLateDealingsEjectTheirDealerAcrossARestartOfAllMembers(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	session, response := withholdDealing(c, "vault")
	dealer := c.Genesis.Operators[0].SigningKey
	c.SendMessage(dealer, c.Followers[0].GetIdentityKey(), response)
	c.Loop.Advance(10 * time.Second)
	for id := range c.Genesis.Operators {
		c.RestartOperator(protocol.OperatorID(id))
	}
	c.Loop.Advance(5 * time.Second)
	c.SendMessage(dealer, c.Followers[1].GetIdentityKey(), corruptShare(c, session, *response, 0))
	waitForEjection(c)
}

func TestCrashOfAllMembersJustAfterAnAuditHidesNoConflict(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	session, response := withholdDealing(c, "vault")
	dealer := c.Genesis.Operators[0].SigningKey
	c.SendMessage(dealer, c.Followers[0].GetIdentityKey(), response)
	c.WaitUntil("all members have responded", time.Second, func() bool {
		return len(refereetest.ListSent[*message.DealingAuditResponse](c)) == len(c.Genesis.Operators)-1
	})
	c.Loop.Advance(20 * time.Millisecond)
	for id := range c.Genesis.Operators {
		c.RestartOperator(protocol.OperatorID(id))
	}
	c.Loop.Advance(5 * time.Second)
	c.SendMessage(dealer, c.Followers[1].GetIdentityKey(), corruptShare(c, session, *response, 0))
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
		if answer, isAnswer := m.Content.(*message.DealingAuditResponse); isAnswer && m.From == victim.SigningKey &&
			m.To == replica {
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

// The dealer sends its dealing late. Before that, another replica copies it, and omits the victim from the audit.
func TestCopyOfACompromisedReplicaHidesNoDealing(t *testing.T) {
	for name, isLaterCopy := range map[string]bool{"from the dealer": false, "from an honest replica": true} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			session, response := withholdDealing(c, "vault")
			response = corruptShare(c, session, *response, 1)
			replica, silent := c.Followers[0].GetIdentityKey(), c.Genesis.Operators[2].SigningKey
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.To == silent && refereetest.HasType[*message.DealingAuditRequest](m)
			}
			sendCopy := func(from int, member protocol.OperatorID) {
				checkedBy := session.GetAllIndices()
				checkedBy.Remove(protocol.FindIndex(session.Members, c.Genesis.Operators[member].SigningKey))
				c.SendMessage(c.Followers[from].GetIdentityKey(), replica, &message.UnusedDealings{SessionID: session.SessionID,
					Dealings: []message.UncheckedDealing{{Dealing: &response.Dealing, CheckedBy: checkedBy}}})
			}
			sendCopy(1, 2)
			c.Loop.Advance(5 * time.Second)
			c.RequireEqual("the stored dealings", c.GetMetric(c.Followers[0], "referee_unused_dealings_total"), 1)
			c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 0)
			if isLaterCopy {
				sendCopy(2, 1)
			} else {
				c.SendMessage(c.Genesis.Operators[0].SigningKey, replica, response)
			}
			waitForEjection(c)
		})
	}
}

// The sessions precede the victim's absence, and so the dealer can send any number of dealings during it.
func TestDealingsOfEarlierSessionsNeverOverflowTheQueueOfAnAbsentMember(t *testing.T) {
	const validCount = 520
	c := refereetest.StartCluster(t, refereetest.Options{})
	dealer, victim := c.Genesis.Operators[0].SigningKey, c.Genesis.Operators[1].SigningKey
	session, response := withholdDealing(c, "vault")
	var withheld []*message.DealResponse
	c.Intercept = func(m *refereetest.Message) {
		if sent, isResponse := m.Content.(*message.DealResponse); isResponse && m.From == dealer {
			withheld, m.IsDropped = append(withheld, sent), true
		}
	}
	for index := range validCount {
		c.StartCreate(c.Leader, fmt.Sprint(index))
		c.Loop.Advance(50 * time.Millisecond)
	}
	c.Loop.Advance(5 * time.Second)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == victim && refereetest.HasType[*message.DealingAuditRequest](m)
	}
	for _, valid := range withheld {
		c.SendMessage(dealer, c.Followers[0].GetIdentityKey(), valid)
	}
	c.Loop.Advance(2 * time.Minute)
	c.RequireEqual("the stored dealings", c.GetMetric(c.Followers[0], "referee_unused_dealings_total"), validCount)
	if copyCount := c.GetMetric(c.Followers[1], "referee_unused_dealings_total"); copyCount > 513 {
		t.Errorf("another replica has stored %d copies for one member, expected at most 513", copyCount)
	}
	c.SendMessage(dealer, c.Followers[0].GetIdentityKey(), corruptShare(c, session, *response, 1))
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 0)
	c.Intercept = nil
	c.RestartOperator(1)
	waitForEjection(c)
}

// One replica copies a dealing first for a member with a valid share, and later for the victim.
func TestSecondCopyThatNamesAFurtherMemberIsAudited(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	session, response := withholdDealing(c, "vault")
	response = corruptShare(c, session, *response, 1)
	checkedBy := session.GetAllIndices()
	sendCopy := func(member protocol.OperatorID) {
		checkedBy.Remove(protocol.FindIndex(session.Members, c.Genesis.Operators[member].SigningKey))
		c.SendMessage(c.Followers[1].GetIdentityKey(), c.Followers[0].GetIdentityKey(), &message.UnusedDealings{
			SessionID: session.SessionID,
			Dealings:  []message.UncheckedDealing{{Dealing: &response.Dealing, CheckedBy: checkedBy}}})
	}
	for range 2 {
		sendCopy(2)
		c.Loop.Advance(5 * time.Second)
		c.RequireEqual("the request count", countRequests(c), 1)
	}
	sendCopy(1)
	waitForEjection(c)
	c.RequireEqual("the request count after the ejection", countRequests(c), 2)
}
