package transport

import "sync"

const (
	maxSmallBufferSize = 16 << 10
	// maxPooledSize keeps the buffers of bulk transfers out of the pools, but not those of a busy leader.
	maxPooledSize       = 16 * maxFlushSize
	maxLargeBufferCount = 32
)

// The pools hold queues and ciphertext buffers, so that an idle link holds neither. A broadcast uses one buffer per
// link, so the garbage collector never empties a sync.Pool, and each of its buffers would grow to the largest batch
// that it has ever held (journal/replica-memory.md).
var (
	smallBuffers = sync.Pool{New: func() any { return new([]byte) }}
	largeBuffers = make(chan *[]byte, maxLargeBufferCount)
)

func acquireBuffer() *[]byte {
	select {
	case buffer := <-largeBuffers:
		return buffer
	default:
		return smallBuffers.Get().(*[]byte)
	}
}

func releaseBuffer(buffer *[]byte) {
	*buffer = (*buffer)[:0]
	switch size := cap(*buffer); {
	case size <= maxSmallBufferSize:
		smallBuffers.Put(buffer)
	case size <= maxPooledSize:
		select {
		case largeBuffers <- buffer:
		default:
		}
	}
}
