package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestAbandonedRequestsLeaveTheQueueWithoutAStart(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Assignment](m) {
			m.Delay = 900 * time.Millisecond
		}
	}
	const liveCount, abandonedCount = 1000, 300
	var calls []*refereetest.Call
	for index := range liveCount {
		calls = append(calls, c.StartCreate(c.Leader, fmt.Sprint("live-", index)))
	}
	for index := range abandonedCount {
		c.StartCreate(c.Leader, fmt.Sprint("abandoned-", index)).Cancel()
	}
	requireRequestCount := func(description string, expected int) { // A request is not counted while its opening commits.
		c.WaitUntil(description, 25*time.Millisecond, func() bool {
			counters := c.Leader.GetView().Counters
			return c.Leader.GetStatus().QueuedRequestCount+int(counters.OpenSessions)+int(counters.Keys) == expected
		})
	}
	c.Loop.Advance(4 * time.Second)
	requireRequestCount("all requests remain before the timeout", liveCount+abandonedCount)
	calls = append(calls, c.StartCreate(c.Leader, "abandoned-0"))
	c.Loop.Advance(1100 * time.Millisecond)
	if c.Leader.GetStatus().QueuedRequestCount < 2 {
		t.Fatal("no live request is queued, so the abandoned ones may have received starts")
	}
	requireRequestCount("only those with a caller remain after the timeout", len(calls))
	c.Intercept = nil
	for _, call := range calls {
		c.RequireSuccess(c.WaitForCall(call, time.Minute))
	}
}
