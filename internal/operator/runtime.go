package operator

import (
	"os"
	"runtime"
	"runtime/debug"
)

// garbageCollectionPercent trades a few megabytes for half as many collections as the default.
const garbageCollectionPercent = 200

// tuneGarbageCollector applies garbageCollectionPercent unless GOGC is set.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
}

// runOnExtraProcessor keeps task from delaying each message by a 10 ms time slice.
func runOnExtraProcessor(task func()) {
	if runtime.GOMAXPROCS(0) == 1 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	}
	task()
}
