package referee_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// At 200 sessions a second, the replicas measure the rate themselves.
func TestHighSessionRateLimitsBatchesAndEndsWithTheLoad(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for index, replica := range c.Genesis.Referees {
		c.AddWorker(index, replica.Name+"-worker")
	}
	var calls []*refereetest.Call
	createForOneSecond := func() (commitCount int) {
		for range 200 {
			size := c.Leader.GetView().Size
			calls = append(calls, c.StartCreate(c.Leader, fmt.Sprint(len(calls))))
			if c.Loop.Advance(5 * time.Millisecond); c.Leader.GetView().Size > size {
				commitCount++
			}
		}
		return commitCount
	}
	createForOneSecond()
	createForOneSecond()
	c.Sent = nil
	if commitCount := createForOneSecond(); commitCount > 26 {
		t.Errorf("the leader has committed %d batches in a second, expected at most 26", commitCount)
	}
	c.RequireEqual("the acknowledgements to replicas", len(refereetest.ListSent[*message.SegmentAcknowledgement](c)), 0)
	if stateCount := len(refereetest.ListSent[*message.ReplicaState](c)); stateCount > 5*len(c.Replicas) {
		t.Errorf("the workers were sent %d states in a second, expected at most five each", stateCount)
	}
	for _, call := range calls {
		c.RequireSuccess(c.WaitForCall(call, time.Second))
	}
	c.Loop.Advance(5 * time.Second)
	c.Sent = nil
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "last"), 50*time.Millisecond))
	c.RequireEqual("the assignments after the load", len(refereetest.ListSent[*message.SegmentAssignment](c)), 0)
}

func TestFollowerDefersARequestOnlyUnderLoad(t *testing.T) {
	const maxDeferral = 25 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{})
	follower := c.Replicas[(slices.Index(c.Replicas, c.Leader)+1)%len(c.Replicas)]
	// A message that leaves for the leader ends the deferral, so the requests start at several phases of the heartbeats.
	requireDeferral := func(state string, isExpected bool) {
		t.Helper()
		var longest time.Duration
		for range 5 {
			c.Loop.Advance(37 * time.Millisecond)
			startTime := c.Loop.Now()
			c.Intercept = func(m *refereetest.Message) {
				if refereetest.HasType[*message.KeyRequest](m) {
					longest = max(longest, c.Loop.Now()-startTime)
				}
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(follower, fmt.Sprint(startTime)), time.Second))
		}
		if (longest > refereetest.NetworkDelay) != isExpected || longest > maxDeferral+refereetest.NetworkDelay {
			t.Errorf("%s, a request has waited %v, expected a deferral: %t", state, longest, isExpected)
		}
	}
	requireDeferral("without load", false)
	c.MinSessionRate = machine.HighSessionRate
	requireDeferral("at a high rate", true)
	c.MinSessionRate = 0
	c.SaturateProcessors()
	requireDeferral("in a busy cluster", true)
	c.UtilizationPercent = 0
	c.Loop.Advance(10 * time.Second)
	requireDeferral("after the load", false)
}

// Messages that leave for one peer at one instant share a packet. Without a delay, that is one group of 8 requests.
func TestConfirmationsOfManyResharesSharePackets(t *testing.T) {
	const keyCount, minConfirmationsPerPacket = 200, 12
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.AddWorkersAtHighRate()
	createGenerations(c, keyCount, 1)
	type packet struct {
		from, to signature.PublicKey
		sendTime time.Duration
	}
	packets, messageCount := make(map[packet]bool), 0
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.ConfirmationRequest](m) || refereetest.HasType[*message.SignedConfirmation](m) {
			packets[packet{m.From, m.To, c.Loop.Now()}] = true
			m.Delay += time.Duration(messageCount) // Each request is handled at its own instant.
			messageCount++
		}
	}
	for index := range keyCount {
		c.StartReshare(c.Leader, fmt.Sprint(index), 0)
		c.Loop.Advance(5 * time.Millisecond)
	}
	c.WaitUntil("every reshare is confirmed", 3*time.Second, func() bool {
		return len(protocoltest.Require(c.Leader.GetView().ListUnconfirmedIndices(0, 1))) == 0
	})
	if messageCount < minConfirmationsPerPacket*len(packets) {
		t.Errorf("%d messages take %d packets, expected at least %d per packet", messageCount, len(packets),
			minConfirmationsPerPacket)
	}
}
