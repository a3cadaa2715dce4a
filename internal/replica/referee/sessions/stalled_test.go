package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Stalled sessions keep counting against their tenant.
func TestStalledSessionsAreBounded(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	for index := range 1280 {
		c.StartCreate(c.Leader, fmt.Sprint(index))
	}
	peakOpenCount := 0
	for range 120 {
		c.Loop.Advance(time.Second)
		c.Sent = nil
		peakOpenCount = max(peakOpenCount, c.GetMetric(c.Leader, "referee_open_sessions"))
	}
	c.RequireEqual("the peak number of open sessions", peakOpenCount, scheduler.InitialLimit)
}
