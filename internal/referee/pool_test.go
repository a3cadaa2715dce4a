package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
)

func TestFlappingOperatorAddsFewRecordsAndReturns(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	disconnectOperator := func() {
		c.Leader.HandleDisconnect(c.Genesis.Operators[0].SigningKey)
		c.Leader.HandleConnect(c.Genesis.Operators[0].SigningKey)
		c.Loop.Advance(430 * time.Millisecond)
	}
	for c.Loop.Now() < time.Minute {
		disconnectOperator()
	}
	const duration = 2 * time.Minute
	size := c.Leader.GetView().Size
	for c.Loop.Now() < time.Minute+duration {
		disconnectOperator()
	}
	if recordCount, limit := c.Leader.GetView().Size-size, uint64(2*duration/liveness.MaxReturnDelay); recordCount == 0 ||
		recordCount > limit {
		t.Fatalf("the ledger grew by %d records, expected 1 to %d", recordCount, limit)
	}
	c.Loop.Advance(3 * liveness.MaxReturnDelay)
	size = c.Leader.GetView().Size
	for c.Leader.GetView().Size == size {
		disconnectOperator()
	}
	c.RequireEqual("onlineCount after a single disconnection", c.GetMetric(c.Leader, "ledger_online_operators"), 4)
}
