package referee_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestConcurrentRequestsOfOneVaultShareASession(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for _, call := range []*refereetest.Call{c.StartCreate(c.Leader, "vault"), c.StartCreate(c.Followers[0], "vault"),
		c.StartCreate(c.Followers[1], "vault")} {
		c.RequireSuccess(c.WaitForCall(call, time.Second))
	}
	c.RequireEqual("the assignment count", len(refereetest.ListSent[*message.Assignment](c)), 1)
}

func TestFullQueueRefusesOnlyItsTenant(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for index := range scheduler.InitialLimit + scheduler.MaxFlowLength {
		if call := c.StartCreate(c.Leader, fmt.Sprint(index)); call.IsFinished {
			t.Fatalf("request %d ended with %v", index, call.Err)
		}
	}
	if refused := c.RequireRefusal(c.StartCreate(c.Leader, "excess").Err,
		refusal.Overloaded); refused.RetryAfter < refusal.MinRetryDelay {
		t.Errorf("RetryAfter is %v, expected at least %v", refused.RetryAfter, refusal.MinRetryDelay)
	}
	isIssued := false
	c.Leader.CreateKey(c.Genesis.Tenants[1].Key, log.Owner{Tenant: c.Genesis.Tenants[1].Name, VaultID: "vault"},
		protocol.KeyType{Curve: group.Ed25519}, scheduler.PriorityLive, func(err error) {
			isIssued = err == nil
		})
	c.Loop.Advance(50 * time.Millisecond)
	if !isIssued {
		t.Fatal("the other tenant's request waits behind the full queue")
	}
}

func TestLowDisksRefuseSessionsFromTheSecondFollower(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Followers[0].SetFreeDiskSpace(0)
	c.Loop.Advance(2 * message.AnnouncementInterval)
	c.CreateKeys(c.Leader, 1)
	c.Followers[1].SetFreeDiskSpace(0)
	c.Loop.Advance(2 * message.AnnouncementInterval)
	c.RequireRefusal(c.StartCreate(c.Leader, "vault").Err, refusal.DiskFull)
}

func TestWaitingRequestIsRefusedOnceTooFewOperatorsAreOnline(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey || m.From == c.Genesis.Operators[1].SigningKey
	}
	refused := c.RequireRefusal(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 3*time.Second), refusal.TooFewOperators)
	if !strings.Contains(refused.Message, "operator-1, operator-2") {
		t.Fatalf("the refusal %q does not name the offline operators", refused.Message)
	}
}

func TestStalledMemberOfABusyClusterCausesNoDispute(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if m.From == c.Genesis.Operators[0].SigningKey && refereetest.HasType[*message.DealResponse](m) {
			m.Delay = 400 * time.Millisecond
		}
	}
	c.SaturateProcessors()
	c.CreateKeys(c.Leader, 64)
	c.RequireEqual("the dispute count of the busy cluster", len(listDisputedSessions(c)), 0)
	c.UtilizationPercent = 0
	c.Loop.Advance(time.Second)
	c.CreateKeys(c.Leader, 10)
	c.RequireEqual("the dispute count of the idle cluster", len(listDisputedSessions(c)), 10)
}

func TestDueDisputesPrecedeNewSessions(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{Settings: machine.Settings{MaxDisputes: 1}})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey && !refereetest.HasType[*message.Heartbeat](m)
		if report, isReport := m.Content.(*message.DelayReport); isReport {
			report.WaitMilliseconds = 500
		}
	}
	var calls []*refereetest.Call
	for index := range 30 {
		calls = append(calls, c.StartCreate(c.Leader, fmt.Sprint(index)))
	}
	c.Loop.Advance(700 * time.Millisecond)
	isClosed := func(id protocol.SessionID) bool { return protocoltest.Require(c.Leader.DescribeSession(id)) == nil }
	c.RequireEqual("the number of running disputes", len(slices.DeleteFunc(listDisputedSessions(c), isClosed)), 5)
	calls = append(calls, c.StartCreate(c.Leader, "last"))
	c.RequireEqual("the number of queued requests", c.Leader.GetStatus().QueuedRequestCount, 1)
	for _, call := range calls {
		c.RequireSuccess(c.WaitForCall(call, 2*time.Second))
	}
}

// listDisputedSessions returns the sessions whose disputes the leader has started.
func listDisputedSessions(c *refereetest.Cluster) (ids []protocol.SessionID) {
	for _, update := range refereetest.ListSent[*message.DisputeUpdate](c) {
		if id := update.Signed.Descriptor.SessionID; !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
