package transport

import (
	"bytes"
	"testing"
)

func TestPooledMemoryDoesNotGrowWithTheLinks(t *testing.T) {
	const linkCount, batchSize, maxLargeBytes = 300, 1 << 20, 64 << 20
	buffers := make([]*[]byte, linkCount)
	for _, size := range []int{maxSmallBufferSize + 1, maxFlushSize, batchSize, 4 * batchSize} {
		for index := range buffers {
			buffers[index] = acquireBuffer()
			if capacity := cap(*buffers[index]); capacity > maxSmallBufferSize {
				t.Fatalf("a new queue has a capacity of %d bytes, expected at most %d", capacity, maxSmallBufferSize)
			}
			*buffers[index] = growBuffer(*buffers[index], size)
		}
		for _, buffer := range buffers {
			releaseBuffer(buffer)
		}
	}
	pooledBytes := 0
	for _, class := range largeClasses {
		pooledBytes += class.size * len(class.buffers)
	}
	if pooledBytes < batchSize || pooledBytes > maxLargeBytes {
		t.Fatalf("the pools hold %d bytes, expected %d to %d", pooledBytes, batchSize, maxLargeBytes)
	}
}

func TestGrownBuffersKeepTheirOwnContent(t *testing.T) {
	const partSize, partCount = 10_000, 200
	var buffers [3][]byte
	for range partCount {
		for index := range buffers {
			buffers[index] = append(growBuffer(buffers[index], partSize), bytes.Repeat([]byte{byte(index)}, partSize)...)
		}
	}
	for index, buffer := range buffers {
		if count := bytes.Count(buffer, []byte{byte(index)}); count != partSize*partCount {
			t.Errorf("buffer %d holds %d of its own bytes, expected %d", index, count, partSize*partCount)
		}
	}
}

func TestLargeBufferIsReused(t *testing.T) {
	growBuffer(nil, maxFlushSize) // An earlier test may have filled the pool.
	buffer := acquireBuffer()
	*buffer = growBuffer(*buffer, maxFlushSize)
	first := &(*buffer)[:1][0]
	releaseBuffer(buffer)
	if reused := growBuffer(nil, maxFlushSize); &reused[:1][0] != first {
		t.Error("growBuffer did not return the buffer that was released last")
	}
}
