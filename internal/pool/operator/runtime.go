package operator

import (
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/heap"
)

const (
	// A busy operator trades a few megabytes for half as many collections as the default, and an idle one the reverse.
	busyCollectionPercent, idleCollectionPercent = 200, 50
	// An operator is busy if it has allocated busyAllocationRate bytes a second between its last two collections.
	busyAllocationRate = 1 << 20
)

// tuneGarbageCollector adapts the garbage collector to the allocation rate for the lifetime of the process, unless GOGC
// is set.
var tuneGarbageCollector = sync.OnceFunc(func() {
	if os.Getenv("GOGC") != "" {
		return
	}
	current := idleCollectionPercent
	debug.SetGCPercent(current)
	heap.WatchAllocationRate(time.Nanosecond, func(bytesPerSecond float64) {
		percent := idleCollectionPercent
		if bytesPerSecond >= busyAllocationRate {
			percent = busyCollectionPercent
		}
		if percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	})
})
