package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// countForcedHandovers has operators close their links to whichever replica leads, for 20 s.
func countForcedHandovers(c *refereetest.Cluster, operators []protocol.Admission) int {
	firstTerm := c.Leader.GetLeadership().Term
	for deadline := c.Loop.Now() + 20*time.Second; c.Loop.Now() < deadline; c.WaitForLeader() {
		leader := c.Leader
		for _, operator := range operators {
			leader.HandleDisconnect(operator.SigningKey)
		}
		for leader.IsLeading() && c.Loop.Now() < deadline {
			c.Loop.Advance(100 * time.Millisecond)
		}
		for _, operator := range operators {
			leader.HandleConnect(operator.SigningKey)
		}
	}
	return int(c.Leader.GetLeadership().Term - firstTerm)
}

func TestFaultLimitOfOperatorsForcesNoHandover(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 32, CommitteeSize: 31, Threshold: 21})
	c.RequireEqual("the handover count with 10 operators", countForcedHandovers(c, c.Genesis.Operators[:10]), 0)
	c.CreateKeys(c.Leader, 1)
	if countForcedHandovers(c, c.Genesis.Operators[:11]) == 0 {
		t.Fatal("a leader that 11 operators do not reach keeps leading")
	}
}

func TestRemovedOperatorsForceNoHandover(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8})
	removed := c.Genesis.Operators[:4]
	for _, operator := range removed {
		c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: operator.Name, Immediate: true}))
	}
	c.WaitUntil("the operators are removed", time.Minute, func() bool {
		return c.Leader.GetView().Registry.Operators[3].IsRemoved()
	})
	c.Loop.Advance(time.Second)
	c.RequireEqual("the handover count", countForcedHandovers(c, removed), 0)
	c.CreateKeys(c.Leader, 1)
}

// The leader lacks only f operators, but another one is down, so it has fewer than t.
func TestLeaderBelowTheThresholdHandsOver(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 13, CommitteeSize: 13, Threshold: 9,
		StoppedOperatorCount: 1})
	if countForcedHandovers(c, c.Genesis.Operators[:4]) == 0 {
		t.Fatal("a leader that reaches 8 of 12 running operators keeps leading")
	}
}

// The receipts of a disputed key go to the leader, which reaches 20 operators while its peers reach 27.
func TestKeyIsIssuedWhileTheLeaderReachesFewerThanThresholdOperators(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 31, CommitteeSize: 31, Threshold: 21})
	leader, isBlocked, isDown := c.Leader, make(map[signature.PublicKey]bool), make(map[signature.PublicKey]bool)
	for index, operator := range c.Genesis.Operators[:11] {
		isBlocked[operator.SigningKey], isDown[operator.SigningKey] = true, index < 4
		for _, replica := range c.Replicas {
			if replica == leader || index < 4 {
				replica.HandleDisconnect(operator.SigningKey)
			}
		}
	}
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = isDown[m.From] || isBlocked[m.From] && m.To == leader.GetIdentityKey() ||
			isBlocked[m.To] && m.From == leader.GetIdentityKey()
	}
	c.Loop.Advance(10 * time.Second)
	c.WaitForLeader()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
	c.RequireEqual("the number of disputed keys", int(c.Leader.GetView().Counters.DisputedSessions), 1)
}
