package pruning_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// sendLateInvalidDealing reshares the key. The first operator's dealing arrives after delay, with an invalid share for
// the second, which receives no audit request until the test replaces c.Intercept.
func sendLateInvalidDealing(c *refereetest.Cluster, delay time.Duration) {
	cheater, victim := c.Genesis.Operators[0], c.Genesis.Operators[1]
	var session *protocol.Session
	c.Intercept = func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.DealRequest:
			if session == nil {
				session = protocoltest.Require(protocol.NewSession(&content.Signed.Descriptor))
			}
		case *message.DealResponse:
			if dealing := &content.Dealing; m.From == cheater.SigningKey && content.SessionID == session.SessionID {
				laterCount := len(session.Members) - int(protocol.FindIndex(session.Members, victim.SigningKey))
				dealing.Body[len(dealing.Body)-laterCount*group.ScalarSize-group.ScalarSize/2] ^= 1
				dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
				dealing.Header.Signature = protocoltest.NewKey(cheater.Name).Sign(session.ComputeHeaderDigest(&dealing.Header))
				m.Delay = delay
			}
		case *message.DealingAuditRequest:
			m.IsDropped = m.To == victim.SigningKey
		}
	}
	reshareKey(c, 1)
}

func sumMetric(c *refereetest.Cluster, name string) (sum int) {
	for _, replica := range c.Replicas {
		sum += c.GetMetric(replica, name)
	}
	return sum
}

func TestStoredDealingEjectsAfterItsSessionIsPruned(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restarts), func(t *testing.T) {
			c, _ := startCluster(t, 4, false)
			sendLateInvalidDealing(c, 5*time.Second)
			c.RequireEqual("the stored dealings, with their two copies", sumMetric(c, "referee_unused_dealings_total"), 3)
			reshareKey(c, 2)
			c.TakeBackup()
			requireStoredGenerations(c, 0, 3)
			if restarts {
				c.RestartAllReplicas()
				c.WaitForLeader()
			}
			c.Loop.Advance(2 * time.Minute)
			c.RequireEqual("the verdicts before the audit", len(c.Leader.GetView().Registry.Verdicts), 0)

			c.Intercept = nil
			c.WaitUntil("the dealer is ejected", 2*time.Minute, func() bool {
				return c.Leader.GetView().Registry.IsEjected(c.Genesis.Operators[0].SigningKey)
			})
			c.RequireEqual("the verdict count", len(c.Leader.GetView().Registry.Verdicts), 1)
		})
	}
}

// Nobody can authenticate such a dealing without the archive.
func TestKnownIssueDealingThatFollowsThePruningOfItsSessionEjectsNobody(t *testing.T) {
	c, _ := startCluster(t, 4, false)
	sendLateInvalidDealing(c, 2*time.Minute)
	reshareKey(c, 2)
	c.TakeBackup()
	requireStoredGenerations(c, 0, 3)
	c.RequireEqual("the dropped dealings before its arrival", sumMetric(c, "referee_dropped_dealings_total"), 0)
	c.Loop.Advance(2 * time.Minute)
	c.RequireEqual("the dropped dealings", sumMetric(c, "referee_dropped_dealings_total"), 1)
	c.Intercept = nil
	c.Loop.Advance(2 * time.Minute)
	knownissue.Bug{Name: "dealing-after-pruning-ejects-nobody"}.ExpectFailure(t, func() error {
		if !c.Leader.GetView().Registry.IsEjected(c.Genesis.Operators[0].SigningKey) {
			return errors.New("the dealer of an invalid share is not ejected, because its session was pruned first")
		}
		return nil
	})
}
