package referee

import (
	"fmt"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
)

func TestConcurrentRequestsOfOneVaultShareASession(t *testing.T) {
	c := startCluster(t, Settings{})
	for _, call := range []*testCall{c.startCreate(c.leader, "vault"), c.startCreate(c.followers[0], "vault"), c.startCreate(c.followers[1], "vault")} {
		c.requireSuccess(c.waitForCall(call, time.Second))
	}
	c.requireEqual("the assignment count", len(listSent[*message.Assignment](c)), 1)
}

func TestFullQueueRefusesOnlyItsTenant(t *testing.T) {
	c := startCluster(t, Settings{})
	for index := range admission.InitialLimit + admission.MaxTenantLength {
		if call := c.startCreate(c.leader, fmt.Sprint(index)); call.isFinished {
			t.Fatalf("request %d ended with %v", index, call.err)
		}
	}
	if refusal := c.requireRefusal(c.startCreate(c.leader, "excess").err, keyforgev1.Reason_REASON_OVERLOADED); refusal.RetryAfter < minOverloadRetryDelay {
		t.Errorf("RetryAfter is %v, expected at least %v", refusal.RetryAfter, minOverloadRetryDelay)
	}
	isIssued := false
	c.leader.CreateKey(c.genesis.Tenants[1].Key, ledger.Owner{Tenant: c.genesis.Tenants[1].Name, VaultID: "vault"}, group.Ed25519, admission.PriorityLive, func(err error) { isIssued = err == nil })
	if c.loop.Advance(50 * time.Millisecond); !isIssued {
		t.Fatal("the other tenant's request waits behind the full queue")
	}
}

func TestLowDisksRefuseSessionsFromTheSecondFollower(t *testing.T) {
	c := startCluster(t, Settings{})
	c.followers[0].SetFreeDiskSpace(0)
	c.loop.Advance(2 * message.AnnouncementInterval)
	c.createKeys(c.leader, 1)
	c.followers[1].SetFreeDiskSpace(0)
	c.loop.Advance(2 * message.AnnouncementInterval)
	c.requireRefusal(c.startCreate(c.leader, "vault").err, keyforgev1.Reason_REASON_DISK_FULL)
}

func TestWaitingRequestIsRefusedOnceTooFewOperatorsAreOnline(t *testing.T) {
	c := startCluster(t, Settings{})
	c.intercept = func(m *testMessage) {
		m.isDropped = m.from == c.genesis.Operators[0].SigningKey || m.from == c.genesis.Operators[1].SigningKey
	}
	refusal := c.requireRefusal(c.waitForCall(c.startCreate(c.leader, "vault"), 3*time.Second), keyforgev1.Reason_REASON_TOO_FEW_OPERATORS)
	if !strings.Contains(refusal.Message, "operator-1, operator-2") {
		t.Fatalf("the refusal %q does not name the offline operators", refusal.Message)
	}
}

func TestFewSessionsOpenWhileAFailureIsSuspected(t *testing.T) {
	c := startCluster(t, Settings{})
	for heartbeatCount := len(listSent[*message.Heartbeat](c)); len(listSent[*message.Heartbeat](c)) == heartbeatCount; {
		c.loop.Advance(testNetworkDelay)
	}
	c.intercept = func(m *testMessage) {
		m.isDropped = m.from == c.genesis.Operators[0].SigningKey || hasType[*message.Assignment](m)
	}
	c.loop.Advance(2 * message.HeartbeatInterval)
	for index := range admission.InitialLimit {
		c.startCreate(c.leader, fmt.Sprint(index))
	}
	c.loop.Advance(100 * time.Millisecond)
	c.requireEqual("the session count while the operator is overdue", len(c.leader.leader.sessions), admission.MinLimit)
	c.loop.Advance(600 * time.Millisecond)
	c.requireEqual("the session count once it is offline", len(c.leader.leader.sessions), admission.InitialLimit)
}

func TestStalledMemberOfABusyClusterCausesNoDispute(t *testing.T) {
	c := startCluster(t, Settings{})
	c.intercept = func(m *testMessage) {
		if m.from == c.genesis.Operators[0].SigningKey && hasType[*message.DealResponse](m) {
			m.delay = 400 * time.Millisecond
		}
	}
	c.createKeys(c.leader, admission.InitialLimit)
	c.requireEqual("the dispute count of the busy cluster", int(c.leader.leader.arbiter.GetStatistics().Disputes), 0)
	c.loop.Advance(time.Second)
	c.createKeys(c.leader, 1)
	c.requireEqual("the dispute count of the idle cluster", int(c.leader.leader.arbiter.GetStatistics().Disputes), 1)
}

func TestFewDisputesRunWhileAFailureIsSuspected(t *testing.T) {
	c := startCluster(t, Settings{})
	c.intercept = func(m *testMessage) { m.isDropped = m.from == c.genesis.Operators[0].SigningKey }
	var calls []*testCall
	for index := range admission.InitialLimit {
		calls = append(calls, c.startCreate(c.leader, fmt.Sprint(index)))
	}
	c.loop.Advance(700 * time.Millisecond)
	c.requireEqual("ActiveDisputes", c.leader.leader.arbiter.GetStatistics().ActiveDisputes, 6)
	for _, call := range calls {
		c.requireSuccess(c.waitForCall(call, 2*time.Second))
	}
}
