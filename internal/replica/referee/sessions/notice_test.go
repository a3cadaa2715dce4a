package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// One of four members is absent, so the key needs the receipt of a member that restarts after the dispute has closed.
func TestRestartedMemberSendsItsReceipt(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	absent, restarted := c.Genesis.Operators[3].SigningKey, c.Genesis.Operators[0].SigningKey
	dropsNotice := true
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == absent || dropsNotice && m.To == restarted && refereetest.HasType[*message.TranscriptNotice](m)
	}
	call := c.StartCreate(c.Leader, "vault")
	c.WaitUntil("two members have synced", 5*time.Second, func() bool {
		return len(refereetest.ListSent[*message.TranscriptReceipt](c)) == 2
	})
	c.Loop.Advance(time.Second) // The dispute closes.
	c.RestartOperator(0)
	c.RequireEqual("the key count with two receipts", int(c.Leader.GetView().Counters.Keys), 0)
	dropsNotice = false
	c.RequireSuccess(c.WaitForCall(call, 2*time.Second))
	c.RequireEqual("the disputed session count", int(c.Leader.GetView().Counters.DisputedSessions), 1)
}
