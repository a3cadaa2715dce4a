package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The first keys raise the admission limit, so that only the quota bounds the sessions that wait for a stalled member.
func TestLeaderOfASmallPoolStaysWithinTheQuotaOfMembers(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 4, CommitteeSize: 4, Threshold: 3})
	c.CreateKeys(c.Leader, 2200)
	c.Sent = nil
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey && refereetest.HasType[*message.DealResponse](m)
	}
	for index := range 1100 {
		c.StartCreate(c.Leader, fmt.Sprint("stalled-", index))
	}
	c.Loop.Advance(250 * time.Millisecond)
	c.RequireEqual("the number of open sessions", int(c.Leader.GetView().Counters.OpenSessions), 1024)
	c.RequireEqual("the number of queued requests", c.Leader.GetStatus().QueuedRequestCount, 1100-1024)
}
