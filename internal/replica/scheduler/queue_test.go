package scheduler

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// popPermit ignores the limit.
func (f *fixture) popPermit() *Permit { return f.queue.pop(func(*Permit) bool { return true }) }

func (f *fixture) pushPermit(flow string, priority Priority) *Permit {
	return f.EnqueueWork(Work{Flow: flow, Cost: sessionCost}, priority, nil)
}

func TestSmallFlowIsServedAfterOneRequestOfEachOtherFlow(t *testing.T) {
	f := newFixture()
	for range 1000 {
		f.pushPermit("large", PriorityLive)
	}
	f.pushPermit("small", PriorityLive)
	if first, second := f.popPermit().Flow, f.popPermit().Flow; first != "large" || second != "small" {
		t.Fatalf("order is %s, %s; expected large, small", first, second)
	}
}

func TestDueWorkIsFirstAndLowerPrioritiesReceiveOneRemovalPerRotation(t *testing.T) {
	const permitCount = 10 * rotationLength
	f := newFixture()
	for priority := PriorityBulk; priority >= PriorityDue; priority-- {
		for range permitCount {
			f.pushPermit("tenant", priority)
		}
	}
	for _, expected := range [][priorityCount]int{{permitCount}, {0, permitCount - 20, 10, 10}} {
		var counts [priorityCount]int
		for range permitCount {
			counts[f.popPermit().priority-PriorityDue]++
		}
		if counts != expected {
			t.Fatalf("removals by priority are %v, expected %v", counts, expected)
		}
	}
}

func TestFullQueueKeepsCapacityForNewFlowsAndOtherPriorities(t *testing.T) {
	f := newFixture()
	requireCapacity := func(flow string, expectedLength int) {
		for f.CanEnqueue(flow, PriorityBulk) {
			f.pushPermit(flow, PriorityBulk)
		}
		if length := f.CountQueued(flow, PriorityBulk); length != expectedLength {
			t.Fatalf("%s queued %d requests, expected %d", flow, length, expectedLength)
		}
	}
	for number := range MaxLength / MaxFlowLength {
		requireCapacity(fmt.Sprint("tenant-", number), MaxFlowLength)
	}
	requireCapacity("new", ReservedLength)
	if !f.CanEnqueue("tenant-0", PriorityLive) {
		t.Error("bulk requests consumed the capacity for live requests")
	}
}

func TestEveryRequestThatIsNotCanceledIsServedOnceInTheOrderOfItsFlow(t *testing.T) {
	type key struct {
		priority Priority
		flow     string
	}
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		var permits []*Permit
		expected, actual := make(map[key][]*Permit), make(map[key][]*Permit)
		for range rapid.IntRange(0, 100).Draw(t, "count") {
			permits = append(permits, f.pushPermit(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "flow"),
				Priority(rapid.IntRange(int(PriorityDue), int(PriorityBulk)).Draw(t, "priority"))))
		}
		for _, p := range permits {
			if rapid.Bool().Draw(t, "cancel") {
				p.Cancel()
			} else {
				expected[key{p.priority, p.Flow}] = append(expected[key{p.priority, p.Flow}], p)
			}
		}
		for p := f.popPermit(); p != nil; p = f.popPermit() {
			actual[key{p.priority, p.Flow}] = append(actual[key{p.priority, p.Flow}], p)
		}
		for _, p := range permits {
			if k := (key{p.priority, p.Flow}); !slices.Equal(actual[k], expected[k]) {
				t.Fatalf("%v was served %v, expected %v", k, actual[k], expected[k])
			}
		}
		if f.queue.length != 0 {
			t.Fatalf("the length is %d after the last removal, expected 0", f.queue.length)
		}
	})
}
