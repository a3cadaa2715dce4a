package apiserver

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// slotPool bounds one kind of work over all callers. Each queueKey gets its slots in turn. See journal/work-bounds.md.
type slotPool struct {
	slotCount int
	// maxDuration is the time after which a holder's slots go to waiting calls, although its work continues. So work that
	// is long, or blocked on a disk or a mutex, cannot stop all other work.
	maxDuration time.Duration

	mutex sync.Mutex
	// holders lists each *slotCall that has its slots, the oldest first. usedCount is the sum of their weights.
	holders   list.List
	usedCount int
	// roundRobin lists the *slotQueue of each key in queues. The front is served next.
	roundRobin     list.List
	queues         map[queueKey]*slotQueue
	isTimerPending bool
}

// queueKey identifies the calls that wait in order of arrival.
type queueKey struct {
	quotaKey
	callKind
}

// callKind separates the calls that stop a thief from the other calls of their account, which the thief shares.
type callKind struct {
	// procedure is empty unless acceptsReservedSlot holds.
	procedure string
	// isVerified is set once the local ledger has accepted the call's objection.
	isVerified bool
}

func getQueueKey(ctx context.Context) queueKey {
	call := getCallMemory(ctx)
	return queueKey{call.key, call.kind}
}

// slotQueue holds the *slotCall of one key's waiting calls. Those that continue after a wait precede new ones.
type slotQueue struct {
	key             queueKey
	continuing, new list.List
}

// slotCall is one call's use of a slotPool, whose mutex guards it.
type slotCall struct {
	pool *slotPool
	key  queueKey
	// weight is its number of slots. It gets them while any slot is free.
	weight int
	// granted is closed when the waiting call gets its slots.
	granted chan struct{}
	// element is the call's position in holders or in its queue.
	element   *list.Element
	isHolder  bool
	grantTime time.Time
}

func newSlotPool(slotCount int, maxDuration time.Duration) *slotPool {
	return &slotPool{slotCount: slotCount, maxDuration: maxDuration, queues: make(map[queueKey]*slotQueue)}
}

// acquireSlots returns once the call of ctx has its slots, or ctx has ended. Both need a call of releaseSlots.
func (p *slotPool) acquireSlots(ctx context.Context, weight int) *slotCall {
	call := &slotCall{pool: p, key: getQueueKey(ctx), weight: weight}
	if granted := call.requestSlots(false); granted != nil {
		select {
		case <-granted:
		case <-ctx.Done():
		}
	}
	return call
}

// requestSlots returns nil if the call has its slots at once.
func (c *slotCall) requestSlots(isContinuing bool) (granted <-chan struct{}) {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.isHolder { // An inner RunBlocking has returned.
		return nil
	}
	if p.usedCount < p.slotCount {
		p.addHolder(c)
		return nil
	}
	queue := p.queues[c.key]
	if queue == nil {
		queue = &slotQueue{key: c.key}
		p.queues[c.key] = queue
		p.roundRobin.PushBack(queue)
	}
	calls := &queue.new
	if isContinuing {
		calls = &queue.continuing
	}
	c.element, c.granted = calls.PushBack(c), make(chan struct{})
	p.scheduleExpiry()
	return c.granted
}

// releaseSlots also withdraws a new call that waits. It does nothing after the slots have expired.
func (c *slotCall) releaseSlots() {
	p := c.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.isHolder {
		p.removeHolder(c)
		p.grantSlots()
	} else if queue := p.queues[c.key]; queue != nil {
		queue.new.Remove(c.element) // Remove ignores an element that is not in its list.
	}
}

// The remaining methods require p.mutex.

func (p *slotPool) addHolder(c *slotCall) {
	c.element, c.isHolder, c.grantTime = p.holders.PushBack(c), true, time.Now()
	p.usedCount += c.weight
}

func (p *slotPool) removeHolder(c *slotCall) {
	p.holders.Remove(c.element)
	c.isHolder = false
	p.usedCount -= c.weight
}

func (p *slotPool) getOldestHolder() *slotCall { return p.holders.Front().Value.(*slotCall) }

func (p *slotPool) grantSlots() {
	for p.usedCount < p.slotCount && p.roundRobin.Len() > 0 {
		queue := p.roundRobin.Front().Value.(*slotQueue)
		calls := &queue.continuing
		if calls.Len() == 0 {
			calls = &queue.new
		}
		if calls.Len() > 0 {
			call := calls.Remove(calls.Front()).(*slotCall)
			p.addHolder(call)
			close(call.granted)
		}
		if queue.continuing.Len()+queue.new.Len() > 0 {
			p.roundRobin.MoveToBack(p.roundRobin.Front())
		} else {
			p.roundRobin.Remove(p.roundRobin.Front())
			delete(p.queues, queue.key)
		}
	}
}

func (p *slotPool) scheduleExpiry() {
	if p.isTimerPending || p.roundRobin.Len() == 0 {
		return
	}
	p.isTimerPending = true
	time.AfterFunc(p.maxDuration-time.Since(p.getOldestHolder().grantTime), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for p.holders.Len() > 0 && time.Since(p.getOldestHolder().grantTime) >= p.maxDuration {
			p.removeHolder(p.getOldestHolder())
		}
		p.isTimerPending = false
		p.grantSlots()
		p.scheduleExpiry()
	})
}
