package scheduler

import (
	"slices"
	"time"
)

const (
	// A flow keeps its latest maxCallerTimeoutCount distinct timeouts, each for callerTimeoutLifetime.
	maxCallerTimeoutCount, callerTimeoutLifetime = 8, 30 * time.Second
	// callerTimeoutTolerance covers the spread of one timeout, and the response after the work.
	callerTimeoutTolerance = 500 * time.Millisecond
	// Work needs durationMarginFactor times the recent duration before its caller's timeout.
	durationMarginFactor = 2
)

// callerTimeout is the age at which a request has lost its caller. It is observed, because a caller need not send its
// deadline. See journal/bugs/abandoned-creates-displace-waiting-ones.md.
type callerTimeout struct{ age, expiry time.Duration }

// Suspend keeps a queued permit from starting, and from counting toward the queue's limits.
func (p *Permit) Suspend() {
	if p.IsQueued() && !p.isSuspended {
		p.isSuspended = true
		p.limiter.queue.remove(p)
	}
}

// Resume returns a suspended permit to its position in the queue.
func (p *Permit) Resume() {
	if p.IsQueued() && p.isSuspended {
		p.isSuspended = false
		p.limiter.queue.push(p)
		p.limiter.scheduleDispatch()
	}
}

// RecordCallerTimeout notes that the permit's last caller has left at cancelTime.
func (p *Permit) RecordCallerTimeout(cancelTime time.Duration) {
	if p == nil || p.state == stateEnded || !p.hasClient() || cancelTime < p.arrivalTime {
		return
	}
	l, age := p.limiter, cancelTime-p.arrivalTime
	timeouts := slices.DeleteFunc(l.callerTimeouts[p.Flow], func(t callerTimeout) bool {
		return (t.age - age).Abs() < callerTimeoutTolerance
	})
	timeouts = append(timeouts, callerTimeout{age, l.loop.Now() + callerTimeoutLifetime})
	l.callerTimeouts[p.Flow] = timeouts[max(len(timeouts)-maxCallerTimeoutCount, 0):]
}

func (p *Permit) hasClient() bool { return p.priority == PriorityLive || p.priority == PriorityBulk }

// skipExpiringPermits returns the first permit from p on in its flow's queue whose work would end before a recent
// timeout, or else the newest. A caller that has outlasted a timeout regains its turn, so none starves.
func (p *Permit) skipExpiringPermits() *Permit {
	l, now := p.limiter, p.limiter.loop.Now()
	timeouts := slices.DeleteFunc(l.callerTimeouts[p.Flow], func(t callerTimeout) bool { return t.expiry <= now })
	if len(timeouts) == 0 {
		delete(l.callerTimeouts, p.Flow)
		return p
	}
	l.callerTimeouts[p.Flow] = timeouts
	duration := time.Duration(l.controller.recent.getLateness() * float64(p.computeTarget(l.computeTransitTime())))
	for p.hasClient() && p.element.Next() != nil && slices.ContainsFunc(timeouts, func(t callerTimeout) bool {
		remaining := p.arrivalTime + t.age - now
		return remaining > -callerTimeoutTolerance && remaining < durationMarginFactor*duration+callerTimeoutTolerance
	}) {
		p = p.element.Next().Value.(*Permit)
	}
	return p
}
