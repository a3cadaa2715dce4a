package operator

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// A busy operator trades a few megabytes for half as many collections as the default, and an idle one the reverse.
	busyCollectionPercent, idleCollectionPercent = 200, 50
	// An operator is busy if it has allocated busyAllocationRate bytes a second between its last two collections.
	busyAllocationRate = 1 << 20
)

// collectorTuner adapts the garbage collector to the allocation rate after each collection. It needs no timer, which
// would wake an idle operator; the runtime collects at least every two minutes.
type collectorTuner struct {
	percent       int
	tuningTime    time.Time
	allocatedSize uint64
}

// tuneGarbageCollector starts a collectorTuner for the lifetime of the process, unless GOGC is set.
var tuneGarbageCollector = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		new(collectorTuner).adjustPercent()
	}
})

func (t *collectorTuner) adjustPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	percent, size := idleCollectionPercent, samples[0].Value.Uint64()
	if float64(size-t.allocatedSize) >= busyAllocationRate*time.Since(t.tuningTime).Seconds() {
		percent = busyCollectionPercent
	}
	if percent != t.percent {
		debug.SetGCPercent(percent)
	}
	*t = collectorTuner{percent, time.Now(), size}
	runtime.AddCleanup(new(*byte), (*collectorTuner).adjustPercent, t) // The next collection frees that object.
}
