package timeline

import (
	"regexp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
)

// Activity is what a request waited for during a part of its critical path.
type Activity int

const (
	// Computing is a callback or offloaded work, including the time in which the kernel ran other threads.
	Computing Activity = iota
	// Scheduling is the wait for a node's loop, or for a core on which work or an expired timer starts.
	Scheduling
	// Sending lasts from a message's sending until its receiver has read and decoded it.
	Sending
	// Disk is offloaded work that writes and syncs.
	Disk
	// Timer is a deliberate delay.
	Timer
	// Queued is the wait for other requests, or for a cause that is not in the traces.
	Queued
	activityCount
)

var activityNames = [activityCount]string{"computing", "scheduling", "sending", "disk", "timers", "queued"}

// diskWorkPattern matches the names of the offloaded functions that write and sync.
var diskWorkPattern = regexp.MustCompile(`writeQueue|/pool/witness\.|/headerlog\.|storePrefix|[sS]ync`)

// finalPhase is the name of the phase after a session's last message.
const finalPhase = "commit, witnesses, checkpoint"

// segment is a part of a critical path.
type segment struct {
	// phase is the type of the session's next message on the path, or finalPhase.
	phase    string
	activity Activity
	// node is the receiver while a message is sent.
	node     *tracing.Node
	duration time.Duration
}

// request is a create whose start and end are in the traces.
type request struct {
	start, end event
	// events are those of its session.
	events []event
	path   []segment
}

func (r *request) getLatency() time.Duration { return r.end.Time - r.start.Time }

// pathWalker follows causes backward from a request's end.
type pathWalker struct {
	*request
	cluster *cluster
	current *span
	time    time.Duration
	phase   string
	// visitedNodes are the nodes since the latest span of the session.
	visitedNodes []*tracing.Node
}

// findCriticalPath sets r.path, whose durations sum to its latency. The path leads from each span to what triggered it:
// a message, a timer or offloaded work. A timer or work that serves several sessions leads to this session's latest
// event instead.
func (c *cluster) findCriticalPath(r *request) {
	w := pathWalker{request: r, cluster: c, current: r.end.span, time: r.end.Time, phase: finalPhase}
	for w.time > r.start.Time {
		s, startTime := w.current, w.time
		w.addSegment(Computing, s.StartTime)
		w.addSegment(Scheduling, s.ReadyTime)
		if w.hasSessionEvent(s) {
			w.visitedNodes = nil
		}
		w.visitedNodes = append(w.visitedNodes, s.node)
		if s.Cause == eventloop.CauseCall {
			w.followMessage(s)
		} else {
			w.followParent(s)
		}
		if w.time == startTime { // An error in the clocks' offsets could otherwise cause a cycle.
			w.addSegment(Queued, startTime-time.Microsecond)
		}
	}
	slices.Reverse(r.path)
}

// addSegment attributes the time since startTime to activity.
func (w *pathWalker) addSegment(activity Activity, startTime time.Duration) {
	if startTime = max(startTime, w.start.Time); startTime < w.time {
		w.path = append(w.path, segment{w.phase, activity, w.current.node, w.time - startTime})
		w.time = startTime
	}
}

func (w *pathWalker) hasSessionEvent(s *span) bool {
	return slices.ContainsFunc(s.Events, func(e tracing.Event) bool { return e.SessionID == w.start.SessionID })
}

// findLatestEvent returns the session's latest event before the current time, among those on nodes unless that is nil.
func (w *pathWalker) findLatestEvent(nodes []*tracing.Node) (latest event, isFound bool) {
	for _, e := range slices.Backward(w.events) {
		if e.Time < w.time && (nodes == nil || slices.Contains(nodes, e.span.node)) {
			return e, true
		}
	}
	return w.start, false
}

func (w *pathWalker) followMessage(s *span) {
	if len(s.Events) > 0 && s.Events[0].Kind == tracing.EventReceived {
		receipt := event{&s.Events[0], s}
		if receipt.SessionID == w.start.SessionID {
			w.phase = receipt.MessageType
		}
		send, isFound := w.cluster.findSend(receipt)
		if isFound && (receipt.SessionID == 0 || w.hasSessionEvent(s)) {
			w.addSegment(Sending, send.Time)
			w.current = send.span
			return
		}
	}
	latest, _ := w.findLatestEvent(w.visitedNodes)
	w.addSegment(Queued, latest.Time)
	w.current = latest.span
}

func (w *pathWalker) followParent(s *span) {
	next, nextTime := s.parent, s.RequestTime
	ancestor := s.parent
	for ancestor != nil && ancestor.Cause == eventloop.CauseWork && len(ancestor.Events) == 0 {
		ancestor = ancestor.parent
	}
	if ancestor == nil || !w.hasSessionEvent(ancestor) {
		nodes := w.visitedNodes
		if s.Cause == eventloop.CauseWork {
			nodes = []*tracing.Node{s.node}
		}
		if latest, isFound := w.findLatestEvent(nodes); next == nil || isFound && latest.Time > nextTime {
			next, nextTime = latest.span, latest.Time
		}
	}
	triggerTime := max(s.TriggerTime, nextTime)
	switch {
	case s.Cause == eventloop.CauseTimer:
		w.addSegment(Scheduling, triggerTime)
		w.addSegment(Timer, nextTime)
	case diskWorkPattern.MatchString(s.WorkName):
		w.addSegment(Disk, triggerTime)
		w.addSegment(Scheduling, nextTime)
	default:
		w.addSegment(Computing, triggerTime)
		w.addSegment(Scheduling, nextTime)
	}
	w.current = next
}
