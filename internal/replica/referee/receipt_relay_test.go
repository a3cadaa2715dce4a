package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// startShareWait creates a key, and returns a function that reports whether n has the receipts for it.
func startShareWait(c *refereetest.Cluster, n *referee.Node) (isStored func() bool) {
	c.Helper()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(n, "vault"), time.Second))
	isDone := false
	n.WaitForStoredShares([]uint64{c.GetKey(n, "vault").Session.CloseIndex}, false, func(err error) {
		c.RequireSuccess(err)
		isDone = true
	})
	return func() bool { return isDone }
}

func TestWorkersTakeTheReceiptsAtAHighRate(t *testing.T) {
	c, workers := startRelayingCluster(t)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.ShareStorageQuery](m) }
	c.WaitUntil("the shares are stored", time.Second, startShareWait(c, c.Leader))
	c.Loop.Advance(time.Second)
	for _, m := range c.Sent {
		if refereetest.HasType[*message.ShareStorageReceipt](m) && !slices.Contains(workers, m.To) {
			t.Fatal("an operator has sent a receipt to a replica, expected only workers")
		}
	}
	c.RequireEqual("the number of messages with receipts to replicas",
		len(refereetest.ListSent[*message.RelayedStorageReceipts](c)), len(c.Replicas))
}

func TestReplicaQueriesTheReceiptsThatItsWorkerDrops(t *testing.T) {
	c, _ := startRelayingCluster(t)
	droppedCount := 0
	c.Intercept = func(m *refereetest.Message) {
		if m.IsDropped = refereetest.HasType[*message.RelayedStorageReceipts](m); m.IsDropped {
			droppedCount++
		}
	}
	c.WaitUntil("the shares are stored", 2*time.Second, startShareWait(c, c.Followers[0]))
	if droppedCount == 0 {
		t.Fatal("no worker has relayed a receipt")
	}
}

func TestReplicaIgnoresTheReceiptsOfAnotherReplicasWorker(t *testing.T) {
	c, workers := startRelayingCluster(t)
	target, redirectedCount := c.Genesis.Referees[0].Key, 0
	c.Intercept = func(m *refereetest.Message) {
		isRelayed := refereetest.HasType[*message.RelayedStorageReceipts](m)
		if isRelayed && m.From == workers[1] {
			m.To = target
			redirectedCount++
		} else {
			m.IsDropped = m.To == target && (isRelayed || refereetest.HasType[*message.ShareStorageReceipt](m))
		}
	}
	isStored := startShareWait(c, c.Replicas[0])
	if c.Loop.Advance(10 * time.Second); isStored() || redirectedCount == 0 {
		t.Fatalf("isStored is %t after %d redirected messages, expected false after at least 1", isStored(), redirectedCount)
	}
}
