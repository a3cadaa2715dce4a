package operator

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// monitorSlack is the timer slack of the Go runtime's monitor thread on a loaded machine. Each file operation wakes
	// that thread, which then polls every 20 µs, and replaces a thread that it has seen in a system call twice. With the
	// slack, a message can instead wait for a sync for up to twice monitorSlack. See journal/operator-overhead.md.
	monitorSlack          = 4 * time.Millisecond
	monitorReviewInterval = 2 * time.Second
	// The slack starts at minSlackSessionCount sessions per interval and at maxOtherProcessLoad. It ends below half of
	// that count, or below minSlackLoad.
	minSlackSessionCount = 10
	minSlackLoad         = maxOtherProcessLoad * 3 / 4
)

// timerSlack controls the delay that the kernel may add to the timeouts of the process's threads.
type timerSlack interface {
	// setAllThreads stops the process until each thread has left its system call. 0 restores the original slack.
	setAllThreads(slack time.Duration)
	restoreCurrentThread()
}

// monitorTuner applies monitorSlack while the operator is busy and other processes compete for its cores. Its methods
// must be called inside the loop. It has no timer without sessions, and measures no load with few.
type monitorTuner struct {
	message.Handler
	loop eventloop.Loop
	// isOffloading is eventloop.Real.IsOffloading, and measureLoad is cpuload.OtherProcessMeter.MeasureLoad.
	isOffloading func() bool
	measureLoad  func() int
	slack        timerSlack

	sessionCount int
	// wasBusy is set if the last review has called measureLoad.
	isReviewing, wasBusy, hasSlack bool
}

// HandleMessage implements message.Handler.
func (t *monitorTuner) HandleMessage(from signature.PublicKey, received message.Message) {
	if _, isSession := received.(*message.DealRequest); isSession {
		t.recordSession()
	}
	t.Handler.HandleMessage(from, received)
}

// recordSession also restores the slack of the calling thread, so that the monitor alone keeps it, and timers stay
// punctual. No unprivileged call changes the slack of one other thread.
func (t *monitorTuner) recordSession() {
	if t.sessionCount++; t.hasSlack {
		t.slack.restoreCurrentThread()
	}
	if !t.isReviewing {
		t.isReviewing = true
		t.loop.Schedule(monitorReviewInterval, t.reviewSlack)
	}
}

func (t *monitorTuner) reviewSlack() {
	minCount, minLoad := minSlackSessionCount, maxOtherProcessLoad
	if t.hasSlack {
		minCount, minLoad = minCount/2, minSlackLoad
	}
	isBusy := t.sessionCount >= minCount
	needsSlack := isBusy && t.measureLoad() >= minLoad && t.wasBusy
	if needsSlack != t.hasSlack && !t.isOffloading() { // Offloaded work may be waiting for a stalled disk.
		var slack time.Duration
		if t.hasSlack = needsSlack; needsSlack {
			slack = monitorSlack
		}
		t.slack.setAllThreads(slack)
	}
	t.sessionCount, t.wasBusy = 0, isBusy
	if t.isReviewing = isBusy || t.hasSlack; t.isReviewing {
		t.loop.Schedule(monitorReviewInterval, t.reviewSlack)
	}
}
