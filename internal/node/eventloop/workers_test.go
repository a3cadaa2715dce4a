package eventloop

import (
	"sync"
	"testing"
	"testing/synctest"
)

// synctest.Test fails if a worker outlives Close.
func TestOffloadedWorkIsConcurrentAndReusesBoundedWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewReal()
		defer loop.Close()
		for _, burst := range []struct{ jobCount, idleCount int }{{1, 1}, {1, 1}, {3, 3}, {2, 3},
			{2 * maxIdleWorkerCount, maxIdleWorkerCount}} {
			var started sync.WaitGroup
			started.Add(burst.jobCount)
			doneCount := 0
			loop.Do(func() {
				for range burst.jobCount {
					loop.Offload(func() {
						started.Done()
						started.Wait()
					}, func() { doneCount++ })
				}
				if !loop.IsOffloading() {
					t.Error("IsOffloading is false before the jobs are done")
				}
			})
			synctest.Wait()
			if loop.IsOffloading() || doneCount != burst.jobCount || len(loop.idleWorkers) != burst.idleCount {
				t.Fatalf("%d of %d jobs are done, and %d workers are idle, expected %d", doneCount, burst.jobCount,
					len(loop.idleWorkers), burst.idleCount)
			}
		}
	})
}
