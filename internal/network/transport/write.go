package transport

import (
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// maxFlushSize is the largest part of a batch that is encrypted and written at once.
const maxFlushSize = 128 << 10

// checkQueueLimit closes a link whose queue is full, and reports whether the link is open. It requires l.mutex.
func (l *link) checkQueueLimit() (isOpen bool) {
	if l.queue != nil && len(*l.queue) >= l.limits.MaxQueueSize {
		l.abortLink(fmt.Errorf("the peer reads too slowly: the send queue reached its limit of %d bytes",
			l.limits.MaxQueueSize))
	}
	return l.ctx.Err() == nil
}

func (l *link) enqueueMessage(m message.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.checkQueueLimit() {
		l.endpoint.metrics.unsentMessages.Inc()
		return
	}
	start := 0
	if l.queue != nil {
		start = len(*l.queue)
	}
	appendMessage := func(destination []byte) []byte { return message.AppendGrowing(destination, m, growBuffer) }
	if err := l.enqueueFrame(appendMessage); err != nil {
		l.endpoint.metrics.unsentMessages.Inc()
		l.endpoint.logWarning("dropped an outgoing message", "peer", l.peer.key, "type", fmt.Sprintf("%T", m), "error", err)
		return
	}
	if isRepeatedByTimer(m) && !l.trackRequest(start) {
		l.endpoint.metrics.droppedRepetitions.Inc()
		return
	}
	l.hasSent = true
	l.endpoint.metrics.sentMessages.Inc()
	l.scheduleLossProbe(m)
}

// enqueueEmptyFrame requires l.mutex.
func (l *link) enqueueEmptyFrame() { l.enqueueControlFrame("") }

// enqueueControlFrame requires l.mutex. A peer whose limit is below the size of body can receive no message either.
func (l *link) enqueueControlFrame(body string) {
	_ = l.enqueueFrame(func(destination []byte) []byte { return append(destination, body...) })
}

// enqueueFrame requires l.mutex.
func (l *link) enqueueFrame(appendBody func([]byte) []byte) error {
	if l.queue == nil {
		l.queue = acquireBuffer()
	}
	start := len(*l.queue)
	*l.queue = appendFrame(*l.queue, appendBody)
	if size := len(*l.queue) - start - frameHeaderSize; size > l.maxSendSize {
		*l.queue = slices.Clone((*l.queue)[:start])
		return fmt.Errorf("%w: %d bytes exceed the peer's limit of %d", errOversizedFrame, size, l.maxSendSize)
	}
	l.writerWakeUp.Signal()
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

// writeBatches writes the queue until the link fails. All frames that are queued during one write
// leave together in the next, so coalescing grows with the load and adds no delay.
func (l *link) writeBatches() error {
	for {
		batch := l.waitForBatch()
		if batch == nil {
			return l.ctx.Err()
		}
		for part := range slices.Chunk(*batch, maxFlushSize) {
			l.socket.reserveOutput(len(part))
			_, err := l.conn.Write(part)
			if err == nil {
				err = l.socket.flushOutput()
			}
			if err != nil {
				return fmt.Errorf("write: %w", err)
			}
		}
		l.endpoint.metrics.sentBatches.Inc()
		l.endpoint.metrics.sentBytes.Add(float64(len(*batch)))
		releaseBuffer(batch)
	}
}

// waitForBatch removes and returns the queue, or returns nil once the link is closed.
func (l *link) waitForBatch() *[]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.inFlightSize = 0; l.ctx.Err() == nil; l.writerWakeUp.Wait() {
		if batch := l.queue; batch != nil {
			l.queue, l.inFlightSize, l.lastWriteTime = nil, len(*batch), time.Now()
			return batch
		}
	}
	return nil
}
