package transport

import (
	"slices"
	"testing"
)

func TestPooledMemoryDoesNotGrowWithTheLinks(t *testing.T) {
	const linkCount, batchSize = 300, 1 << 20
	// broadcast holds one buffer per link at once, and returns the capacity that came from the pools.
	broadcast := func(size int) (pooledBytes int) {
		buffers := make([]*[]byte, linkCount)
		for index := range buffers {
			buffers[index] = acquireBuffer()
			pooledBytes += cap(*buffers[index])
			*buffers[index] = slices.Grow(*buffers[index], size)
		}
		for _, buffer := range buffers {
			releaseBuffer(buffer)
		}
		return pooledBytes
	}
	broadcast(batchSize)
	limit := maxLargeBufferCount*maxPooledSize + linkCount*maxSmallBufferSize
	if pooledBytes := broadcast(frameHeaderSize); pooledBytes < batchSize || pooledBytes > limit {
		t.Fatalf("the pools held %d bytes, expected %d to %d", pooledBytes, batchSize, limit)
	}
}
