//go:build linux

package slottest

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Each pool value stands for another process.
func TestProcessesShareTheSlotsAndNeverAPort(t *testing.T) {
	const slotCount, testCount = 3, 12
	name := rand.Text()
	var heldWeight, finishedCount atomic.Int64
	var testByPort sync.Map
	var tests sync.WaitGroup
	for index := range testCount {
		tests.Go(func() {
			t.Run(fmt.Sprint(index), func(t *testing.T) {
				weight := 1 + index%(slotCount+1)
				slot := (&pool{name: name, slotCount: slotCount}).acquireSlots(t, weight)
				if other, isTaken := testByPort.LoadOrStore(slot.FirstPort, index); isTaken {
					t.Errorf("test %d also has port %d", other, slot.FirstPort)
				}
				defer testByPort.Delete(slot.FirstPort)
				takenCount := int64(min(weight, slotCount))
				if total := heldWeight.Add(takenCount); total > slotCount {
					t.Errorf("the tests hold %d slots, expected at most %d", total, slotCount)
				}
				defer heldWeight.Add(-takenCount)
				time.Sleep(2 * pollInterval)
				finishedCount.Add(1)
			})
		})
	}
	tests.Wait()
	if finishedCount.Load() != testCount {
		t.Errorf("%d tests finished, expected %d", finishedCount.Load(), testCount)
	}
}

func TestSubtestUsesTheSlotOfItsParent(t *testing.T) {
	p := &pool{name: rand.Text(), slotCount: 3}
	expected := p.acquireSlots(t, 1)
	t.Run("child", func(t *testing.T) {
		if slot := p.acquireSlots(t, 1); slot != expected {
			t.Errorf("the subtest has slot %v, expected %v", slot, expected)
		}
	})
}
