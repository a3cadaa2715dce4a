// Package heap adapts the Go runtime's heap to a daemon's load. See journal/operator-overhead.md.
package heap

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// WatchAllocationRate calls handleRate with the bytes allocated per second, for the lifetime of the process. Each call
// follows the first collection that ends minInterval or more after the previous call. That needs no timer, which would
// wake an idle process; the runtime collects at least every two minutes.
func WatchAllocationRate(minInterval time.Duration, handleRate func(bytesPerSecond float64)) {
	(&rateWatcher{minInterval, handleRate, time.Now(), readAllocatedSize()}).awaitCollection()
}

type rateWatcher struct {
	minInterval   time.Duration
	handleRate    func(bytesPerSecond float64)
	sampleTime    time.Time
	allocatedSize uint64
}

func (w *rateWatcher) awaitCollection() {
	runtime.AddCleanup(new(*byte), (*rateWatcher).handleCollection, w) // The next collection frees that object.
}

func (w *rateWatcher) handleCollection() {
	if interval := time.Since(w.sampleTime); interval >= w.minInterval {
		w.handleRate(float64(readAllocatedSize()-w.allocatedSize) / interval.Seconds())
		w.sampleTime, w.allocatedSize = time.Now(), readAllocatedSize()
	}
	w.awaitCollection()
}

func readAllocatedSize() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
