package dealingaudit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func sumMetric(c *refereetest.Cluster, name string) (sum int) {
	for _, replica := range c.Replicas {
		sum += c.GetMetric(replica, name)
	}
	return sum
}

func countRequests(c *refereetest.Cluster) int {
	return len(refereetest.ListSent[*message.DealingAuditRequest](c))
}

// delayDealings makes the first operator's dealings miss their sessions, and drops the messages that isDropped selects.
func delayDealings(c *refereetest.Cluster, isDropped func(*refereetest.Message) bool) {
	c.Intercept = func(m *refereetest.Message) {
		if m.From == c.Genesis.Operators[0].SigningKey && refereetest.HasType[*message.DealResponse](m) {
			m.Delay = 5 * time.Second
		}
		m.IsDropped = m.IsDropped || isDropped(m)
	}
}

func TestSilentMemberCausesNoAudit(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == c.Genesis.Operators[0].SigningKey &&
			(refereetest.HasType[*message.DealRequest](m) || refereetest.HasType[*message.DisputeUpdate](m))
	}
	c.CreateKeys(c.Leader, 3)
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the dispute count", sumMetric(c, "referee_disputes_total"), 3)
	c.RequireEqual("the request count", countRequests(c), 0)
}

func TestValidLateDealingIsAuditedOnceAndAForgedOneNever(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	delayDealings(c, func(*refereetest.Message) bool { return false })
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 4*time.Second))
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the request count", countRequests(c), len(c.Genesis.Operators)-1)

	c.Intercept = nil
	for _, m := range c.Sent {
		if response, isResponse := m.Content.(*message.DealResponse); isResponse && m.Delay > time.Second {
			c.SendMessage(m.From, m.To, response)
			forged := *response
			forged.Dealing.Body = forged.Dealing.Body[1:]
			for _, replica := range c.Genesis.Referees {
				c.SendMessage(m.From, replica.Key, &forged)
			}
		}
	}
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the request count after the repetition", countRequests(c), len(c.Genesis.Operators)-1)
	c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 0)
}

// One replica gets all late dealings, and one member answers none of its requests.
func TestMemberThatNeverRespondsFillsOnlyItsOwnQueue(t *testing.T) {
	const queueLength, keyCount, earlyCount = 512, 520, 515
	c := refereetest.StartCluster(t, refereetest.Options{})
	silent, replica := c.Genesis.Operators[1].SigningKey, c.Followers[0]
	isSilent := true
	delayDealings(c, func(m *refereetest.Message) bool {
		if refereetest.HasType[*message.DealResponse](m) && m.Delay > time.Second {
			m.To = replica.GetIdentityKey()
		}
		return isSilent && m.From == silent && refereetest.HasType[*message.DealingAuditResponse](m) ||
			refereetest.HasType[*message.UnusedDealings](m) && m.From == replica.GetIdentityKey() && m.To != m.From
	})
	for index := range keyCount {
		if index == earlyCount { // The later sessions find a queue that has long been full.
			c.Loop.Advance(40 * time.Second)
		}
		c.StartCreate(c.Leader, fmt.Sprint(index))
		c.Loop.Advance(50 * time.Millisecond)
	}
	c.Loop.Advance(10 * time.Second)
	countResponses := func(operator int) int {
		sessions := make(map[protocol.SessionID]bool)
		for _, m := range c.Sent {
			if response, isResponse := m.Content.(*message.DealingAuditResponse); isResponse &&
				m.From == c.Genesis.Operators[operator].SigningKey {
				sessions[response.SessionID] = true
			}
		}
		return len(sessions)
	}
	c.RequireEqual("the sessions that a correct member has audited", countResponses(2), keyCount)
	c.RequireEqual("the sessions that the silent member was sent", countResponses(1), 1)
	c.RequireEqual("the dropped dealings", c.GetMetric(replica, "referee_dropped_dealings_total"), 0)
	copyCount := 0
	for _, m := range c.Sent {
		if refereetest.HasType[*message.UnusedDealings](m) && m.IsDropped {
			copyCount++
		}
	}
	if copyCount < 2*queueLength || copyCount > 2*keyCount {
		t.Errorf("the replica has sent %d copies, expected two of each stored dealing", copyCount)
	}
	requireNotice := func(isExpected bool) {
		t.Helper()
		problems := fmt.Sprint(replica.GetStatus().Problems)
		if strings.Contains(problems, "wait for each of 1 operator: "+c.Genesis.Operators[1].Name) != isExpected {
			t.Errorf("the problems are %s, expected a notice about the silent member: %t", problems, isExpected)
		}
	}
	requireNotice(false)
	c.Loop.Advance(10 * time.Minute)
	requireNotice(true)
	isSilent = false
	c.Loop.Advance(70 * time.Second)
	c.RequireEqual("the sessions that it has audited in the end", countResponses(1), keyCount)
	requireNotice(false)
}

func TestMemberWithoutTheEpochKeepsOnlyItsLatestAudits(t *testing.T) {
	const queueLength, keyCount = 512, 520
	c := refereetest.StartCluster(t, refereetest.Options{})
	member, replica := c.Genesis.Operators[1].SigningKey, c.Followers[0]
	delayDealings(c, func(m *refereetest.Message) bool {
		if refereetest.HasType[*message.DealResponse](m) && m.Delay > time.Second {
			m.To = replica.GetIdentityKey()
		} else if response, isResponse := m.Content.(*message.DealingAuditResponse); isResponse && m.From == member {
			m.Content = &message.DealingAuditResponse{SessionID: response.SessionID, LacksEpoch: true}
		}
		return false
	})
	for index := range keyCount {
		c.StartCreate(c.Leader, fmt.Sprint(index))
		c.Loop.Advance(50 * time.Millisecond)
	}
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the dropped dealings", c.GetMetric(replica, "referee_dropped_dealings_total"), keyCount-queueLength)
	c.Intercept, c.Sent = nil, nil
	c.RestartOperator(1)
	c.Loop.Advance(20 * time.Second)
	c.Sent = slices.DeleteFunc(c.Sent, func(m *refereetest.Message) bool { return m.From != replica.GetIdentityKey() })
	c.RequireEqual("the requests after its restart", countRequests(c), queueLength)
}
