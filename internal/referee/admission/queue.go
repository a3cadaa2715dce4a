// Package admission decides which requests become sessions, and when. Queue orders waiting requests
// fairly, and Limiter bounds the number of open sessions. Both are deterministic and have no clock.
package admission

import "container/list"

// Priority is the class of a request.
type Priority uint8

// The priorities, from highest to lowest.
const (
	// PriorityLive is a request for which a client waits.
	PriorityLive Priority = iota
	// PriorityRepair is a reshare that the referee starts by itself.
	PriorityRepair
	// PriorityBulk is a request that its client marked as low priority.
	PriorityBulk

	priorityCount = 3
)

// Queue limits, per priority.
const (
	// MaxTenantLength is the most requests of one tenant.
	MaxTenantLength = 4096
	// MaxLength is the most requests of all tenants. A tenant with fewer than ReservedLength may exceed it.
	MaxLength = 16384
	// ReservedLength is the number of requests that a tenant may always queue.
	ReservedLength = 64
)

// rotationLength is the number of removals in which each lower priority is served first once, so that none starves.
const rotationLength = 16

// Queue serves priorities in order, the tenants of one priority round-robin, and one tenant's requests
// in order of arrival. The zero value is empty.
type Queue[T any] struct {
	classes      [priorityCount]class[T]
	removalCount int
}

type class[T any] struct {
	tenants map[string]*tenantQueue[T]
	// roundRobin holds the *tenantQueue of each tenant with requests. The front is served next.
	roundRobin list.List
	length     int
}

type tenantQueue[T any] struct {
	name              string
	roundRobinElement *list.Element
	entries           list.List
}

// Entry is a queued request.
type Entry[T any] struct {
	value   T
	class   *class[T]
	tenant  *tenantQueue[T]
	element *list.Element
}

// HasCapacity reports whether the limits allow another request of tenant.
func (q *Queue[T]) HasCapacity(priority Priority, tenant string) bool {
	length := q.CountTenant(priority, tenant)
	return length < ReservedLength || length < MaxTenantLength && q.classes[priority].length < MaxLength
}

// Push appends a request. It does not check HasCapacity, so that an accepted request can be queued again.
func (q *Queue[T]) Push(priority Priority, tenant string, value T) *Entry[T] {
	c := &q.classes[priority]
	queue := c.tenants[tenant]
	if queue == nil {
		if c.tenants == nil {
			c.tenants = make(map[string]*tenantQueue[T])
		}
		queue = &tenantQueue[T]{name: tenant}
		queue.roundRobinElement = c.roundRobin.PushBack(queue)
		c.tenants[tenant] = queue
	}
	entry := &Entry[T]{value: value, class: c, tenant: queue}
	entry.element = queue.entries.PushBack(entry)
	c.length++
	return entry
}

// PushFront is Push for a request that was dequeued before. It precedes the tenant's others.
func (q *Queue[T]) PushFront(priority Priority, tenant string, value T) *Entry[T] {
	entry := q.Push(priority, tenant, value)
	entry.tenant.entries.MoveToFront(entry.element)
	return entry
}

// Pop removes and returns the next request, or reports false if the queue is empty.
func (q *Queue[T]) Pop() (T, bool) {
	preferred := PriorityLive
	if index := (q.removalCount + 1) % rotationLength; index < priorityCount {
		preferred = Priority(index)
	}
	for _, priority := range [...]Priority{preferred, PriorityLive, PriorityRepair, PriorityBulk} {
		c := &q.classes[priority]
		if c.length == 0 {
			continue
		}
		queue := c.roundRobin.Front().Value.(*tenantQueue[T])
		c.roundRobin.MoveToBack(queue.roundRobinElement)
		entry := queue.entries.Front().Value.(*Entry[T])
		entry.Remove()
		q.removalCount++
		return entry.value, true
	}
	var zero T
	return zero, false
}

// Remove deletes a request that is still queued.
func (e *Entry[T]) Remove() {
	e.tenant.entries.Remove(e.element)
	e.class.length--
	if e.tenant.entries.Len() == 0 {
		e.class.roundRobin.Remove(e.tenant.roundRobinElement)
		delete(e.class.tenants, e.tenant.name)
	}
}

// Count returns the number of requests.
func (q *Queue[T]) Count() (count int) {
	for priority := range q.classes {
		count += q.classes[priority].length
	}
	return count
}

// CountTenant returns the number of requests of one tenant with one priority.
func (q *Queue[T]) CountTenant(priority Priority, tenant string) int {
	if queue := q.classes[priority].tenants[tenant]; queue != nil {
		return queue.entries.Len()
	}
	return 0
}
