package padrelay_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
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

func TestPrefetchesForFewOperatorsAreNotSpread(t *testing.T) {
	c := startCluster(t, 16)
	c.Intercept = nil
	for recipientCount, expectedCount := range []int{1: 1, 2: 2 * 5} {
		c.Sent = nil
		orders := new(message.PadOrders)
		for index := range uint32(60 * recipientCount) {
			orders.Orders = append(orders.Orders, message.PadOrder{Scope: message.PadScope{Epoch: 1, Curve: group.Ed25519},
				Recipient: protocol.OperatorID(index / 60), RecipientEpoch: 1, Start: index, Count: 1, IsPrefetch: true})
		}
		c.SendMessage(c.Genesis.Operators[7].SigningKey, c.Leader.GetIdentityKey(), orders)
		c.Loop.Advance(5 * time.Second)
		c.RequireEqual("the number of requests", len(refereetest.ListSent[*message.PadCommitmentRequest](c.Cluster)),
			expectedCount)
	}
}
