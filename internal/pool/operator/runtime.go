package operator

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A busy operator trades a few megabytes for half as many collections as the default, and an idle one the reverse.
	busyCollectionPercent, idleCollectionPercent = 200, 50
	// An operator is busy if it has allocated busyAllocationSize bytes in the last tuningInterval.
	busyAllocationSize = 2 << 20
	tuningInterval     = 2 * time.Second
)

// tuneGarbageCollector adapts the collector to the allocation rate until ctx ends, unless GOGC is set.
func tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	percent := idleCollectionPercent
	debug.SetGCPercent(percent)
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	ticker := time.NewTicker(tuningInterval)
	defer ticker.Stop()
	for previousSize := uint64(0); ; previousSize = samples[0].Value.Uint64() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		nextPercent := idleCollectionPercent
		// The first interval holds the allocations of the start.
		if previousSize > 0 && samples[0].Value.Uint64()-previousSize >= busyAllocationSize {
			nextPercent = busyCollectionPercent
		}
		if nextPercent != percent {
			percent = nextPercent
			debug.SetGCPercent(percent)
		}
	}
}

// runOnExtraProcessor keeps task from delaying each message by a 10 ms time slice.
func runOnExtraProcessor(task func()) {
	if runtime.GOMAXPROCS(0) == 1 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	}
	task()
}
