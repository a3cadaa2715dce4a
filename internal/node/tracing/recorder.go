package tracing

import (
	"compress/gzip"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const writeInterval = 500 * time.Millisecond

// Recorder writes a node's trace while its directory exists.
type Recorder struct {
	node      Node
	directory string
	loop      *eventloop.Real

	// The remaining fields are used inside the loop. events belongs to the current span.
	isActive      bool
	events        []Event
	spans         []Span
	messageBuffer []byte
}

// NewRecorder returns a recorder that is inactive until Run.
func NewRecorder(directory, name, role string, id signature.PublicKey, loop *eventloop.Real) (*Recorder, error) {
	host, err := os.Hostname()
	return &Recorder{directory: directory, loop: loop,
		node: Node{Name: name, Role: role, Host: host, ID: truncateKey(id), Origin: time.Now().Add(-loop.Now())}}, err
}

func truncateKey(key signature.PublicKey) uint32 { return binary.BigEndian.Uint32(key[:]) }

func truncateSessionID(id protocol.SessionID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// IsActive reports whether events are recorded. It must be called inside the loop. A nil Recorder is never active.
func (r *Recorder) IsActive() bool { return r != nil && r.isActive }

// RecordEvent records an event that concerns no message. It must be called inside the loop.
func (r *Recorder) RecordEvent(kind EventKind, id protocol.SessionID) {
	if r.IsActive() {
		r.events = append(r.events, Event{Kind: kind, Time: r.loop.Now(), SessionID: truncateSessionID(id)})
	}
}

// Run writes one file for each period in which the directory exists, until ctx ends or a write fails.
func (r *Recorder) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		if r.hasDirectory() {
			if err := r.writeFile(ctx); err != nil {
				return fmt.Errorf("telemetry.trace_directory: %w", err)
			}
		}
		waitForInterval(ctx)
	}
	return nil
}

func waitForInterval(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(writeInterval):
	}
}

func (r *Recorder) hasDirectory() bool {
	_, err := os.Stat(r.directory)
	return err == nil
}

func (r *Recorder) writeFile(ctx context.Context) (err error) {
	file, err := os.CreateTemp(r.directory, filepath.Base(r.node.Name)+".*"+FileSuffix)
	if err != nil {
		return err
	}
	stream, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	encoder := gob.NewEncoder(stream)
	r.setActive(true)
	defer func() {
		r.setActive(false)
		err = errors.Join(err, stream.Close(), file.Close())
	}()
	for ; ; waitForInterval(ctx) {
		isLast := ctx.Err() != nil || !r.hasDirectory()
		part := Trace{Node: r.node}
		r.loop.Do(func() { part.Spans, r.spans = r.spans, nil })
		if sample, err := readHostSample(r.loop.Now()); err == nil { // Only Linux has these counters.
			part.Samples = []HostSample{sample}
		}
		if err := errors.Join(encoder.Encode(&part), stream.Flush()); err != nil || isLast {
			return err
		}
	}
}

// setActive keeps the span handler installed for as long as events are recorded.
func (r *Recorder) setActive(isActive bool) {
	if isActive {
		r.loop.SetSpanHandler(func(span eventloop.Span) {
			r.spans, r.events = append(r.spans, Span{span, r.events}), nil
		})
	} else {
		defer r.loop.SetSpanHandler(nil)
	}
	r.loop.Do(func() { r.isActive, r.spans = isActive, nil })
}

func readHostSample(now time.Duration) (HostSample, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return HostSample{}, err
	}
	statistics, err := filesystem.Stat()
	cpu := statistics.CPUTotal
	return HostSample{Time: now, UserSeconds: cpu.User + cpu.Nice, KernelSeconds: cpu.System + cpu.IRQ + cpu.SoftIRQ,
		IOWaitSeconds: cpu.Iowait, StealSeconds: cpu.Steal, IdleSeconds: cpu.Idle}, err
}
