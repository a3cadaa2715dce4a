package signing

import "slices"

// slotQueue limits how many holders have a slot at once, and assigns slots in the order of the requests.
type slotQueue struct {
	freeCount int
	waiting   []*slot
}

// slot is one holder's position in a slotQueue. The zero value has none.
type slot struct {
	queue *slotQueue
	// start is nil once the slot is assigned.
	start func()
}

// requestSlot calls start once s has a slot, possibly before it returns.
func (q *slotQueue) requestSlot(s *slot, start func()) {
	s.queue, s.start, q.waiting = q, start, append(q.waiting, s)
	q.assignSlots()
}

func (q *slotQueue) assignSlots() {
	for q.freeCount > 0 && len(q.waiting) > 0 {
		next, start := q.waiting[0], q.waiting[0].start
		q.freeCount, q.waiting, next.start = q.freeCount-1, slices.Delete(q.waiting, 0, 1), nil
		start()
	}
}

func (s *slot) isRequested() bool { return s.queue != nil }

// releaseSlot frees the slot or withdraws the request for it, if there is one.
func (s *slot) releaseSlot() {
	q, isAssigned := s.queue, s.start == nil
	*s = slot{}
	switch {
	case q == nil:
	case isAssigned:
		q.freeCount++
		q.assignSlots()
	default:
		q.waiting = slices.DeleteFunc(q.waiting, func(other *slot) bool { return other == s })
	}
}
