package eventloop

import (
	"reflect"
	"runtime"
	"time"
)

// Cause says what made a Real loop run a callback.
type Cause uint8

const (
	// CauseCall is a call of Do, which includes each received message.
	CauseCall Cause = iota
	// CauseTimer is the expiry of a delay of Schedule.
	CauseTimer
	// CauseWork is the end of offloaded work.
	CauseWork
)

// Span describes one callback of a Real loop. Its times are those of Now.
type Span struct {
	// ID is positive. ParentID is that of the span that called Schedule or Offload at RequestTime, or 0 if unknown.
	ID, ParentID uint64
	Cause        Cause
	// WorkName is the name of the offloaded function.
	WorkName    string
	RequestTime time.Duration
	// TriggerTime is when the timer was due, or the work started.
	TriggerTime time.Duration
	// ReadyTime is when the callback began to wait for the loop.
	ReadyTime          time.Duration
	StartTime, EndTime time.Duration
}

// SetSpanHandler makes the loop call handleSpan after each callback, still inside the loop, or stops that if
// handleSpan is nil. It must be called from outside the loop.
func (r *Real) SetSpanHandler(handleSpan func(Span)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handleSpan = handleSpan
	r.hasSpanHandler.Store(handleSpan != nil)
}

// newChildSpan describes a callback that the current one requests.
func (r *Real) newChildSpan(cause Cause, work func()) Span {
	if !r.hasSpanHandler.Load() {
		return Span{Cause: cause}
	}
	span := Span{Cause: cause, ParentID: r.spanCount, RequestTime: r.Now()}
	if work != nil {
		span.WorkName = runtime.FuncForPC(reflect.ValueOf(work).Pointer()).Name()
	}
	return span
}

// readSpanTime returns Now, or 0 if no handler needs it.
func (r *Real) readSpanTime() time.Duration {
	if !r.hasSpanHandler.Load() {
		return 0
	}
	return r.Now()
}
