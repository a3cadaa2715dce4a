// Package failstop reports a failure after which no goroutine may continue, such as a failed sync, to the program's
// main function. The program then cleans up, prints the cause and selects its exit status, as for any other error.
package failstop

import (
	"errors"
	"slices"
	"sync"
)

// process holds the state of the package, because a failure concerns the whole process.
var process = struct {
	sync.Mutex
	failures chan error
	runCount int
	cleanups []*func() error
}{failures: make(chan error)}

// Run returns the result of run, or the cause of a call of Stop. In the second case it has called the cleanups, run
// may never return, and the caller must exit the process.
func Run(run func() error) error {
	addRunCount(1)
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		addRunCount(-1)
		return err
	case err := <-process.failures:
		process.Lock()
		cleanups := process.cleanups
		process.cleanups = nil
		process.Unlock()
		for _, cleanup := range slices.Backward(cleanups) {
			err = errors.Join(err, (*cleanup)())
		}
		return err
	}
}

func addRunCount(delta int) int {
	process.Lock()
	defer process.Unlock()
	process.runCount += delta
	return process.runCount
}

// Stop passes cause to Run and blocks forever. Outside Run, it panics on another goroutine, where nothing recovers.
func Stop(cause error) {
	if addRunCount(0) == 0 {
		go func() { panic(cause) }()
	}
	process.failures <- cause
	select {}
}

// AddCleanup makes Run call cleanup after a failure, which skips deferred calls. The caller must defer the result,
// which calls cleanup and unregisters it.
func AddCleanup(cleanup func() error) func() error {
	cleanup = sync.OnceValue(cleanup)
	process.Lock()
	defer process.Unlock()
	process.cleanups = append(process.cleanups, &cleanup)
	return func() error {
		err := cleanup()
		process.Lock()
		defer process.Unlock()
		process.cleanups = slices.DeleteFunc(process.cleanups, func(other *func() error) bool { return other == &cleanup })
		return err
	}
}
