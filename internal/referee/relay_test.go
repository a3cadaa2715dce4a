package referee

import (
	"errors"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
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
	c.leader.ReshareKey(c.getOwner("vault"), 0, c.requireSuccess)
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
		if open, isOpen := protocoltest.Require(view.GetRecord(index)).Body.(*ledger.Open); isOpen {
			openCount++
			c.requireSuccess(open.VerifyDraw(c.genesis))
		}
	}
	c.requireEqual("openCount", openCount, 2)
}
