package heap

import (
	"runtime"
	"runtime/debug"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A server is busy after two samples of busyAllocationRate bytes a second, which its start alone does not cause. An
	// idle one gets no huge pages, because the kernel can take milliseconds to provide one.
	busyAllocationRate = 32 << 20
	reviewInterval     = 2 * time.Second
	// The heap is extended by up to maxReservedSize, in chunks: the runtime clears, and so touches, an entire allocation
	// that overlaps memory which it has used before.
	maxReservedSize = 1 << 30
	chunkSize       = 8 << 20
)

// policyChoice lets only the first call of UseHugePages or UseHugePagesUnderLoad have an effect.
var policyChoice sync.Once

// UseHugePages asks the kernel to back the heap with huge pages, which many distributions do only on request. Call it
// before the heap grows.
func UseHugePages() { policyChoice.Do(func() { new(hugePageAdvisor).setBusy(true) }) }

// UseHugePagesUnderLoad is UseHugePages for the times at which the process is busy.
func UseHugePagesUnderLoad() {
	policyChoice.Do(func() { WatchAllocationRate(reviewInterval, new(hugePageAdvisor).handleRate) })
}

type hugePageAdvisor struct {
	isBusy       bool
	previousRate float64
	// chunks holds the addresses of the reserved memory. The runtime never unmaps its heap.
	chunks []uintptr
}

func (a *hugePageAdvisor) handleRate(bytesPerSecond float64) {
	isBusy := min(bytesPerSecond, a.previousRate) >= busyAllocationRate
	if a.previousRate = bytesPerSecond; isBusy != a.isBusy {
		a.setBusy(isBusy)
	}
}

// setBusy ignores the failure of a kernel without huge pages.
func (a *hugePageAdvisor) setBusy(isBusy bool) {
	if a.chunks == nil {
		a.chunks = reserveChunks(int(min(maxReservedSize, debug.SetMemoryLimit(-1)/2) / chunkSize))
	}
	advice := unix.MADV_NOHUGEPAGE
	if a.isBusy = isBusy; isBusy {
		advice = unix.MADV_HUGEPAGE
	}
	for _, address := range a.chunks {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, chunkSize, uintptr(advice))
	}
}

// reserveChunks makes the runtime map memory that it will use later. Advice applies only to an existing mapping, and
// only to pages that have not been touched.
func reserveChunks(count int) []uintptr {
	chunks, addresses := make([]*[chunkSize]byte, count), make([]uintptr, count)
	for index := range chunks {
		chunks[index] = new([chunkSize]byte)
		addresses[index] = uintptr(unsafe.Pointer(chunks[index]))
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
	return addresses
}
