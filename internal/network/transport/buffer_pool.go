package transport

import (
	"slices"
	"sync"
)

const maxSmallBufferSize = 16 << 10

// The pools hold queues and ciphertext buffers, so that an idle link holds neither. A broadcast uses one buffer per
// link, so the garbage collector never empties a sync.Pool. Each class of large buffers therefore has a limit
// (journal/replica-memory.md). They fit a witness's piece, the ciphertext of a flush, a batch of outcomes
// or one signer's ECDSA products, and a segment's outcomes for a follower's worker.
var (
	smallBuffers = sync.Pool{New: func() any { return new([]byte) }}
	largeClasses = [...]*bufferClass{{size: 64 << 10, maxCount: 128}, {size: 256 << 10, maxCount: 64},
		{size: 1408 << 10, maxCount: 22}, {size: 4 << 20, maxCount: 2}}
)

// bufferClass reuses the buffer that was released last, which is the most likely to be in the processor's cache.
type bufferClass struct {
	size, maxCount int
	mutex          sync.Mutex
	buffers        [][]byte
}

func (c *bufferClass) popBuffer() (buffer []byte) {
	c.mutex.Lock()
	if last := len(c.buffers) - 1; last >= 0 {
		buffer = c.buffers[last]
		c.buffers = slices.Delete(c.buffers, last, last+1)
	}
	c.mutex.Unlock()
	if buffer == nil {
		return make([]byte, 0, c.size)
	}
	return buffer
}

func acquireBuffer() *[]byte { return smallBuffers.Get().(*[]byte) }

func releaseBuffer(buffer *[]byte) {
	if *buffer = (*buffer)[:0]; cap(*buffer) > maxSmallBufferSize {
		releaseLargeBuffer(*buffer)
		*buffer = nil
	}
	smallBuffers.Put(buffer)
}

func releaseLargeBuffer(buffer []byte) {
	for _, class := range largeClasses {
		if cap(buffer) == class.size {
			class.mutex.Lock()
			if len(class.buffers) < class.maxCount {
				class.buffers = append(class.buffers, buffer[:0])
			}
			class.mutex.Unlock()
		}
	}
}

// growBuffer implements wire.Grower.
func growBuffer(buffer []byte, count int) []byte {
	size := len(buffer) + count
	if size <= max(cap(buffer), maxSmallBufferSize) {
		return slices.Grow(buffer, count)
	}
	for _, class := range largeClasses {
		if size <= class.size {
			defer releaseLargeBuffer(buffer)
			return append(class.popBuffer(), buffer...)
		}
	}
	return slices.Grow(buffer, count)
}
