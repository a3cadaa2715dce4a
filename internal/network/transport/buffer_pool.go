package transport

import (
	"slices"
	"sync"
)

const maxSmallBufferSize = 16 << 10

// The pools hold queues and ciphertext buffers, so that an idle link holds neither. A broadcast uses one buffer per
// link, so the garbage collector never empties a sync.Pool. Each class of large buffers therefore has a limit
// (journal/replica-memory.md). They fit a witness's piece, the ciphertext of a flush, and a batch of outcomes
// or one signer's ECDSA products.
var (
	smallBuffers = sync.Pool{New: func() any { return new([]byte) }}
	largeClasses = [...]struct {
		size    int
		buffers chan []byte
	}{{64 << 10, make(chan []byte, 128)}, {256 << 10, make(chan []byte, 64)}, {1408 << 10, make(chan []byte, 24)}}
)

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
			select {
			case class.buffers <- buffer[:0]:
			default:
			}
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
			select {
			case grown := <-class.buffers:
				return append(grown, buffer...)
			default:
				return append(make([]byte, 0, class.size), buffer...)
			}
		}
	}
	return slices.Grow(buffer, count)
}
