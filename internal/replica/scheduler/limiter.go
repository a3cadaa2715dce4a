package scheduler

import (
	"container/list"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// roundTripCount is the most round trips in sequence that a permit covers.
	roundTripCount = 6
	// localDuration is that of typical work on a busy local network.
	localDuration = 300 * time.Millisecond
	// Work is overdue at overdueFactor times its target or the base's goal, or at refusalFactor times if it is refusable.
	overdueFactor, refusalFactor = 8, 2
	// maxPacingLead is the time for which paced work may start at once. It covers two calls of HandleTick.
	maxPacingLead = 100 * time.Millisecond
	// maxOverdraftFactor bounds, relative to its share of the limit, the work of a class whose flows are below theirs.
	maxOverdraftFactor = 2
)

// Cost describes one class of work. Classes get equal shares of the limit, whatever their numbers of flows.
type Cost struct {
	// Class distinguishes classes whose other fields are equal.
	Class string
	// Weight is the CPU time per second of the work, relative to that of a session.
	Weight int
	// Target is the duration that the work may take on a saturated local network. A short one makes a class fill only
	// the spare capacity, and keeps the queues short for the others.
	Target time.Duration
}

// Work is what a permit allows.
type Work struct {
	// Flow is the unit of fairness within a class, such as the signatures of one tenant.
	Flow string
	Cost Cost
	// IsRefusable is set if a client can make nodes refuse the work. Until it completes, its lateness shows no queue.
	IsRefusable bool
	// IsBackground limits the work to the processor time that live requests leave.
	IsBackground bool
	// CanStart, if set, is a condition beside the limit. While it is false, the work blocks its flow's queue.
	CanStart func() bool
}

func (w *Work) isStartAllowed() bool { return w.CanStart == nil || w.CanStart() }

// Limiter bounds the sum of the weights of all running work, so that the cluster is saturated and little more.
//
// A permit counts until its work ends. Overdue work is probably waiting for a node that will not answer, so it counts
// only against its own flow, unless the cluster is congested.
type Limiter struct {
	loop eventloop.Loop
	load Load
	// deferStep runs a function after the caller's step.
	deferStep  func(func())
	controller controller
	background backgroundPacer
	total      usage
	classes    map[Cost]*classUsage
	queue      queue
	// callerTimeouts holds, by flow, the ages at which requests have recently lost their callers.
	callerTimeouts map[string][]callerTimeout
	// running holds each *Permit in stateRunning.
	running list.List
	// nextStartTime spaces the starts of work that takes longer than its target, which would otherwise move in waves.
	nextStartTime                             time.Duration
	isCongested, isDispatchPending, isStopped bool
}

// usage is that of one flow, of one class, or of all.
type usage struct {
	// weight is that of the started permits, of which overdueWeight is a part.
	weight, overdueWeight int
	// permitCount counts the permits that have not ended.
	permitCount int
}

type classUsage struct {
	usage
	flows map[string]*usage
}

type permitState uint8

const (
	stateEnded permitState = iota
	stateQueued
	stateRunning
	stateOverdue
)

// Permit is a share of the limit, or a position in the queue for one.
type Permit struct {
	Work
	limiter *Limiter
	class   *classUsage
	flow    *usage
	state   permitState
	// priority and start are those of a queued permit.
	priority Priority
	start    func()
	// isSuspended is set while a queued permit is not in its flow's queue.
	isSuspended            bool
	arrivalTime, startTime time.Duration
	// startLoad is the weight of all started work at startTime.
	startLoad int
	// startPhase is the controller's phase at startTime.
	startPhase int
	// element is the permit's position in its flow's queue, or in Limiter.running.
	element *list.Element
}

// NewLimiter returns a limiter at limit, but at least at InitialLimit. It starts queued work only within a function
// that it passes to deferStep.
func NewLimiter(loop eventloop.Loop, load Load, limit int, deferStep func(func())) *Limiter {
	l := &Limiter{loop: loop, load: load, deferStep: deferStep, classes: make(map[Cost]*classUsage),
		callerTimeouts: make(map[string][]callerTimeout)}
	l.controller.setLimit(float64(max(limit, InitialLimit)))
	l.background.rate = initialBackgroundRate
	return l
}

// Stop ends the starting of queued work.
func (l *Limiter) Stop() { l.isStopped = true }

// GetLimit returns the limit in sessions on a local network.
func (l *Limiter) GetLimit() int { return int(l.controller.limit) }

// Condition describes the limiter's inputs, in percent. The lateness and its goal are relative to the work's target.
type Condition struct{ UtilizationPercent, LatenessPercent, GoalPercent int }

