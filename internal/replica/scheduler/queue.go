package scheduler

import (
	"cmp"
	"container/list"
)

// Priority is the class of queued work.
type Priority int8

// The priorities, from highest to lowest.
const (
	// PriorityDue is work that an open session needs in order to close.
	PriorityDue Priority = iota - 1
	// PriorityLive is a request for which a client waits. It is the zero value.
	PriorityLive
	// PriorityRepair is a reshare that the referee starts by itself.
	PriorityRepair
	// PriorityBulk is a request that its client marked as low priority.
	PriorityBulk

	priorityCount = 4
)

// Limits of the queue, per priority.
const (
	// MaxFlowLength is the most requests of one flow.
	MaxFlowLength = 4096
	// MaxLength is the most requests of all flows. A flow with fewer than ReservedLength may exceed it.
	MaxLength = 16384
	// ReservedLength is the number of requests that a flow may always queue.
	ReservedLength = 64
)

// rotationLength is the number of requests among which each lower priority precedes PriorityLive once, so that none
// starves.
const rotationLength = 16

// queue serves priorities in order, the flows of one priority in turn, and one flow's work in order of arrival,
// except for that which would lose its caller.
type queue struct {
	classes [priorityCount]class
	// requestCount counts the requests that pop has removed.
	length, requestCount int
}

type class struct {
	flows map[string]*flowQueue
	// roundRobin holds the *flowQueue of each flow with work. The front is served next.
	roundRobin list.List
	length     int
}

type flowQueue struct {
	roundRobinElement *list.Element
	permits           list.List
}

func (q *queue) getClass(priority Priority) *class { return &q.classes[priority-PriorityDue] }

// CountQueued returns the number of permits of flow that wait with priority.
func (l *Limiter) CountQueued(flow string, priority Priority) int {
	if waiting := l.queue.getClass(priority).flows[flow]; waiting != nil {
		return waiting.permits.Len()
	}
	return 0
}

// CanEnqueue reports whether the queue's limits allow another request of flow. EnqueueWork does not check them, so
// that an accepted request can be queued again.
func (l *Limiter) CanEnqueue(flow string, priority Priority) bool {
	length := l.CountQueued(flow, priority)
	return length < ReservedLength || length < MaxFlowLength && l.queue.getClass(priority).length < MaxLength
}

// MoveToFront makes a queued permit precede the others of its flow and priority.
func (p *Permit) MoveToFront() {
	p.limiter.queue.getClass(p.priority).flows[p.Flow].permits.MoveToFront(p.element)
}

func (q *queue) push(p *Permit) {
	c := q.getClass(p.priority)
	waiting := c.flows[p.Flow]
	if waiting == nil {
		if c.flows == nil {
			c.flows = make(map[string]*flowQueue)
		}
		waiting = new(flowQueue)
		waiting.roundRobinElement = c.roundRobin.PushBack(waiting)
		c.flows[p.Flow] = waiting
	}
	p.element = waiting.permits.PushBack(p)
	previous := p.element.Prev()
	for previous != nil && previous.Value.(*Permit).arrivalTime > p.arrivalTime {
		previous = previous.Prev()
	}
	if previous == nil {
		waiting.permits.MoveToFront(p.element)
	} else {
		waiting.permits.MoveAfter(p.element, previous)
	}
	c.length++
	q.length++
}

// pop removes and returns the next permit, or nil. It skips each flow whose first permit does not satisfy canRun.
// On its turn, a lower priority takes the start of a live request even beyond the limit, because many live flows can
// overdraw the limit permanently.
func (q *queue) pop(canRun func(*Permit) bool) *Permit {
	preferred := PriorityLive
	if index := Priority((q.requestCount + 1) % rotationLength); index <= PriorityBulk {
		preferred = index
	}
	order := [...]Priority{PriorityDue, preferred, PriorityLive, PriorityRepair, PriorityBulk}
	for _, priority := range order {
		p := q.getClass(priority).findPermit(canRun)
		if p == nil {
			continue
		}
		if priority == PriorityLive && preferred != PriorityLive {
			p = cmp.Or(q.getClass(preferred).findPermit((*Permit).isStartAllowed), p)
		}
		if priority != PriorityDue {
			q.requestCount++
		}
		c := q.getClass(p.priority)
		c.roundRobin.MoveToBack(c.flows[p.Flow].roundRobinElement)
		p = p.skipExpiringPermits()
		q.remove(p)
		return p
	}
	return nil
}

// findPermit returns the first permit of the next flow that satisfies predicate, or nil.
func (c *class) findPermit(predicate func(*Permit) bool) *Permit {
	for element := c.roundRobin.Front(); element != nil; element = element.Next() {
		if p := element.Value.(*flowQueue).permits.Front().Value.(*Permit); predicate(p) {
			return p
		}
	}
	return nil
}

func (q *queue) remove(p *Permit) {
	c := q.getClass(p.priority)
	waiting := c.flows[p.Flow]
	waiting.permits.Remove(p.element)
	c.length--
	q.length--
	if waiting.permits.Len() == 0 {
		c.roundRobin.Remove(waiting.roundRobinElement)
		delete(c.flows, p.Flow)
	}
}
