package parallel_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
)

func TestRunEachComputesEveryIndexOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, processorCount := range []int{1, 4} {
		runtime.GOMAXPROCS(processorCount)
		for _, count := range []int{0, 1, 3, 1000} {
			callCounts := make([]int, count)
			parallel.RunEach(count, func(index int) {
				runtime.Gosched()
				callCounts[index]++
			})
			if !slices.Equal(callCounts, slices.Repeat([]int{1}, count)) {
				t.Errorf("with GOMAXPROCS %d, the call counts are %v, expected 1 for each index", processorCount, callCounts)
			}
		}
	}
}

// Sequential calls would deadlock.
func TestRunAllOverlapsComputations(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	values, received := make(chan int), 0
	parallel.RunAll(func() { received = <-values }, func() { values <- 7 })
	if received != 7 {
		t.Fatalf("received is %d, expected 7", received)
	}
}
