// Package eventloop gives deterministic state machines their only access to time and concurrency.
// Daemons use Real. Tests and the simulator use Virtual.
package eventloop

import "time"

// Loop serializes all calls into the state machines of one node.
// Its methods may be called only from inside the loop, and never invoke a callback before they return.
type Loop interface {
	// Now returns monotonic time since an arbitrary origin.
	Now() time.Duration
	// Schedule runs callback inside the loop after delay.
	Schedule(delay time.Duration, callback func()) Timer
	// Offload runs work outside the loop, then done inside it. Work must not touch state that the
	// loop may modify. Separate calls may complete in any order.
	Offload(work, done func())
}

// Timer is a scheduled callback.
type Timer interface {
	// Stop guarantees that the callback does not run afterwards. It may be called more than once.
	Stop()
}

// StopTimer stops timer unless it is nil.
func StopTimer(timer Timer) {
	if timer != nil {
		timer.Stop()
	}
}
