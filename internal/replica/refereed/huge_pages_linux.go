package refereed

import (
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// hugePageHeapSize covers the heap of a replica under full load.
	hugePageHeapSize = 1 << 30
	// heapChunkSize bounds the memory that the allocator clears because a chunk overlaps used pages.
	heapChunkSize = 8 << 20
)

// requestHugePages marks the addresses into which the heap will grow, without touching them. Many distributions give
// transparent huge pages only on request, which the Go runtime does not make. Call it once, before the heap grows. See
// journal/record-copies.md.
func requestHugePages() {
	chunks := make([][]byte, hugePageHeapSize/heapChunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, heapChunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // It fails if the kernel has no huge pages.
	}
	clear(chunks)
	runtime.GC()
}
