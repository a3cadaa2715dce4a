package referee_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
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
