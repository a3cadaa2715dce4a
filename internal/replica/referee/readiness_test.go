package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func requireReadiness(c *refereetest.Cluster, expected bool) {
	c.Helper()
	if replica := c.Leader.GetStatus(); replica.IsReady() != expected {
		c.Fatalf("IsReady is not %t; the problems are %+v", expected, replica.Problems)
	}
}

func TestStatusIsNotReadyIfMostDrawsLackOnlineMembers(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 15})
	disconnectOperators := func(count int) {
		c.Intercept = func(m *refereetest.Message) {
			for _, operator := range c.Genesis.Operators[:count] {
				m.IsDropped = m.IsDropped || m.From == operator.SigningKey
			}
		}
		c.Loop.Advance(10 * time.Second)
	}
	disconnectOperators(11)
	requireReadiness(c, false)
	if !hasLeaderProblem(c, "11 operators are offline") || !hasLeaderProblem(c, "of the draws have 3 online members") {
		t.Fatalf("the problems are %+v", c.Leader.GetStatus().Problems)
	}
	disconnectOperators(5)
	requireReadiness(c, true)
	c.CreateKeys(c.Leader, 1)
}

func TestStatusIsNotReadyWhileSessionsKeepAborting(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	abortSessions := func(vaultID string) {
		c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
		c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Leader, vaultID), 5*time.Minute), refusal.TooFewOperators)
		requireReadiness(c, false)
		if !hasLeaderProblem(c, "operators did not respond: operator-1") || hasLeaderProblem(c, "offline") {
			t.Fatalf("the problems are %+v", c.Leader.GetStatus().Problems)
		}
		c.Intercept = nil
	}
	abortSessions("first")
	c.CreateKeys(c.Leader, 1)
	requireReadiness(c, true)

	abortSessions("second")
	c.Loop.Advance(50 * time.Second)
	requireReadiness(c, false)
	c.Loop.Advance(11 * time.Second)
	requireReadiness(c, true)
}

func TestStatusNamesAConnectedReplicaThatDoesNotRespond(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	key := c.Followers[0].GetIdentityKey()
	description := c.Followers[0].GetStatus().Name + " is connected, but does not respond"
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == key || m.To == key }
	c.WaitUntil("status names the replica", 3*time.Second, func() bool { return hasLeaderProblem(c, description) })
	if !c.Leader.GetStatus().IsConnected[key] {
		t.Fatal("the link has closed")
	}
	requireReadiness(c, true)
	c.CreateKeys(c.Leader, 1)
	c.Intercept = nil
	c.WaitUntil("the problem ends", 3*time.Second, func() bool { return !hasLeaderProblem(c, "does not respond") })
}

// An operator that refuses the leader's ledger sends no heartbeat, but answers the requests of the followers. So the
// ledger records no absence, and a session is aborted only at its deadline.
func TestStatusIsNotReadyIfFewerThanThresholdOperatorsReachTheLeader(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	dropHeartbeats := func(operatorCount int) {
		c.Intercept = func(m *refereetest.Message) {
			for _, operator := range c.Genesis.Operators[:operatorCount] {
				m.IsDropped = m.IsDropped || m.From == operator.SigningKey && m.To == c.Leader.GetIdentityKey() &&
					refereetest.HasType[*message.Heartbeat](m)
			}
		}
		c.Loop.Advance(30 * time.Second)
		if !hasLeaderProblem(c, fmt.Sprintf("%d online operator", operatorCount)) || hasLeaderProblem(c, "offline") {
			t.Fatalf("the problems are %+v", c.Leader.GetStatus().Problems)
		}
	}
	spareCount := len(c.Genesis.Operators) - int(c.Genesis.Threshold)
	dropHeartbeats(len(c.Genesis.Operators))
	requireReadiness(c, false)
	dropHeartbeats(spareCount)
	requireReadiness(c, true)
	c.CreateKeys(c.Leader, 1)
}
