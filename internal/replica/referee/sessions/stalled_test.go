package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The limiter stops counting stalled sessions, so only their deadlines bound how many are open.
func TestStalledSessionsAreBounded(t *testing.T) {
	const maxOpenCount = 128
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	for index := range 10 * maxOpenCount {
		c.StartCreate(c.Leader, fmt.Sprint(index))
	}
	peakOpenCount := 0
	for range 120 {
		c.Loop.Advance(time.Second)
		c.Sent = nil
		peakOpenCount = max(peakOpenCount, c.GetMetric(c.Leader, "referee_open_sessions"))
	}
	if peakOpenCount <= scheduler.InitialLimit || peakOpenCount > maxOpenCount {
		t.Errorf("at most %d sessions were open, expected more than %d and at most %d", peakOpenCount,
			scheduler.InitialLimit, maxOpenCount)
	}
}
