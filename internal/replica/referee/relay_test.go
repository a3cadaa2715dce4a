package referee_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestRelayedCreateWaitsForTheLocalLedger(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	follower := c.Followers[0]
	c.Intercept = func(m *refereetest.Message) {
		if m.To == follower.GetIdentityKey() && refereetest.HasType[*message.Replication](m) {
			m.Delay = 200 * time.Millisecond
		}
	}
	c.CreateKeys(follower, 3)
	c.RequireEqual("RelayedKeys", c.GetMetric(follower, "referee_relayed_keys_total"), 3)
	// A change of the link ends every request that either side still holds.
	follower.HandleConnect(c.Leader.GetIdentityKey())
	c.Leader.HandleConnect(follower.GetIdentityKey())
	c.RequireEqual("the response count", len(refereetest.ListSent[*message.KeyResponse](c)), 3)
}

func TestRelayedCreateOfAnExistingKeyShowsItsLatestGeneration(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	follower := c.Followers[0]
	c.Intercept = func(m *refereetest.Message) {
		if m.To == follower.GetIdentityKey() && refereetest.HasType[*message.Replication](m) {
			m.Delay = 300 * time.Millisecond
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	c.Leader.ReshareKey(c.Genesis.Tenants[0].Key, c.GetOwner("vault"), 0, c.RequireSuccess)
	c.Loop.Advance(100 * time.Millisecond)
	c.RequireEqual("the leader's reshare count", int(c.Leader.GetView().Counters.Reshares), 1)
	c.RequireEqual("the follower's key count", int(follower.GetView().Counters.Keys), 0)
	call := c.StartCreate(follower, "vault")
	c.RequireSuccess(c.WaitForCall(call, time.Second))
	c.RequireEqual("generationCount", call.GenerationCount, 2)
}

func TestRelayedRefusalKeepsItsDetails(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Leader.SetFreeDiskSpace(0)
	direct := c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second), refusal.DiskFull)
	relayed := c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), time.Second), refusal.DiskFull)
	if relayed != direct {
		t.Fatalf("the relayed refusal is %+v, expected %+v", relayed, direct)
	}
}

func TestRelayedRequestEndsOnBothReplicas(t *testing.T) {
	for name, interrupt := range map[string]func(*refereetest.Cluster, *refereetest.Call){
		"cancellation": func(_ *refereetest.Cluster, call *refereetest.Call) { call.Cancel() },
		"reconnection": func(c *refereetest.Cluster, call *refereetest.Call) {
			c.Leader.HandleConnect(c.Followers[0].GetIdentityKey())
			if err := c.WaitForCall(call, 10*refereetest.NetworkDelay); !errors.Is(err, refusal.ErrNotLeader) {
				c.Fatalf("the error is %v, expected ErrNotLeader", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Assignment](m) }
			call := c.StartCreate(c.Followers[0], "vault")
			c.Loop.Advance(100 * time.Millisecond)
			c.RequireEqual("the open session count", c.Leader.GetStatus().OpenSessionCount, 1)
			interrupt(c, call)
			c.Loop.Advance(10 * refereetest.NetworkDelay)
			responseCount, wasFinished := len(refereetest.ListSent[*message.KeyResponse](c)), call.IsFinished
			c.Intercept = nil
			c.Loop.Advance(3 * time.Second)
			c.RequireEqual("the key count", int(c.Leader.GetView().Counters.Keys), 1)
			c.RequireEqual("the response count after the issue", len(refereetest.ListSent[*message.KeyResponse](c)),
				responseCount)
			c.Followers[0].HandleConnect(c.Leader.GetIdentityKey())
			if call.IsFinished != wasFinished {
				t.Fatal("the follower still held the request")
			}
		})
	}
}

func TestFollowerThatCannotSendRefusesItsRelayedRequests(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == c.Followers[0].GetIdentityKey() }
	c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), 3*time.Second), refusal.NoQuorum)
}

