package closing_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (c cluster) newRequest(signer string, isReopening bool) *record.RequestClosing {
	return ledgertest.NewClosingRequest(c.Leader.GetView(), c.key.Record.PublicKey, signer, isReopening,
		c.ReadWallClock().Add(time.Minute))
}

// omitReopening gives reopening to one follower. Whichever replica leads acts as if it had not received it.
func (c cluster) omitReopening(reopening *record.RequestClosing) {
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.ReopeningNotice](m) &&
			c.Replicas[protocol.FindParty(c.Genesis.Referees, m.To)].IsLeading()
	}
	c.Loop.Advance(time.Second)
	c.Followers[0].SubmitTenantRecord(reopening, func(uint64, error) {})
	c.Loop.Advance(4 * time.Second)
}

func TestLeaderCannotOmitAReopening(t *testing.T) {
	c := startClosing(t, time.Minute)
	tenant := c.Genesis.Tenants[0].Name
	c.omitReopening(c.newRequest(tenant, true))
	for index, replica := range c.Replicas {
		if replica != c.Leader {
			c.ReplaceDisk(index)
			c.Loop.Advance(10 * time.Second)
		}
	}
	c.Loop.Advance(2 * closingDelay)
	c.waitForState(state.VaultClosing, 0)

	c.Intercept = nil
	c.waitForState(state.VaultOpen, 3*time.Second)
	c.Leader.SubmitTenantRecord(c.newRequest(tenant, false), func(uint64, error) {})
	c.Loop.Advance(2 * time.Second)
	c.Sent = nil
	c.waitForState(state.VaultClosed, 2*closingDelay)
	c.RequireEqual("the number of later notices", len(refereetest.ListSent[*message.ReopeningNotice](c.Cluster)), 0)
}

func TestOmittedReopeningSurvivesARestartOfAllReplicas(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.omitReopening(c.newRequest(c.Genesis.Tenants[0].Name, true))
	c.RestartAllReplicas()
	c.Intercept = nil
	c.WaitForLeader()
	c.waitForState(state.VaultOpen, 3*time.Second)
}

func TestForgedReopeningDoesNotPreventAClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	forged := c.newRequest(c.Genesis.Tenants[0].Name, true)
	forged.Expiry++
	for _, replica := range append(c.Followers[1:], c.Leader) {
		c.SendMessage(c.Followers[0].GetIdentityKey(), replica.GetIdentityKey(),
			&message.ReopeningNotice{RequestClosing: *forged})
	}
	c.waitForState(state.VaultClosed, 2*closingDelay)
}

func TestReopeningOfARevokedCertificateDoesNotPreventAClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	second := protocol.Party{Name: c.Genesis.Tenants[0].Name, Key: protocoltest.NewKey("second").GetPublicKey()}
	c.RequireSuccess(c.SubmitAction(&record.AddTenantKey{Party: second}))
	c.omitReopening(c.newRequest("second", true))
	c.RequireSuccess(c.SubmitAction(&record.RevokeTenantKey{Party: second}))
	c.waitForState(state.VaultClosed, 2*closingDelay)
}

func TestLeaderCannotOmitTheReopeningOfAnOpenVault(t *testing.T) {
	c := startClosing(t, time.Minute)
	tenant := c.Genesis.Tenants[0].Name
	c.Leader.SubmitTenantRecord(c.newRequest(tenant, true), func(uint64, error) {})
	c.waitForState(state.VaultOpen, time.Second)
	interrupted := c.newRequest(tenant, false)
	c.omitReopening(c.newRequest(tenant, true))
	c.Leader.SubmitTenantRecord(interrupted, func(uint64, error) {})
	c.Loop.Advance(2 * closingDelay)
	c.waitForState(state.VaultClosing, 0)
	c.RequireEqual("the sequence of the closing", int(c.getClosing().Request.Sequence), int(interrupted.Sequence))

	c.Intercept = nil
	c.waitForState(state.VaultOpen, 3*time.Second)
	c.Leader.SubmitTenantRecord(c.newRequest(tenant, false), func(uint64, error) {})
	c.waitForState(state.VaultClosed, 2*closingDelay)
}

func TestReopeningOfAnIsolatedFollowerDoesNotCancelALaterClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	tenant, follower := c.Genesis.Tenants[0].Name, c.Followers[0]
	c.Loop.Advance(time.Second)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == follower.GetIdentityKey() || m.To == follower.GetIdentityKey()
	}
	follower.SubmitTenantRecord(c.newRequest(tenant, true), func(uint64, error) {})
	for _, isReopening := range []bool{true, false} {
		c.Leader.SubmitTenantRecord(c.newRequest(tenant, isReopening), func(_ uint64, err error) { c.RequireSuccess(err) })
		c.Loop.Advance(2 * time.Second)
	}
	if len(refereetest.ListSent[*message.ReopeningNotice](c.Cluster)) == 0 {
		t.Fatal("the follower has not relayed its reopening")
	}
	c.Intercept = nil
	c.waitForState(state.VaultClosed, 2*closingDelay)
}

func TestFailedReopeningDoesNotCancelAClosingThatIsSignedLater(t *testing.T) {
	c := startClosing(t, time.Minute)
	tenant := c.Genesis.Tenants[0].Name
	c.Leader.SubmitTenantRecord(c.newRequest(tenant, true), func(uint64, error) {})
	c.waitForState(state.VaultOpen, time.Second)
	failed := c.newRequest(tenant, true)
	c.omitReopening(failed)
	closing := c.newRequest(tenant, false)
	c.RequireEqual("the sequence of the closing", int(closing.Sequence), int(failed.Sequence))
	c.Leader.SubmitTenantRecord(closing, func(uint64, error) {})
	c.waitForState(state.VaultClosing, time.Second)
	c.Intercept = nil
	c.Leader.SubmitTenantRecord(failed, func(uint64, error) {})
	c.waitForState(state.VaultClosed, 2*closingDelay)
}

func TestEarlierReopeningDoesNotDisplaceOneThatCancelsTheClosing(t *testing.T) {
	c := startClosing(t, time.Minute)
	tenant := c.Genesis.Tenants[0].Name
	c.Leader.SubmitTenantRecord(c.newRequest(tenant, true), func(uint64, error) {})
	c.waitForState(state.VaultOpen, time.Second)
	c.omitReopening(c.newRequest(tenant, true))
	interrupted := c.newRequest(tenant, false)
	c.omitReopening(c.newRequest(tenant, true))
	c.Leader.SubmitTenantRecord(interrupted, func(uint64, error) {})
	c.Loop.Advance(2 * closingDelay)
	c.waitForState(state.VaultClosing, 0)
	c.Intercept = nil
	c.waitForState(state.VaultOpen, 3*time.Second)
}
