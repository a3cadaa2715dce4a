package padrelay_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestPrefetchesAreSpreadUnlessSessionsPayForThem(t *testing.T) {
	const orderCount = 60 // Per dealer.
	c := startCluster(t, 4)
	c.Intercept = nil
	countRounds := func(keyCount int) int {
		c.Sent = nil
		for _, dealer := range c.Genesis.Operators[1:] {
			orders := new(message.PadOrders)
			for start := range uint32(orderCount) {
				orders.Orders = append(orders.Orders, message.PadOrder{Scope: message.PadScope{Epoch: 1, Curve: group.Ed25519},
					RecipientEpoch: 1, Start: start, Count: 1, IsPrefetch: true})
			}
			c.SendMessage(dealer.SigningKey, c.Leader.GetIdentityKey(), orders)
		}
		for range keyCount {
			c.CreateKeys(c.Leader, 1)
		}
		c.Loop.Advance(5 * time.Second)
		requests, rangeCount := refereetest.ListSent[*message.PadCommitmentRequest](c.Cluster), 0
		for _, request := range requests {
			rangeCount += len(request.Ranges)
		}
		c.RequireEqual("the number of requested ranges", rangeCount, 3*orderCount)
		return len(requests)
	}
	c.RequireEqual("an idle cluster's number of rounds", countRounds(0), 15)
	if count := countRounds(60); count > 8 {
		t.Errorf("beside sessions, the prefetches took %d rounds, expected at most 8", count)
	}
}
