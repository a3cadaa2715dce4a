// Package tracing records a node's callbacks and messages with their causes, for "keyforge-testbed timeline".
// A trace holds types, sizes, times and checksums of messages, and never their content.
package tracing

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// FileSuffix ends the name of each trace file, which is a gzip stream of gob-encoded Trace values.
const FileSuffix = ".trace"

// Node identifies the process that wrote a trace.
type Node struct {
	Name, Role, Host string
	// ID is a prefix of the node's ID.
	ID uint32
	// Origin is the host's wall clock at time 0 of the node's loop.
	Origin time.Time
}

// Trace is what one node recorded, or a part of that.
type Trace struct {
	Node    Node
	Spans   []Span
	Samples []HostSample
}

// Span is a callback of the node's loop, with what happened in it.
type Span struct {
	eventloop.Span
	Events []Event
}

// EventKind distinguishes events.
type EventKind uint8

const (
	// EventSent is the sending of a message.
	EventSent EventKind = iota
	// EventReceived is the start of a message's handler.
	EventReceived
	// EventRequested is the arrival of a client's request for a key.
	EventRequested
	// EventCertified is when that key may be sent to the client.
	EventCertified
)

// Event is an instant within a Span.
type Event struct {
	Kind EventKind
	Time time.Duration
	// SessionID is a prefix of the session's ID, or 0 if the event concerns none or several.
	SessionID uint64
	// The remaining fields describe a message. PeerID is a Node.ID.
	MessageType            string
	PeerID, Checksum, Size uint32
}

// HostSample holds the counters of a whole machine. CPU times are sums over its cores.
type HostSample struct {
	Time                                                    time.Duration
	UserSeconds, KernelSeconds, IOWaitSeconds, StealSeconds float64
	IdleSeconds                                             float64
}

// ReadFile returns the trace at path. If the node was killed, the trace ends with its last complete part.
func ReadFile(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stream, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	trace, decoder := new(Trace), gob.NewDecoder(stream)
	for {
		var part Trace
		if err := decoder.Decode(&part); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return trace, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		trace.Node = part.Node
		trace.Spans, trace.Samples = append(trace.Spans, part.Spans...), append(trace.Samples, part.Samples...)
	}
}
