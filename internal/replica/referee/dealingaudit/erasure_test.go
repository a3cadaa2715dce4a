package dealingaudit_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// storeSoleDealing gives the first follower a dealing with an invalid share for the second operator. Its copies are
// lost, and so are its requests to the victim until the test replaces c.Intercept.
func storeSoleDealing(c *refereetest.Cluster) {
	session, response := withholdDealing(c, "vault")
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == c.Genesis.Operators[1].SigningKey && refereetest.HasType[*message.DealingAuditRequest](m) ||
			m.From != m.To && refereetest.HasType[*message.UnusedDealings](m)
	}
	c.SendMessage(c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey(),
		corruptShare(c, session, *response, 1))
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the stored dealings", sumMetric(c, "referee_unused_dealings_total"), 1)
}

// certifyErasures returns once the third operator has erased its first epoch.
func certifyErasures(c *refereetest.Cluster) {
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.Loop.Advance(30 * time.Second)
	c.TakeBackup()
	c.WaitUntil("an epoch is erased", time.Minute, func() bool { return countEpochs(c, 2) == 1 })
	c.Loop.Advance(10 * time.Second)
}

func countEpochs(c *refereetest.Cluster, operator int) int {
	return len(c.KeyFiles[c.Genesis.Operators[operator].Name].Epochs)
}

// The holder's statuses are slower than the leader's, which carry the certified erasure.
func TestMemberChecksStoredDealingsBeforeItErasesTheirEpoch(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	storeSoleDealing(c)
	dropAudits := c.Intercept
	c.Intercept = func(m *refereetest.Message) {
		if dropAudits(m); m.From == c.Followers[0].GetIdentityKey() && refereetest.HasType[*message.EpochStatus](m) {
			m.Delay = 2 * time.Second
		}
	}
	certifyErasures(c)
	c.RestartOperator(1)
	c.Loop.Advance(time.Minute)
	c.RequireEqual("the victim's epoch count before the audit", countEpochs(c, 1), 2)
	c.Intercept = nil
	c.RestartOperator(1)
	waitForEjection(c)
	c.WaitUntil("the victim erases its epoch", 10*time.Second, func() bool { return countEpochs(c, 1) == 1 })
}

func TestDealingForADisconnectedMemberOutlastsAnImmediateStopOfItsHolder(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	session, response := withholdDealing(c, "vault")
	holder := c.Followers[0]
	for _, replica := range c.Replicas {
		replica.HandleDisconnect(c.Genesis.Operators[1].SigningKey)
	}
	c.SendMessage(c.Genesis.Operators[0].SigningKey, holder.GetIdentityKey(), corruptShare(c, session, *response, 1))
	c.WaitUntil("the dealing is stored", time.Second, func() bool {
		return c.GetMetric(holder, "referee_unused_dealings_total") == 1
	})
	holder.Stop()
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the verdicts during the victim's absence", len(c.Leader.GetView().Registry.Verdicts), 0)
	c.RestartOperator(1)
	waitForEjection(c)
}

func TestKnownIssueErasurePrecedesTheReturnOfASoleHolder(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	storeSoleDealing(c)
	c.Followers[0].Stop()
	certifyErasures(c)
	c.Intercept = nil
	holder := c.RestartReplica(c.Followers[0])
	if c.Loop.Advance(time.Minute); c.GetMetric(holder, "referee_audited_dealings_total") == 0 {
		t.Fatal("the holder has sent no dealing after its restart")
	}
	knownissue.Bug{Name: "erasure-precedes-the-audit"}.ExpectFailure(t, func() error {
		if !c.Leader.GetView().Registry.IsEjected(c.Genesis.Operators[0].SigningKey) {
			return errors.New("the dealer is not ejected a minute after the holder of its dealing has returned")
		}
		return nil
	})
}
