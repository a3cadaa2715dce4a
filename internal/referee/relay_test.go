package referee

import (
	"errors"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

func TestRelayedCreateWaitsForTheLocalLedger(t *testing.T) {
	c := startCluster(t, Settings{})
	follower := c.followers[0]
	c.intercept = func(m *testMessage) {
		if m.to == getIdentityKey(follower) && hasType[*message.Replication](m) {
			m.delay = 200 * time.Millisecond
		}
	}
	c.createKeys(follower, 3)
	c.requireEqual("RelayedKeys", int(follower.counters.RelayedKeys), 3)
	c.requireEqual("the number of remaining requests", len(follower.relay.pending)+len(c.leader.leader.relayed[follower.id-1]), 0)
}

func TestRelayedCreateOfAnExistingKeyShowsItsLatestGeneration(t *testing.T) {
	c := startCluster(t, Settings{})
	follower := c.followers[0]
	c.intercept = func(m *testMessage) {
		if m.to == getIdentityKey(follower) && hasType[*message.Replication](m) {
			m.delay = 300 * time.Millisecond
		}
	}
	c.requireSuccess(c.waitForCall(c.startCreate(c.leader, "vault"), time.Second))
	c.leader.ReshareKey(c.genesis.Tenants[0].Key, c.getOwner("vault"), 0, c.requireSuccess)
	c.loop.Advance(100 * time.Millisecond)
	c.requireEqual("the leader's reshare count", int(c.leader.getView().Counters.Reshares), 1)
	c.requireEqual("the follower's key count", int(follower.getView().Counters.Keys), 0)
	call := c.startCreate(follower, "vault")
	c.requireSuccess(c.waitForCall(call, time.Second))
	c.requireEqual("generationCount", call.generationCount, 2)
}

func TestRelayedRefusalKeepsItsDetails(t *testing.T) {
	c := startCluster(t, Settings{})
	c.leader.SetFreeDiskSpace(0)
	direct := c.requireRefusal(c.waitForCall(c.startCreate(c.leader, "vault"), time.Second), keyforgev1.Reason_REASON_DISK_FULL)
	relayed := c.requireRefusal(c.waitForCall(c.startCreate(c.followers[0], "vault"), time.Second), keyforgev1.Reason_REASON_DISK_FULL)
	if relayed != direct {
		t.Fatalf("the relayed refusal is %+v, expected %+v", relayed, direct)
	}
}

func TestRelayedRequestEndsOnBothReplicas(t *testing.T) {
	for name, interrupt := range map[string]func(*testCluster, *testCall){
		"cancellation": func(_ *testCluster, call *testCall) { call.cancel() },
		"reconnection": func(c *testCluster, call *testCall) {
			c.leader.HandleConnect(getIdentityKey(c.followers[0]))
			if err := c.waitForCall(call, 10*testNetworkDelay); !errors.Is(err, apiserver.ErrNotLeader) {
				c.Fatalf("the error is %v, expected ErrNotLeader", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Settings{})
			c.intercept = func(m *testMessage) { m.isDropped = hasType[*message.Assignment](m) }
			call := c.startCreate(c.followers[0], "vault")
			c.loop.Advance(100 * time.Millisecond)
			waiters := &c.leader.leader.listRequests()[0].waiters
			c.requireEqual("the waiter count", waiters.countWaiters(), 1)
			interrupt(c, call)
			c.loop.Advance(10 * testNetworkDelay)
			c.requireEqual("the waiter count", waiters.countWaiters()+len(c.followers[0].relay.pending), 0)
		})
	}
}

func TestFollowerThatCannotSendRefusesItsRelayedRequests(t *testing.T) {
	c := startCluster(t, Settings{})
	c.intercept = func(m *testMessage) { m.isDropped = m.from == getIdentityKey(c.followers[0]) }
	c.requireRefusal(c.waitForCall(c.startCreate(c.followers[0], "vault"), 3*time.Second), keyforgev1.Reason_REASON_NO_QUORUM)
}

func TestRelayedRequestSucceedsAfterAFailover(t *testing.T) {
	c := startCluster(t, Settings{})
	call := c.startCreate(c.followers[3], "vault")
	c.loop.Advance(5 * testNetworkDelay)
	c.requireEqual("the open session count", len(c.leader.leader.sessions), 1)
	c.intercept = func(m *testMessage) {
		m.isDropped = m.from == getIdentityKey(c.leader) || m.to == getIdentityKey(c.leader)
	}
	if err := c.waitForCall(call, time.Second); !errors.Is(err, apiserver.ErrNotLeader) {
		t.Fatalf("the error is %v, expected ErrNotLeader", err)
	}
	c.loop.Advance(time.Second)
	c.requireSuccess(c.waitForCall(c.startCreate(c.followers[3], "vault"), 5*time.Second))
	c.requireEqual("the key count", int(c.followers[3].getView().Counters.Keys), 1)
}

func TestRelayedDrawProofServesOnlyTheFirstAttempt(t *testing.T) {
	c := startCluster(t, Settings{})
	c.intercept = func(m *testMessage) { m.isDropped = hasType[*message.Assignment](m) }
	call := c.startCreate(c.followers[0], "vault")
	c.loop.Advance(100 * time.Millisecond)
	c.intercept = nil
	c.leader.leader.abortSession(c.leader.leader.listRequests()[0].session, "test")
	c.requireSuccess(c.waitForCall(call, time.Second))
	view, openCount := c.leader.getView(), 0
	for index := range view.Size {
		if open, isOpen := protocoltest.Require(view.GetRecord(index)).Body.(*record.Open); isOpen {
			openCount++
			c.requireSuccess(open.VerifyDraw(c.genesis))
		}
	}
	c.requireEqual("openCount", openCount, 2)
}

func TestRevokedTenantCannotCreateThroughALaggingFollower(t *testing.T) {
	c := startCluster(t, Settings{})
	follower, tenant := c.followers[0], c.genesis.Tenants[0]
	c.intercept = func(m *testMessage) {
		if m.to == getIdentityKey(follower) && hasType[*message.Replication](m) {
			m.delay = 200 * time.Millisecond
		}
	}
	action := &record.SignedAction{Expiry: record.NewTimestamp(c.readWallClock().Add(time.Hour)), Action: &record.RevokeTenant{Name: tenant.Name}}
	action.Approvals = ledgertest.SignAsQuorum(c.genesis, action.ComputeDigest(c.genesis.ClusterID))
	c.leader.leader.proposeRecord(action, c.requireSuccess)
	c.loop.Advance(30 * time.Millisecond)
	if !c.leader.getView().Registry.FindTenantByKey(tenant.Key).IsRevoked || follower.getView().Registry.FindTenantByKey(tenant.Key).IsRevoked {
		t.Fatal("expected the revocation on the leader only")
	}
	// apiserver authenticates with the follower's view, and then makes this call.
	c.requireRefusal(c.waitForCall(c.startCreate(follower, "vault"), time.Second), keyforgev1.Reason_REASON_UNAUTHENTICATED)
}

func TestCreateOnADeposedLeaderReturnsTheLatestGeneration(t *testing.T) {
	c := startCluster(t, Settings{})
	isMinority := func(key [32]byte) bool {
		return key == getIdentityKey(c.leader) || key == getIdentityKey(c.followers[0])
	}
	c.startCreate(c.leader, "vault")
	for len(listSent[*message.CertificateSubmission](c)) == 0 {
		c.loop.Step(time.Hour)
	}
	var partitionTime time.Duration
	c.intercept = func(m *testMessage) {
		if r, ok := m.content.(*message.Replication); ok && partitionTime == 0 && len(r.Payload) > 800 {
			partitionTime = c.loop.Now()
		}
		if partitionTime != 0 && c.loop.Now() > partitionTime && isMinority(m.from) != isMinority(m.to) {
			m.delay, m.isDropped = 1400*time.Millisecond, c.loop.Now() > partitionTime+5*time.Millisecond
		}
	}
	for partitionTime == 0 {
		c.loop.Step(time.Hour)
	}
	isRequested, isReshared := false, false
	for !isReshared && c.loop.Step(partitionTime+1390*time.Millisecond) {
		for _, n := range c.followers[1:] {
			if n.leader != nil && !isRequested {
				isRequested = true
				n.ReshareKey(c.genesis.Tenants[0].Key, c.getOwner("vault"), 0, func(err error) { c.requireSuccess(err); isReshared = true })
			}
		}
	}
	if !isReshared || c.leader.leader == nil {
		t.Fatal("expected a reshare by the new leader before the old one steps down")
	}
	call := c.startCreate(c.followers[0], "vault")
	if err := c.waitForCall(call, 5*time.Second); err == nil && isReshared && call.generationCount != 2 {
		t.Fatal("a create that started after generation 1 was acknowledged returned generation 0")
	}
}
