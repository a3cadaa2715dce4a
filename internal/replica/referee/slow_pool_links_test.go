package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// delayLinks adds 300 ms in each direction between the current leader and the peers that isSlow selects.
func delayLinks(c *refereetest.Cluster, isSlow func(peer signature.PublicKey) bool) {
	leader := c.Leader.GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		if m.From == leader && isSlow(m.To) || m.To == leader && isSlow(m.From) {
			m.Delay = 300 * time.Millisecond
		}
	}
}

func TestLeaderThatThePoolReachesSlowlyHandsOver(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	leader := c.Leader
	measureCreate := func(vaultID string) time.Duration {
		c.WaitForLeader()
		start := c.Loop.Now()
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), time.Minute))
		return c.Loop.Now() - start
	}
	usualLatency := measureCreate("usual")
	delayLinks(c, func(peer signature.PublicKey) bool { return !protocol.ContainsParty(c.Genesis.Referees, peer) })
	c.Loop.Advance(time.Minute)
	if latency := measureCreate("later"); c.Leader == leader || latency > usualLatency+500*time.Millisecond {
		t.Fatalf("a create takes %v instead of %v; the leader is unchanged: %t", latency, usualLatency, c.Leader == leader)
	}
}

func TestLeaderThatEveryCoordinatorReachesSlowlyHandsOver(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	delayLinks(c, func(peer signature.PublicKey) bool { return protocol.ContainsParty(c.Genesis.Coordinators, peer) })
	c.WaitUntil("the leader hands over", 20*time.Second, func() bool { return !c.Leader.IsLeading() })
}

func TestSlowLinksOfAThirdOfThePoolCauseNoHandover(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12})
	slow := []signature.PublicKey{c.Genesis.Coordinators[0].Key}
	for _, operator := range c.Genesis.Operators[:4] {
		slow = append(slow, operator.SigningKey)
	}
	term := c.Leader.GetLeadership().Term
	delayLinks(c, func(peer signature.PublicKey) bool { return slices.Contains(slow, peer) })
	c.Loop.Advance(40 * time.Second)
	c.RequireEqual("the term", int(c.Leader.GetLeadership().Term), int(term))
}
