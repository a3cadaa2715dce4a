package tracing

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestTraceLinksASentMessageToItsCauses(t *testing.T) {
	directory, loop := t.TempDir(), eventloop.NewReal()
	defer loop.Close()
	recorder, err := NewRecorder(directory, "node", "operator", signature.PublicKey{1}, loop)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error)
	go func() { results <- recorder.Run(ctx) }()
	for isActive := false; !isActive; time.Sleep(time.Millisecond) {
		loop.Do(func() { isActive = recorder.IsActive() })
	}
	sessionID := protocol.SessionID{9}
	loop.Do(func() {
		recorder.RecordEvent(EventRequested, sessionID)
		loop.Schedule(time.Millisecond, func() {
			loop.Offload(func() {}, func() {
				recorder.RecordMessage(EventSent, signature.PublicKey{2}, &message.LateHeaderSettled{
					HeaderID: message.HeaderID{SessionID: sessionID}})
				cancel()
			})
		})
	})
	if err := <-results; err != nil {
		t.Fatal(err)
	}

	paths, _ := filepath.Glob(filepath.Join(directory, "*"+FileSuffix))
	if len(paths) != 1 {
		t.Fatalf("the trace files are %q, expected one", paths)
	}
	trace, err := ReadFile(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	findSpan := func(isExpected func(Span) bool) Span { return trace.Spans[slices.IndexFunc(trace.Spans, isExpected)] }
	work := findSpan(func(s Span) bool { return s.Cause == eventloop.CauseWork })
	timer := findSpan(func(s Span) bool { return s.ID == work.ParentID })
	call := findSpan(func(s Span) bool { return s.ID == timer.ParentID })
	if len(work.Events) != 1 || work.Events[0].MessageType != "LateHeaderSettled" ||
		work.Events[0].SessionID != truncateSessionID(sessionID) || !strings.Contains(work.WorkName, t.Name()) {
		t.Errorf("the span of the offloaded work is %+v", work)
	}
	if timer.Cause != eventloop.CauseTimer || timer.TriggerTime-timer.RequestTime != time.Millisecond {
		t.Errorf("the span of the timer is %+v", timer)
	}
	if len(call.Events) != 1 || call.Events[0].Kind != EventRequested {
		t.Errorf("the span of the call is %+v", call)
	}
}