func TestRelayedRequestSucceedsAfterAFailover(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	call := c.StartCreate(c.Followers[3], "vault")
	c.Loop.Advance(5 * refereetest.NetworkDelay)
	c.RequireEqual("the open session count", c.Leader.GetStatus().OpenSessionCount, 1)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Leader.GetIdentityKey() || m.To == c.Leader.GetIdentityKey()
	}
	if err := c.WaitForCall(call, time.Second); !errors.Is(err, refusal.ErrNotLeader) {
		t.Fatalf("the error is %v, expected ErrNotLeader", err)
	}
	c.Loop.Advance(time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Followers[3], "vault"), 5*time.Second))
	c.RequireEqual("the key count", int(c.Followers[3].GetView().Counters.Keys), 1)
}

func TestRelayedDrawProofServesOnlyTheFirstAttempt(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.Assignment](m) || refereetest.HasType[*message.DisputeUpdate](m)
	}
	call := c.StartCreate(c.Followers[0], "vault")
	c.WaitUntil("an abort", 10*time.Second, func() bool { return c.Leader.GetView().Counters.AbortedSessions == 1 })
	c.Intercept = nil
	c.RequireSuccess(c.WaitForCall(call, time.Second))
	view, openCount := c.Leader.GetView(), 0
	for index := range view.Size {
		if open, isOpen := protocoltest.Require(view.GetRecord(index)).Body.(*record.Open); isOpen {
			openCount++
			c.RequireSuccess(open.VerifyDraw(c.Genesis))
		}
	}
	c.RequireEqual("openCount", openCount, 2)
}

func TestRevokedTenantCannotCreateThroughALaggingFollower(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	follower, tenant := c.Followers[0], c.Genesis.Tenants[0]
	c.Intercept = func(m *refereetest.Message) {
		if m.To == follower.GetIdentityKey() && refereetest.HasType[*message.Replication](m) {
			m.Delay = 200 * time.Millisecond
		}
	}
	c.RequireSuccess(c.SubmitAction(&record.RevokeTenant{Name: tenant.Name}))
	if !c.Leader.GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked ||
		follower.GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked {
		t.Fatal("expected the revocation on the leader only")
	}
	// apiserver authenticates with the follower's view, and then makes this call.
	c.RequireRefusal(c.WaitForCall(c.StartCreate(follower, "vault"), time.Second), refusal.Unauthenticated)
}

func TestCreateOnADeposedLeaderReturnsTheLatestGeneration(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	isMinority := func(key [32]byte) bool {
		return key == c.Leader.GetIdentityKey() || key == c.Followers[0].GetIdentityKey()
	}
	c.StartCreate(c.Leader, "vault")
	for len(refereetest.ListSent[*message.SessionResult](c)) == 0 {
		c.Loop.Step(time.Hour)
	}
	var partitionTime time.Duration
	c.Intercept = func(m *refereetest.Message) {
		if r, ok := m.Content.(*message.Replication); ok && partitionTime == 0 && len(r.Payload) > 800 {
			partitionTime = c.Loop.Now()
		}
		if partitionTime != 0 && c.Loop.Now() > partitionTime && isMinority(m.From) != isMinority(m.To) {
			m.Delay, m.IsDropped = 1400*time.Millisecond, c.Loop.Now() > partitionTime+5*time.Millisecond
		}
	}
	for partitionTime == 0 {
		c.Loop.Step(time.Hour)
	}
	isRequested, isReshared := false, false
	for !isReshared && c.Loop.Step(partitionTime+1390*time.Millisecond) {
		for _, n := range c.Followers[1:] {
			if n.IsLeading() && !isRequested {
				isRequested = true
				n.ReshareKey(c.Genesis.Tenants[0].Key, c.GetOwner("vault"), 0, func(err error) {
					c.RequireSuccess(err)
					isReshared = true
				})
			}
		}
	}
	if !isReshared || !c.Leader.IsLeading() {
		t.Fatal("expected a reshare by the new leader before the old one steps down")
	}
	call := c.StartCreate(c.Followers[0], "vault")
	if err := c.WaitForCall(call, 5*time.Second); err == nil && isReshared && call.GenerationCount != 2 {
		t.Fatal("a create that started after generation 1 was acknowledged returned generation 0")
	}
}
