package transport

import (
	"context"
	"fmt"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/message"
)

const (
	// maxFlushSize is the largest batch that a shared flusher encrypts, and the largest part of a
	// batch that is encrypted at once.
	maxFlushSize = 128 << 10
	// maxPooledSize keeps the buffers of bulk transfers out of bufferPool.
	maxPooledSize = 2 * maxFlushSize
)

// bufferPool holds queues and ciphertext buffers, so that an idle link holds neither.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte { return bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledSize {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

// flusher writes the queues of many links, so that a broadcast wakes one goroutine instead of one
// per recipient. It never waits for a socket.
type flusher struct {
	wakeUp chan struct{}
	mutex  sync.Mutex
	links  []*link
}

func newFlusher() *flusher { return &flusher{wakeUp: make(chan struct{}, 1)} }

func (f *flusher) scheduleLink(l *link) {
	f.mutex.Lock()
	f.links = append(f.links, l)
	f.mutex.Unlock()
	select {
	case f.wakeUp <- struct{}{}:
	default:
	}
}

func (f *flusher) flushUntilDone(ctx context.Context) {
	var links []*link
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wakeUp:
		}
		f.mutex.Lock()
		links, f.links = f.links, links[:0]
		f.mutex.Unlock()
		for _, l := range links {
			l.flushQueue()
		}
		clear(links)
	}
}

func (l *link) enqueueMessage(m message.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue != nil && len(*l.queue) >= l.limits.MaxQueueSize {
		l.abort(fmt.Errorf("the peer reads too slowly: the send queue reached its limit of %d bytes", l.limits.MaxQueueSize))
	}
	if l.ctx.Err() != nil {
		l.endpoint.metrics.unsentMessages.Inc()
		return
	}
	if err := l.enqueueFrame(func(destination []byte) []byte { return message.Append(destination, m) }); err != nil {
		l.endpoint.metrics.unsentMessages.Inc()
		l.endpoint.logWarning("dropped an outgoing message", "peer", l.peer.key, "type", fmt.Sprintf("%T", m), "error", err)
		return
	}
	l.hasSent = true
	l.endpoint.metrics.sentMessages.Inc()
}

// enqueueFrame requires l.mutex.
func (l *link) enqueueFrame(appendBody func([]byte) []byte) error {
	if l.queue == nil {
		l.queue = acquireBuffer()
	}
	extended := appendFrame(*l.queue, appendBody)
	if size := len(extended) - len(*l.queue) - frameHeaderSize; size > l.maxSendSize {
		return fmt.Errorf("%w: %d bytes exceed the peer's limit of %d", errOversizedFrame, size, l.maxSendSize)
	}
	*l.queue = extended
	if !l.isScheduled {
		l.isScheduled = true
		l.flusher.scheduleLink(l)
	}
	return nil
}

func (l *link) getQueueSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue == nil {
		return l.inFlightSize
	}
	return l.inFlightSize + len(*l.queue)
}

// takeBatch removes and returns the queue, which is not nil while the link is scheduled.
func (l *link) takeBatch() *[]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch := l.queue
	l.queue, l.inFlightSize = nil, len(*batch)
	return batch
}

// finishBatch returns the link to its flusher if frames were queued while batch was written.
func (l *link) finishBatch(batch *[]byte, err error) {
	l.endpoint.metrics.sentBatches.Inc()
	l.endpoint.metrics.sentBytes.Add(float64(len(*batch)))
	releaseBuffer(batch)
	if err != nil {
		l.abort(fmt.Errorf("write: %w", err))
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inFlightSize = 0
	if l.isScheduled = l.queue != nil; l.isScheduled {
		l.flusher.scheduleLink(l)
	}
}

// flushQueue writes the queue with one non-blocking system call. A large batch, or one that the
// socket does not take at once, moves to a goroutine of its own.
func (l *link) flushQueue() {
	batch := l.takeBatch()
	if len(*batch) > maxFlushSize {
		go func() { l.finishBatch(batch, l.drainPlaintext(*batch)) }()
		return
	}
	isComplete := false
	_, err := l.conn.Write(*batch)
	if err == nil {
		isComplete, err = l.socket.writeOutput(false)
	}
	if err != nil || isComplete {
		l.finishBatch(batch, err)
		return
	}
	go func() { l.finishBatch(batch, l.drainPlaintext(nil)) }()
}

// drainPlaintext writes the socket's buffered output, then plaintext, waiting as long as needed.
func (l *link) drainPlaintext(plaintext []byte) error {
	for {
		if _, err := l.socket.writeOutput(true); err != nil || len(plaintext) == 0 {
			return err
		}
		count, err := l.conn.Write(plaintext[:min(len(plaintext), maxFlushSize)])
		if err != nil {
			return err
		}
		plaintext = plaintext[count:]
	}
}
