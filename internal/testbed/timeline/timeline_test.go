package timeline

import (
	"maps"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
)

const (
	replicaID = 1
	memberID  = 2
)

// addSpan appends a callback that lasts 1 ms. Its times are in ms after baseTime, and its events are at its end.
func addSpan(trace *tracing.Trace, baseTime time.Duration, s eventloop.Span, events ...tracing.Event) uint64 {
	for _, field := range []*time.Duration{&s.RequestTime, &s.TriggerTime, &s.ReadyTime, &s.StartTime} {
		*field = baseTime + time.Duration(field.Nanoseconds())*time.Millisecond
	}
	s.ID, s.EndTime = uint64(len(trace.Spans)+1), s.StartTime+time.Millisecond
	for index := range events {
		events[index].Time = s.EndTime
	}
	trace.Spans = append(trace.Spans, tracing.Span{Span: s, Events: events})
	return s.ID
}

// addRequest records a request of 58 ms: a question, a sync on the member, an answer, and a timer that an unrelated
// callback had started before the request.
func addRequest(replica, member *tracing.Trace, baseTime time.Duration, sessionID uint64) {
	newMessage := func(kind tracing.EventKind, messageType string, peerID uint32) tracing.Event {
		return tracing.Event{Kind: kind, SessionID: sessionID, MessageType: messageType, PeerID: peerID,
			Checksum: uint32(sessionID)}
	}
	unrelatedID := addSpan(replica, baseTime, eventloop.Span{ReadyTime: -5, StartTime: -5})
	addSpan(replica, baseTime, eventloop.Span{ReadyTime: -1, StartTime: -1},
		tracing.Event{Kind: tracing.EventRequested, SessionID: sessionID},
		newMessage(tracing.EventSent, "Question", memberID))
	parentID := addSpan(member, baseTime, eventloop.Span{ReadyTime: 10, StartTime: 12},
		newMessage(tracing.EventReceived, "Question", replicaID))
	addSpan(member, baseTime, eventloop.Span{Cause: eventloop.CauseWork, ParentID: parentID, WorkName: "startSync",
		RequestTime: 13, TriggerTime: 13, ReadyTime: 20, StartTime: 20}, newMessage(tracing.EventSent, "Answer", replicaID))
	addSpan(replica, baseTime, eventloop.Span{ReadyTime: 31, StartTime: 31},
		newMessage(tracing.EventReceived, "Answer", memberID))
	addSpan(replica, baseTime, eventloop.Span{Cause: eventloop.CauseTimer, ParentID: unrelatedID, RequestTime: -4,
		TriggerTime: 57, ReadyTime: 57, StartTime: 57}, tracing.Event{Kind: tracing.EventCertified, SessionID: sessionID})
}

func TestCriticalPathAttributesEachDelayDespiteAClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{0, 3 * time.Second, -40 * time.Millisecond} {
		origin := time.Unix(1e9, 0)
		replica := &tracing.Trace{Node: tracing.Node{Host: "a", ID: replicaID, Origin: origin}}
		member := &tracing.Trace{Node: tracing.Node{Host: "b", ID: memberID, Origin: origin.Add(offset)}}
		addRequest(replica, member, time.Second, 7)
		addRequest(replica, member, 2*time.Second, 8)
		result, err := Analyze([]*tracing.Trace{replica, member}, 0)
		if err != nil {
			t.Fatal(err)
		}
		actual := sumPaths(result.requests, func(s segment) string { return s.phase + ": " + activityNames[s.activity] })
		expected := map[string]int64{"Question: sending": 10, "Answer: scheduling": 2, "Answer: computing": 2,
			"Answer: disk": 7, "Answer: sending": 10, finalPhase + ": computing": 2, finalPhase + ": timers": 25}
		isEqual := func(duration time.Duration, ms int64) bool { return duration == time.Duration(ms)*time.Millisecond }
		if !maps.EqualFunc(actual, expected, isEqual) {
			t.Errorf("with offset %v, the path is %v, expected %v", offset, actual, expected)
		}
	}
}

func TestAnalyzeRefusesAWarmupThatLeavesNoRequests(t *testing.T) {
	replica := &tracing.Trace{Node: tracing.Node{ID: replicaID}}
	member := &tracing.Trace{Node: tracing.Node{ID: memberID}}
	addRequest(replica, member, time.Second, 7)
	addRequest(replica, member, 2*time.Second, 8)
	if _, err := Analyze([]*tracing.Trace{replica, member}, time.Minute); err == nil {
		t.Error("Analyze returned no error")
	}
}
