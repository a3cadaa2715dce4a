package pads

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Each of 30 streams supplies 1.6 pads a second, as in a pool of 300 at 1,000 keys a second. An order takes 0.8 s.
func TestSuddenLoadCausesFewMissesAndOrders(t *testing.T) {
	const takeCount, interval, recipientCount = 100, 208 * time.Millisecond, 10
	h, random := newHarness("first"), rand.New(rand.NewPCG(1, 1))
	h.cluster = protocoltest.NewCluster(31, 31, 21)
	h.session, h.config.Genesis = h.cluster.NewSession(group.Ed25519), h.cluster.Genesis
	h.takePads(h.session.GetAllIndices() &^ 1)
	h.HandleDelivery(4, h.answerOrders(4))
	h.loop.Advance(time.Minute)
	missCount, orderCount := 0, 0
	for range takeCount {
		var recipients protocol.IndexSet
		for recipients.Count() < recipientCount {
			recipients.Add(protocol.Index(2 + random.IntN(30)))
		}
		if h.takePads(recipients) == nil {
			missCount++
		}
		h.loop.Advance(interval)
		delivery := h.createDelivery(4)
		orderCount += len(delivery.Batches)
		h.loop.Schedule(500*time.Millisecond, func() { h.HandleDelivery(4, delivery) })
	}
	t.Logf("%d misses, %d orders, %d unused pads", missCount, orderCount, h.CountPads())
	if missCount > 2 || orderCount > 120 {
		t.Errorf("%d of %d justifications missed a pad, with %d orders; expected at most 2 and 120", missCount, takeCount,
			orderCount)
	}
}

func TestNeededPrefetchIsRepeatedToOneRelay(t *testing.T) {
	h := newHarness("first")
	h.takePads(0b1000000)
	h.HandleRecipientList(4, &message.PadRecipientList{Recipients: h.session.Members[2:3],
		Next: message.PadRecipientQuery{Scope: h.sent[4][1].(*message.PadRecipientQuery).Scope}})
	h.HandleDelivery(4, h.answerOrders(4))
	h.loop.Advance(relayTimeout)
	clear(h.sent[:])
	h.takePads(0b0000100)
	for replica, expectedCount := range []int{4: 1} {
		if count := len(h.createDelivery(replica).Batches); count != expectedCount {
			t.Errorf("replica %d received %d orders, expected %d", replica, count, expectedCount)
		}
	}
}
