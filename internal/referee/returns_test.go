package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
)

// startWithReturnedOperator returns a cluster whose ledger shows operator 0 offline. All replicas but the leader hear
// it again.
func startWithReturnedOperator(t *testing.T, isDropped func(*refereetest.Message) bool) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	operatorKey := c.Genesis.Operators[0].SigningKey
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == operatorKey || isDropped(m) }
	c.WaitUntil("the operator is offline", 5*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[0].IsUnavailable()
	})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == operatorKey && m.To == c.Leader.GetIdentityKey() || isDropped(m)
	}
	c.Loop.Advance(4 * time.Second)
	return c
}

func TestLeaderRecordsAReturnThatOnlyFollowersHear(t *testing.T) {
	c := startWithReturnedOperator(t, func(*refereetest.Message) bool { return false })
	c.RequireEqual("onlineCount", c.GetMetric(c.Leader, "ledger_online_operators"), 5)
	c.CreateKeys(c.Leader, 3)
}

func TestDrawThatOmitsAReturnYieldsNoKey(t *testing.T) {
	ignoresReports := true
	c := startWithReturnedOperator(t, func(m *refereetest.Message) bool {
		return ignoresReports && refereetest.HasType[*message.ReturnReport](m)
	})
	call := c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the key count while the return is omitted", int(c.Leader.GetView().Counters.Keys), 0)

	ignoresReports = false
	c.RequireSuccess(c.WaitForCall(call, 10*time.Second))
	if openIndex, returnIndex := c.GetKey(c.Leader, "vault").Session.OpenIndex,
		c.Leader.GetView().Registry.Operators[0].AvailabilityIndex; openIndex < returnIndex {
		t.Fatalf("the key was drawn at ledger index %d, expected one after the return at %d", openIndex, returnIndex)
	}
}

func TestFollowerAcknowledgesNoKeyThatItsLedgerLacks(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.KeyRequest); isRequest {
			m.IsDropped = true
			c.SendMessage(m.To, m.From, &message.KeyResponse{ID: request.ID, Result: message.KeyResultIssued, LedgerSize: 1})
		}
	}
	if c.WaitForCall(c.StartCreate(c.Followers[0], "vault"), time.Second) == nil {
		t.Fatal("the request succeeded, expected a refusal")
	}
}
