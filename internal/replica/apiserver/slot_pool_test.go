package apiserver

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newCallContext(ctx context.Context, account string) context.Context {
	return context.WithValue(ctx, callMemoryContextKey{},
		&callMemory{reservation: &reservation{key: quotaKey{account: account}}})
}

func TestSlotsGoToAccountsInTurnAndToContinuingCallsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		interceptor := slotInterceptor{newSlotPool(1, time.Hour)}
		var order []string
		var calls sync.WaitGroup
		startCall := func(ctx context.Context, name string, waitDuration time.Duration) {
			calls.Go(func() {
				_ = interceptor.runHandler(newCallContext(ctx, name[:1]), func(ctx context.Context) error {
					if waitDuration > 0 {
						RunBlocking(ctx, func() { time.Sleep(waitDuration) })
					}
					order = append(order, name)
					time.Sleep(time.Second)
					return nil
				})
			})
			synctest.Wait()
		}
		canceled, cancel := context.WithCancel(t.Context())
		startCall(t.Context(), "a-continuing", time.Millisecond)
		startCall(t.Context(), "a1", 0)
		startCall(canceled, "a-canceled", 0)
		for _, name := range []string{"a2", "a3", "b1", "b2"} {
			startCall(t.Context(), name, 0)
		}
		cancel()
		calls.Wait()
		expected := []string{"a1", "a-continuing", "b1", "a2", "b2", "a3"}
		if pool := interceptor.pool; !slices.Equal(order, expected) || pool.usedCount != 0 || len(pool.queues) != 0 {
			t.Errorf("the order is %v with %d slots and %d queues left, expected %v and none", order, pool.usedCount,
				len(pool.queues), expected)
		}
	})
}

func TestBlockedHolderLosesItsSlotsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, ctx, startTime := newSlotPool(4, time.Second), newCallContext(t.Context(), "alice"), time.Now()
		blocked := pool.acquireSlots(ctx, 4)
		pool.acquireSlots(ctx, 3)
		blocked.releaseSlots()
		if delay := time.Since(startTime); delay != time.Second || pool.usedCount != 3 {
			t.Errorf("the second call waited %v and %d slots are used, expected 1s and 3", delay, pool.usedCount)
		}
	})
}
