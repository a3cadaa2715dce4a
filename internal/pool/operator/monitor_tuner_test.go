package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

type fakeTimerSlack struct{ monitor, current time.Duration }

func (s *fakeTimerSlack) setAllThreads(slack time.Duration) { s.monitor, s.current = slack, slack }
func (s *fakeTimerSlack) restoreCurrentThread()             { s.current = 0 }

func TestMonitorSlackRequiresSessionsAndALoadedMachine(t *testing.T) {
	var loop eventloop.Virtual
	var slack fakeTimerSlack
	load, isOffloading := 0, false
	tuner := &monitorTuner{loop: &loop, slack: &slack, measureLoad: func() int { return load },
		isOffloading: func() bool { return isOffloading }}
	for _, step := range []struct {
		name               string
		sessionCount, load int
		isOffloading       bool
		expected           time.Duration
	}{
		{"few sessions", minSlackSessionCount - 1, 100, false, 0},
		{"the first sample of the load", minSlackSessionCount, 100, false, 0},
		{"idle cores", minSlackSessionCount, maxOtherProcessLoad - 1, false, 0},
		{"a stalled disk", minSlackSessionCount, maxOtherProcessLoad, true, 0},
		{"a loaded machine", minSlackSessionCount, maxOtherProcessLoad, false, monitorSlack},
		{"a little less load", minSlackSessionCount / 2, minSlackLoad, false, monitorSlack},
		{"much less load", minSlackSessionCount, minSlackLoad - 1, false, 0},
		{"more load", minSlackSessionCount, 100, false, monitorSlack},
		{"no session and a stalled disk", 0, 100, true, monitorSlack},
		{"no session", 0, 100, false, 0},
	} {
		load, isOffloading = step.load, step.isOffloading
		for range step.sessionCount {
			if tuner.recordSession(); slack.current != 0 {
				t.Fatalf("with %s, a session's thread keeps a slack of %v", step.name, slack.current)
			}
		}
		if loop.Advance(monitorReviewInterval); slack.monitor != step.expected {
			t.Fatalf("after %s, the monitor's slack is %v, expected %v", step.name, slack.monitor, step.expected)
		}
	}
	if loop.Step(loop.Now() + time.Hour) {
		t.Error("a timer is still running")
	}
}
