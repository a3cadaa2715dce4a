package admission

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSmallTenantIsServedAfterOneRequestOfEachOtherTenant(t *testing.T) {
	var queue Queue[string]
	for range 1000 {
		queue.Push(PriorityLive, "large", "large")
	}
	queue.Push(PriorityLive, "small", "small")
	first, _ := queue.Pop()
	second, _ := queue.Pop()
	if first != "large" || second != "small" {
		t.Fatalf("order is %s, %s; expected large, small", first, second)
	}
}

func TestLowerPrioritiesReceiveOneRemovalPerRotation(t *testing.T) {
	var queue Queue[Priority]
	for priority := range Priority(priorityCount) {
		for range 10 * rotationLength {
			queue.Push(priority, "tenant", priority)
		}
	}
	var counts [priorityCount]int
	for range 10 * rotationLength {
		priority, _ := queue.Pop()
		counts[priority]++
	}
	if expected := [priorityCount]int{10 * (rotationLength - 2), 10, 10}; counts != expected {
		t.Fatalf("removals by priority are %v, expected %v", counts, expected)
	}
}

func TestFullQueueKeepsCapacityForNewTenantsAndOtherPriorities(t *testing.T) {
	var queue Queue[int]
	for number := range MaxLength / MaxTenantLength {
		tenant := fmt.Sprint("tenant-", number)
		for queue.HasCapacity(PriorityBulk, tenant) {
			queue.Push(PriorityBulk, tenant, 0)
		}
		if length := queue.CountTenant(PriorityBulk, tenant); length != MaxTenantLength {
			t.Fatalf("%s queued %d requests, expected %d", tenant, length, MaxTenantLength)
		}
	}
	for queue.HasCapacity(PriorityBulk, "new") {
		queue.Push(PriorityBulk, "new", 0)
	}
	if length := queue.CountTenant(PriorityBulk, "new"); length != ReservedLength {
		t.Errorf("a new tenant queued %d requests, expected %d", length, ReservedLength)
	}
	if !queue.HasCapacity(PriorityLive, "tenant-0") {
		t.Error("bulk requests consumed the capacity for live requests")
	}
}

func TestEveryRequestThatIsNotRemovedIsServedOnceInTenantOrder(t *testing.T) {
	type key struct {
		priority Priority
		tenant   string
	}
	rapid.Check(t, func(t *rapid.T) {
		var queue Queue[int]
		var keys []key
		var entries []*Entry[int]
		expected := make(map[key][]int)
		for number := range rapid.IntRange(0, 100).Draw(t, "count") {
			k := key{Priority(rapid.IntRange(0, priorityCount-1).Draw(t, "priority")),
				rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "tenant")}
			keys, entries = append(keys, k), append(entries, queue.Push(k.priority, k.tenant, number))
		}
		for number, entry := range entries {
			if rapid.Bool().Draw(t, "remove") {
				entry.Remove()
			} else {
				expected[keys[number]] = append(expected[keys[number]], number)
			}
		}
		actual := make(map[key][]int)
		for number, found := queue.Pop(); found; number, found = queue.Pop() {
			actual[keys[number]] = append(actual[keys[number]], number)
		}
		for _, k := range keys {
			if !slices.Equal(actual[k], expected[k]) {
				t.Fatalf("%v was served %v, expected %v", k, actual[k], expected[k])
			}
		}
		if queue.Count() != 0 {
			t.Fatalf("Count is %d after the last Pop, expected 0", queue.Count())
		}
	})
}
