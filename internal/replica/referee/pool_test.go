package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestFlappingOperatorAddsFewRecordsAndReturnsAtOnce(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	restartOperator := func() {
		for _, replica := range c.Replicas {
			replica.HandleDisconnect(c.Genesis.Operators[0].SigningKey)
		}
		c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey }
		c.Loop.Advance(200 * time.Millisecond)
		c.Intercept = nil
		for _, replica := range c.Replicas {
			replica.HandleConnect(c.Genesis.Operators[0].SigningKey)
		}
		c.Loop.Advance(430 * time.Millisecond)
		c.RequireEqual("onlineCount after a return", c.GetMetric(c.Leader, "ledger_online_operators"), 4)
	}
	for c.Loop.Now() < time.Minute {
		restartOperator()
	}
	const duration = 2 * time.Minute
	size := c.Leader.GetView().Size
	for c.Loop.Now() < time.Minute+duration {
		restartOperator()
	}
	if recordCount, limit := c.Leader.GetView().Size-size, uint64(2*duration/liveness.AbsenceInterval); recordCount == 0 ||
		recordCount > limit {
		t.Fatalf("the ledger grew by %d records, expected 1 to %d", recordCount, limit)
	}
}
