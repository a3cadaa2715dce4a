package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestCreatesThatAFollowerHasFailedLeaveTheLeadersQueue(t *testing.T) {
	const createCount, stallDuration = 1000, 3 * time.Second
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	follower, stallEnd := c.Followers[0], time.Duration(0)
	c.Intercept = func(m *refereetest.Message) {
		switch {
		case refereetest.HasType[*message.Assignment](m):
			m.Delay = 900 * time.Millisecond
		case m.From == c.Leader.GetIdentityKey() && m.To == follower.GetIdentityKey():
			m.Delay = max(m.Delay, stallEnd-c.Loop.Now())
		}
	}
	var calls []*refereetest.Call
	for index := range createCount {
		calls = append(calls, c.StartCreate(follower, fmt.Sprint("vault-", index)))
	}
	c.Loop.Advance(100 * time.Millisecond)
	stallEnd = c.Loop.Now() + stallDuration
	for _, call := range calls {
		if err := c.WaitForCall(call, stallDuration); err == nil {
			t.Fatal("a create succeeded, expected the follower to fail it during the stall of its link")
		}
	}
	countStarts := func() int { return int(c.Leader.GetView().Counters.OpenSessions + c.Leader.GetView().Counters.Keys) }
	c.Loop.Advance(100 * time.Millisecond)
	startCount := countStarts()
	if c.Leader.GetStatus().QueuedRequestCount == 0 {
		t.Fatal("no request is queued at the leader")
	}
	c.Loop.Advance(6 * time.Second)
	c.RequireEqual("the started requests", countStarts(), startCount)
	c.RequireEqual("the queued requests", c.Leader.GetStatus().QueuedRequestCount, 0)
	c.Intercept = nil
	c.RequireSuccess(c.WaitForCall(c.StartCreate(follower, "late"), time.Second))
}
