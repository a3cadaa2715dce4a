// Package parallel spreads independent computations over idle cores. See journal/idle-latency.md.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// RunEach calls compute once for each index from 0 to count - 1, and returns when all calls have. The caller takes
// part, and never waits for a goroutine to be scheduled: without an idle core, it makes all calls itself.
func RunEach(count int, compute func(index int)) {
	var nextIndex atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(count)
	computeRemaining := func() {
		for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
			compute(index)
			unfinished.Done()
		}
	}
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		go computeRemaining()
	}
	computeRemaining()
	unfinished.Wait()
}

// RunAll is RunEach for different computations. They start in their order, so the longest should be first.
func RunAll(computations ...func()) {
	RunEach(len(computations), func(index int) { computations[index]() })
}