// GetCondition returns the values that explain the limit's changes.
func (l *Limiter) GetCondition() Condition {
	c := &l.controller
	return Condition{c.utilizationPercent, int(100 * c.recent.getLateness()), int(100 * c.getGoal())}
}

// RecordUtilization must be called with each measurement of the utilization of the cluster's busiest resource.
func (l *Limiter) RecordUtilization(percent int) {
	l.controller.recordUtilization(percent)
	l.isCongested = IsSaturated(percent, l.isCongested)
}

// RecordPoolUtilization must follow each call of RecordUtilization, with the utilization of the median operator.
func (l *Limiter) RecordPoolUtilization(percent int) {
	l.background.recordUtilization(float64(l.controller.utilizationPercent), float64(percent))
	l.controller.poolPercent += (float64(percent) - l.controller.poolPercent) / 2
}

// HasWork reports whether any permit has not ended.
func (l *Limiter) HasWork() bool { return l.total.permitCount > 0 }

// EstimateWait returns how long the cluster needs for workCount pieces of work with cost.
func (l *Limiter) EstimateWait(cost Cost, workCount int) time.Duration {
	return cost.Target * time.Duration(workCount*cost.Weight) / time.Duration(l.GetLimit())
}

// computeCapacity adds the work that is in transit to the limit, which therefore does not depend on the distance.
func (l *Limiter) computeCapacity() int {
	l.controller.capacityFactor = float64(localDuration+l.computeTransitTime()) / float64(localDuration)
	return int(l.controller.getCapacity())
}

// computeTransitTime is zero on a local network.
func (l *Limiter) computeTransitTime() time.Duration {
	return roundTripCount * l.load.GetDistance().Truncate(delayPerTask)
}

// setState keeps the sums in line with the states of the permits.
func (p *Permit) setState(state permitState) {
	p.addUsage(-1)
	p.state = state
	p.addUsage(1)
}

func (p *Permit) addUsage(sign int) {
	if p.IsBackground && p.state == stateRunning {
		p.limiter.background.weight += sign * p.Cost.Weight
	}
	for _, u := range [...]*usage{p.flow, &p.class.usage, &p.limiter.total} {
		if p.state >= stateQueued {
			u.permitCount += sign
		}
		if p.state >= stateRunning {
			u.weight += sign * p.Cost.Weight
		}
		if p.state == stateOverdue {
			u.overdueWeight += sign * p.Cost.Weight
		}
	}
}

// EnqueueWork returns a permit that waits. The limiter calls start, in a later step, once it runs.
func (l *Limiter) EnqueueWork(work Work, priority Priority, start func()) *Permit {
	if l.classes[work.Cost] == nil {
		l.classes[work.Cost] = &classUsage{flows: make(map[string]*usage)}
	}
	class := l.classes[work.Cost]
	if class.flows[work.Flow] == nil {
		class.flows[work.Flow] = new(usage)
	}
	p := &Permit{Work: work, limiter: l, class: class, flow: class.flows[work.Flow], priority: priority, start: start,
		arrivalTime: l.loop.Now()}
	if priority == PriorityLive {
		l.background.clientActivityEnd = l.loop.Now() + clientActivityTimeout
	}
	p.setState(stateQueued)
	l.queue.push(p)
	l.scheduleDispatch()
	return p
}

// computeLoad returns the weight that delays other flows.
func (l *Limiter) computeLoad(u *usage) int {
	if l.isCongested {
		return u.weight
	}
	return u.weight - u.overdueWeight
}

// canRun lets the urgent work of a flow below its fair share exceed the limit. The larger flows then wait for longer.
func (l *Limiter) canRun(p *Permit, capacity int) bool {
	classCount := len(l.classes)
	hasRoom := l.computeLoad(&l.total) < capacity && p.flow.weight < capacity
	canOverdraw := p.priority <= PriorityLive && p.flow.weight*len(p.class.flows)*classCount < capacity &&
		l.computeLoad(&p.class.usage)*classCount < maxOverdraftFactor*capacity
	isPaced := l.nextStartTime > l.loop.Now()+maxPacingLead && (p.flow.weight > 0 || p.priority > PriorityLive)
	return (hasRoom || canOverdraw) && !isPaced && p.isStartAllowed() && (!p.IsBackground || l.canStartBackground())
}

func (l *Limiter) scheduleDispatch() {
	if !l.isDispatchPending && l.queue.length > 0 {
		l.isDispatchPending = true
		l.deferStep(l.dispatchWork)
	}
}

