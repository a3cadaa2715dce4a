package referee

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
)

func TestFlappingOperatorAddsFewRecordsAndReturns(t *testing.T) {
	c := startCluster(t, Settings{})
	disconnectOperator := func() {
		c.leader.HandleDisconnect(c.genesis.Operators[0].SigningKey)
		c.leader.HandleConnect(c.genesis.Operators[0].SigningKey)
		c.loop.Advance(430 * time.Millisecond)
	}
	for c.loop.Now() < time.Minute {
		disconnectOperator()
	}
	const duration = 2 * time.Minute
	size := c.leader.getView().Size
	for c.loop.Now() < time.Minute+duration {
		disconnectOperator()
	}
	if recordCount, limit := c.leader.getView().Size-size, uint64(2*duration/liveness.MaxReturnDelay); recordCount == 0 || recordCount > limit {
		t.Fatalf("the ledger grew by %d records, expected 1 to %d", recordCount, limit)
	}
	c.loop.Advance(3 * liveness.MaxReturnDelay)
	size = c.leader.getView().Size
	for c.leader.getView().Size == size {
		disconnectOperator()
	}
	c.requireEqual("onlineCount after a single disconnection", c.leader.leader.pool.onlineCount, 4)
}
