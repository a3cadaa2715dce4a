// Package timeline joins the traces of a cluster's nodes, and shows where the time of each create went.
package timeline

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
)

// span is a tracing.Span whose times are on the common clock.
type span struct {
	*tracing.Span
	node *tracing.Node
	// parent is nil if it is not in the trace.
	parent *span
}

// event is a tracing.Event with its span.
type event struct {
	*tracing.Event
	span *span
}

// messageKey is equal for the sending and the receipt of a message, and for identical messages on one link.
type messageKey struct{ senderID, receiverID, checksum uint32 }

func (e event) getMessageKey() messageKey {
	if e.Kind == tracing.EventSent {
		return messageKey{e.span.node.ID, e.PeerID, e.Checksum}
	}
	return messageKey{e.PeerID, e.span.node.ID, e.Checksum}
}

// cluster indexes all traces. Each list of events is in the order of time.
type cluster struct {
	traces          []*tracing.Trace
	sends, receipts map[messageKey][]event
	eventsBySession map[uint64][]event
}

// ReadDirectory returns the traces in directory and its subdirectories.
func ReadDirectory(directory string) (traces []*tracing.Trace, err error) {
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, tracing.FileSuffix) {
			return err
		}
		trace, err := tracing.ReadFile(path)
		if err == nil && len(trace.Spans) > 0 {
			traces = append(traces, trace)
		}
		return err
	})
	if err == nil && len(traces) == 0 {
		err = errors.New(directory + " has no file whose name ends in " + tracing.FileSuffix)
	}
	return traces, err
}

// newCluster converts all times of traces to the common clock.
func newCluster(traces []*tracing.Trace) *cluster {
	c := &cluster{traces: traces, sends: make(map[messageKey][]event), receipts: make(map[messageKey][]event),
		eventsBySession: make(map[uint64][]event)}
	for _, trace := range traces {
		shiftTrace(trace, trace.Node.Origin.Sub(traces[0].Node.Origin))
		c.indexTrace(trace)
	}
	offsets := c.estimateClockOffsets()
	for _, trace := range traces {
		shiftTrace(trace, -offsets[trace.Node.Host])
	}
	for _, events := range c.eventsBySession {
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
	}
	return c
}

func (c *cluster) indexTrace(trace *tracing.Trace) {
	spansByID := make(map[uint64]*span, len(trace.Spans))
	for index := range trace.Spans {
		s := &span{Span: &trace.Spans[index], node: &trace.Node, parent: spansByID[trace.Spans[index].ParentID]}
		spansByID[s.ID] = s
		for eventIndex := range s.Events {
			e := event{&s.Events[eventIndex], s}
			if e.SessionID != 0 {
				c.eventsBySession[e.SessionID] = append(c.eventsBySession[e.SessionID], e)
			}
			if key := e.getMessageKey(); e.Kind == tracing.EventSent {
				c.sends[key] = append(c.sends[key], e)
			} else if e.Kind == tracing.EventReceived {
				c.receipts[key] = append(c.receipts[key], e)
			}
		}
	}
}

func shiftTrace(trace *tracing.Trace, offset time.Duration) {
	for index := range trace.Spans {
		s := &trace.Spans[index]
		for _, field := range []*time.Duration{&s.RequestTime, &s.TriggerTime, &s.ReadyTime, &s.StartTime, &s.EndTime} {
			*field += offset
		}
		for eventIndex := range s.Events {
			s.Events[eventIndex].Time += offset
		}
	}
	for index := range trace.Samples {
		trace.Samples[index].Time += offset
	}
}

// findSend returns the latest sending of receipt's message that precedes it.
func (c *cluster) findSend(receipt event) (send event, isFound bool) {
	sends := c.sends[receipt.getMessageKey()]
	for _, send := range slices.Backward(sends) {
		if send.Time <= receipt.span.ReadyTime {
			return send, true
		}
	}
	if len(sends) == 1 { // The estimate of the clocks' offset has an error.
		return sends[0], true
	}
	return event{}, false
}