func (l *Limiter) dispatchWork() {
	for capacity := l.computeCapacity() - l.controller.computeQueuePenalty(); !l.isStopped; {
		p := l.queue.pop(func(p *Permit) bool { return l.canRun(p, capacity) })
		if p == nil {
			break
		}
		p.setState(stateRunning)
		p.startTime, p.startLoad, p.element = l.loop.Now(), l.total.weight, l.running.PushBack(p)
		p.startPhase = l.controller.phase
		excessLateness := max(min(l.controller.base.lateness, l.controller.recent.completed.first)-1, 0)
		// The intervals of starts that canRun exempts from pacing must not accumulate.
		l.nextStartTime = min(max(l.nextStartTime, p.startTime), p.startTime+maxPacingLead) +
			time.Duration(excessLateness*float64(p.Cost.Target)*float64(p.Cost.Weight)/float64(capacity))
		if p.IsBackground {
			l.background.recordStart(p.Cost.Weight, p.startTime)
		}
		p.start()
	}
	l.isDispatchPending = false
}

// HandleTick must be called periodically. It finds the late work, and starts that whose CanStart has changed.
func (l *Limiter) HandleTick() {
	c := &l.controller
	transitTime, goal := l.computeTransitTime(), c.getGoal()
	scale := max(1, queueFactor*c.base.lateness)
	var late latenessMoments
	var queuedCount int
	var punctualCount, earlierWeight float64
	for element := l.running.Front(); element != nil; {
		p := element.Value.(*Permit)
		element = element.Next()
		if p.startPhase != c.phase && !p.IsRefusable {
			earlierWeight += float64(p.Cost.Weight)
		}
		switch lateness := p.computeLateness(transitTime); {
		case lateness >= overdueFactor*scale || p.IsRefusable && lateness >= refusalFactor*scale:
			p.markOverdue()
		case lateness <= goal || p.IsRefusable:
			punctualCount++
		default:
			if lateness > queuedFactor*goal {
				queuedCount++
			}
			late.first, late.second = late.first+lateness, late.second+lateness*lateness
		}
	}
	c.recent.late = latenessMoments{late.first / max(punctualCount, 1), late.second / max(punctualCount, 1)}
	c.recent.queuedCount = queuedCount
	if c.probe != nil {
		c.probe.earlierWeight = earlierWeight
	}
	l.scheduleDispatch()
}

func (p *Permit) markOverdue() {
	l := p.limiter
	if l.isLimitInUse() && l.isCongested {
		l.controller.penalizeOverdueWork(float64(p.Cost.Weight))
	}
	l.running.Remove(p.element)
	p.setState(stateOverdue)
}

// IsQueued reports whether the permit still waits. Like the methods below, it accepts a nil or an ended permit.
func (p *Permit) IsQueued() bool { return p != nil && p.state == stateQueued }

// RecordCommit must be called when the record that opens the permit's session has been committed.
func (p *Permit) RecordCommit() {
	if p != nil && p.state >= stateRunning {
		p.limiter.controller.recordCommit(p.computeLateness(p.limiter.computeTransitTime()))
	}
}

// Release ends a permit whose work is complete. The duration of a started one adjusts the limit.
func (p *Permit) Release() {
	if p != nil && p.state >= stateRunning {
		l := p.limiter
		if p.IsBackground {
			l.background.recordDuration(l.loop.Now() - p.startTime)
		}
		l.controller.addSample(sample{weight: float64(p.Cost.Weight), startLoad: float64(p.startLoad),
			endLoad: float64(l.total.weight), startTime: p.startTime, endTime: l.loop.Now(),
			lateness: p.computeLateness(l.computeTransitTime()), phase: p.startPhase, isLimitInUse: l.isLimitInUse(),
			hasBacklog: l.queue.length > 0})
	}
	p.Cancel()
}

// Cancel ends a permit in any state. Its duration says nothing about the load.
func (p *Permit) Cancel() {
	if p == nil || p.state == stateEnded {
		return
	}
	l := p.limiter
	if p.state == stateQueued && !p.isSuspended {
		l.queue.remove(p)
	}
	if p.state == stateRunning {
		l.running.Remove(p.element)
	}
	p.setState(stateEnded)
	if p.flow.permitCount == 0 {
		delete(p.class.flows, p.Flow)
	}
	if p.class.permitCount == 0 {
		delete(l.classes, p.Cost)
	}
	l.scheduleDispatch()
}

// isLimitInUse reports whether a third of the limit is in use. Latency says nothing about any other limit.
func (l *Limiter) isLimitInUse() bool { return 3*l.total.weight >= l.computeCapacity() }

// computeLateness returns the duration so far, divided by the target.
func (p *Permit) computeLateness(transitTime time.Duration) float64 {
	return float64(p.limiter.loop.Now()-p.startTime) / float64(p.computeTarget(transitTime))
}

// computeTarget allows half of Cost.Target to be spent in transit.
func (p *Permit) computeTarget(transitTime time.Duration) time.Duration {
	return max(p.Cost.Target, transitTime+p.Cost.Target/2)
}
