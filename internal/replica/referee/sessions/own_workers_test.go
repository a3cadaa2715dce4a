package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestLeadersWorkersRunNoSessionAtTheHighestRates(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.AddWorkersAtHighRate()
	countOwnSessions := func() int {
		before := c.GetMetric(c.Leader, "referee_run_sessions_total")
		c.CreateKeys(c.Leader, 10)
		c.Loop.Advance(time.Second)
		return c.GetMetric(c.Leader, "referee_run_sessions_total") - before
	}
	if countOwnSessions() == 0 {
		t.Fatal("the leader's worker has run no session at 100 a second")
	}
	c.MinSessionRate = 400
	c.RequireEqual("the sessions of the leader's worker", countOwnSessions(), 0)
}
