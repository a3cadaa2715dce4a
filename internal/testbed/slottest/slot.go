// Package slottest limits the clusters of real processes that tests run on one machine, across all test binaries and
// checkouts, and gives each cluster its own ports.
//
// A slot's lock is an abstract Unix socket, so the kernel releases it when its process dies.
package slottest

import (
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// PortCount is the number of ports of a slot. It suffices for 400 operators.
	PortCount = 512
	// The slots' ports end below 10240, where those of clusters without a slot start.
	firstPort    = 2048
	maxSlotCount = 16

	// CoreCount is the number of the machine's cores for each slot.
	CoreCount    = 3
	pollInterval = 50 * time.Millisecond
)

var machinePool = &pool{name: "keyforge-test", slotCount: min(max(runtime.GOMAXPROCS(0)/CoreCount, 1), maxSlotCount)}

// Slot is the right to run one cluster of about 40 processes.
type Slot struct {
	// FirstPort is the first of PortCount loopback ports that no other test uses, even while the cluster is stopped.
	FirstPort int
}

// Acquire waits for a slot, and holds it until t's later cleanups have run. If t or its parent test holds a slot, it
// returns that one. The subtests of a test that holds a slot must not be parallel: they could wait forever for the
// -parallel tokens of tests that wait for the slot.
func Acquire(t testing.TB) Slot { return AcquireWeighted(t, 1) }

// AcquireWeighted is Acquire for a test that causes the load of weight clusters. It takes at most all slots.
func AcquireWeighted(t testing.TB, weight int) Slot {
	t.Helper()
	return machinePool.acquireSlots(t, weight)
}

type pool struct {
	// name is the prefix of the locks' socket addresses.
	name      string
	slotCount int
	// queueMutex lets one test of this process compete with other processes.
	queueMutex     sync.Mutex
	slotByTestName sync.Map
}

func (p *pool) acquireSlots(t testing.TB, weight int) Slot {
	t.Helper()
	for name := t.Name(); name != ""; name = name[:max(strings.LastIndexByte(name, '/'), 0)] {
		if slot, isHeld := p.slotByTestName.Load(name); isHeld {
			return slot.(Slot)
		}
	}
	startTime := time.Now()
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	// Only the holder of this lock takes slots, so two weighted tests never wait for each other's.
	queueLock, _ := p.waitForLock(t, "queue", 1)
	defer queueLock.Close()
	var slot Slot
	for range min(weight, p.slotCount) {
		lock, index := p.waitForLock(t, "slot", p.slotCount)
		t.Cleanup(func() { lock.Close() })
		slot.FirstPort = firstPort + index*PortCount
	}
	t.Logf("waited %s for the slot with first port %d", time.Since(startTime).Round(time.Millisecond), slot.FirstPort)
	p.slotByTestName.Store(t.Name(), slot)
	t.Cleanup(func() { p.slotByTestName.Delete(t.Name()) })
	return slot
}

// waitForLock takes any one of the lockCount locks of a kind, and returns its index.
func (p *pool) waitForLock(t testing.TB, kind string, lockCount int) (io.Closer, int) {
	t.Helper()
	for ; ; time.Sleep(pollInterval) {
		for index := range lockCount {
			lock, err := net.Listen("unix", fmt.Sprintf("@%s-%s-%d", p.name, kind, index))
			if err == nil {
				return lock, index
			}
			if !errors.Is(err, syscall.EADDRINUSE) {
				t.Fatalf("take %s lock %d: %v", kind, index, err)
			}
		}
	}
}
