package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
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
