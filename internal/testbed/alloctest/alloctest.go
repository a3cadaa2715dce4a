// Package alloctest bounds the memory that a parser allocates in a test.
package alloctest

import (
	"runtime"
	"testing"
)

var instrumentationFactor = 1

// RequireAtMost fails the test if the process allocates more than maxBytes during run.
// The test must not be parallel.
func RequireAtMost(t testing.TB, maxBytes int, run func()) {
	t.Helper()
	maxBytes *= instrumentationFactor
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > uint64(maxBytes) {
		t.Errorf("allocated %d bytes, expected at most %d", byteCount, maxBytes)
	}
}
