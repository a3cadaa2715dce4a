package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// overloadWithCreates sends more creates than the cluster completes, and cancels each after callerTimeout. After a
// warm-up, it counts for 5 s the keys that the cluster issues, and those that reach their callers.
func overloadWithCreates(c *refereetest.Cluster, callerTimeout time.Duration) (issuedCount, receivedCount int) {
	const arrivalInterval, warmUp, duration = 10 * time.Millisecond, 20 * time.Second, 5 * time.Second
	var calls []*refereetest.Call
	sendCreates := func(duration time.Duration) (issuedCount, receivedCount int) {
		for range duration / arrivalInterval {
			call := c.StartCreate(c.Leader, fmt.Sprint(c.Loop.Now()))
			calls = append(calls, call)
			c.Loop.Schedule(callerTimeout, call.Cancel)
			c.Loop.Advance(arrivalInterval)
		}
		for _, call := range calls {
			if call.IsFinished && call.Err == nil {
				receivedCount++
			}
		}
		return int(c.Leader.GetView().Counters.Keys), receivedCount
	}
	earlierIssuedCount, earlierReceivedCount := sendCreates(warmUp)
	issuedCount, receivedCount = sendCreates(duration)
	return issuedCount - earlierIssuedCount, receivedCount - earlierReceivedCount
}

func TestCreatesWithoutACallerDisplaceNoOthers(t *testing.T) {
	checkGoodput := func(c *refereetest.Cluster, callerTimeout time.Duration) error {
		c.SaturateProcessors()
		c.Intercept = func(m *refereetest.Message) {
			if refereetest.HasType[*message.Assignment](m) {
				m.Delay = 900 * time.Millisecond
			}
		}
		issuedCount, receivedCount := overloadWithCreates(c, callerTimeout)
		if issuedCount < 20 {
			c.Fatalf("the cluster issued %d keys in 5 s, expected at least 20", issuedCount)
		}
		if 10*receivedCount < 9*issuedCount {
			return fmt.Errorf("%d of %d keys reached their callers, expected at least 90%%", receivedCount, issuedCount)
		}
		return nil
	}
	t.Run("control", func(t *testing.T) {
		c := refereetest.StartCluster(t, refereetest.Options{})
		c.RequireSuccess(checkGoodput(c, time.Hour))
	})
	t.Run("callers time out", func(t *testing.T) {
		c := refereetest.StartCluster(t, refereetest.Options{})
		c.RequireSuccess(checkGoodput(c, 10*time.Second))
	})
}
