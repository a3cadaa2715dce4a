package scheduler

import (
	"container/list"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// Bounds of the limit, in unanimous sessions on a local network.
const (
	MinLimit     = 8
	InitialLimit = 32
	MaxLimit     = 2048
)

const (
	// unitsPerSession makes weights integers, so that their sums return to zero.
	unitsPerSession = 1024
	// roundTripCount is the most round trips in sequence that a permit covers.
	roundTripCount = 6
	// localDuration is that of typical work on a saturated local network.
	localDuration = 300 * time.Millisecond
	// At smallLimit, the targets are twice as long.
	smallLimit = 32
	// relaxedTargetFactor scales the targets while cores are idle, and while no small flow would gain from short queues.
	// Longer ones make larger batches, but may not stretch the work of a busy cluster beyond maxRelaxedDuration.
	relaxedTargetFactor = 3
	maxRelaxedDuration  = 700 * time.Millisecond
	// Queues shorten for a small flow as the mean CPU utilization of about utilizationReportCount reports rises from
	// busyPercent to shortQueuePercent.
	shortQueuePercent      = 95
	utilizationReportCount = 10
	// A permit stops counting after expiryTimeout and its round trips, so that stalled work cannot block all other.
	expiryTimeout = 3 * time.Second
	// maxOverdraftFactor bounds, relative to the limit, the work that flows below their fair share may add.
	maxOverdraftFactor = 2
	// A flow with at most smallFlowSize permits is small.
	smallFlowSize = 4
	// smallFlowTimeout is how long the limiter expects another request after that of a small flow.
	smallFlowTimeout = time.Minute
)

// Cost describes one kind of work.
type Cost struct {
	// Weight is the CPU time per second of the work, relative to that of a unanimous session.
	Weight int
	// Target is the duration on a local network at which the cluster is saturated, with little queueing.
	Target time.Duration
}

// Work is what a permit allows.
type Work struct {
	// Flow is the unit of fairness, such as the signatures of one tenant.
	Flow string
	Cost Cost
	// CanStart, if set, is a condition beside the limit. While it is false, the work blocks its flow's queue.
	CanStart func() bool
}

func (w *Work) isStartAllowed() bool { return w.CanStart == nil || w.CanStart() }

// Limiter bounds the sum of the weights of all running work, so that the cluster is saturated and little more.
//
// On a saturated cluster, latency is proportional to concurrency (Little's law). Each permit that ends before its
// target therefore raises the limit by up to its weight, and each later one lowers it.
type Limiter struct {
	loop eventloop.Loop
	load Load
	// deferStep runs a function after the caller's step.
	deferStep func(func())
	limit     int
	total     usage
	flows     map[string]*usage
	queue     queue
	// running holds each running *Permit, oldest first.
	running list.List
	// smallFlowDeadline is set when work of a small flow ends while larger flows queue.
	smallFlowDeadline            time.Duration
	meanUtilization              float64
	speculation                  speculationLimit
	pauses                       pauseAllowance
	isDispatchPending, isStopped bool
}

// usage is that of one flow, or of all.
type usage struct {
	running, reserved int
	// permitCount counts the permits that have not ended.
	permitCount int
}

type permitState uint8

const (
	stateEnded permitState = iota
	stateQueued
	stateRunning
	stateReserved
	statePaused
)

// Permit is a share of the limit, or a position in the queue for one.
type Permit struct {
	Work
	limiter *Limiter
	flow    *usage
	state   permitState
	// priority and start are those of a queued permit.
	priority Priority
	start    func()
	weight   int
	// startTime is postponed by the duration of a pause, which began at pauseTime.
	startTime, pauseTime time.Duration
	// element is the permit's position in its flow's queue, or in Limiter.running.
	element *list.Element
}

// NewLimiter returns a limiter at InitialLimit. It starts queued work only within a function that it passes to
// deferStep.
func NewLimiter(loop eventloop.Loop, load Load, deferStep func(func())) *Limiter {
	return &Limiter{loop: loop, load: load, deferStep: deferStep, limit: InitialLimit * unitsPerSession,
		flows: make(map[string]*usage), speculation: speculationLimit{limit: initialSpeculationLimit}}
}

// Stop ends the starting of queued work.
func (l *Limiter) Stop() { l.isStopped = true }

// GetLimit returns the limit in unanimous sessions on a local network.
func (l *Limiter) GetLimit() int { return l.limit / unitsPerSession }

// RecordUtilization must be called with each measurement of the CPU utilization of the cluster's busiest role.
func (l *Limiter) RecordUtilization(percent int) {
	l.meanUtilization += (float64(percent) - l.meanUtilization) / utilizationReportCount
	l.speculation.adjustLimit(percent, l.queue.countBacklog() > 0)
	l.scheduleDispatch()
}

// HasWork reports whether any permit has not ended.
func (l *Limiter) HasWork() bool { return l.total.permitCount > 0 }

// EstimateWait returns how long the cluster needs for workCount pieces of work with cost.
func (l *Limiter) EstimateWait(cost Cost, workCount int) time.Duration {
	return cost.Target * time.Duration(workCount*cost.Weight) / time.Duration(l.GetLimit())
}

func (l *Limiter) newPermit(work Work) *Permit {
	if l.flows[work.Flow] == nil {
		l.flows[work.Flow] = new(usage)
	}
	return &Permit{Work: work, limiter: l, flow: l.flows[work.Flow]}
}

// computeCapacity adds the work that is in transit to the limit, which therefore does not depend on the distance.
func (l *Limiter) computeCapacity() int {
	return int(time.Duration(l.limit) * (localDuration + l.computeTransitTime()) / localDuration)
}

// computeTransitTime is zero on a local network.
func (l *Limiter) computeTransitTime() time.Duration {
	return roundTripCount * l.load.GetDistance().Truncate(delayPerTask)
}

// setState keeps the sums in line with the states of the permits.
func (p *Permit) setState(state permitState, weight int) {
	p.addUsage(-1)
	p.state, p.weight = state, weight
	p.addUsage(1)
}

func (p *Permit) addUsage(sign int) {
	if p.state == stateRunning && p.priority == PrioritySpeculation {
		p.limiter.speculation.runningCount += sign
	}
	if p.state == statePaused {
		p.limiter.pauses.pausedWeight += sign * p.weight
	}
	for _, u := range [...]*usage{p.flow, &p.limiter.total} {
		switch p.state {
		case stateEnded:
			continue
		case stateRunning:
			u.running += sign * p.weight
		default:
			u.reserved += sign * p.weight
		}
		u.permitCount += sign
	}
}

// EnqueueWork returns a permit that waits. The limiter calls start, in a later step, once it runs.
func (l *Limiter) EnqueueWork(work Work, priority Priority, start func()) *Permit {
	p := l.newPermit(work)
	p.priority, p.start = priority, start
	p.setState(stateQueued, 0)
	l.queue.push(p)
	l.scheduleDispatch()
	return p
}

// AcquirePermit returns a running permit even beyond the limit, for work that is too far advanced to wait.
func (l *Limiter) AcquirePermit(work Work) *Permit {
	p := l.newPermit(work)
	l.runPermit(p)
	return p
}

// ReserveCapacity makes new requests, but no due work, leave room for work that will follow with the given probability.
func (l *Limiter) ReserveCapacity(work Work, probability float64) *Permit {
	p := l.newPermit(work)
	p.setState(stateReserved, int(probability*float64(work.Cost.Weight*unitsPerSession)))
	return p
}

// CanRunDue reports whether work with PriorityDue would start at once.
func (l *Limiter) CanRunDue(work Work) bool { return l.canRun(&work, PriorityDue) }

func (l *Limiter) getUsage(flow string) usage {
	if u := l.flows[flow]; u != nil {
		return *u
	}
	return usage{}
}

// canRun lets the urgent work of a flow below its fair share exceed the limit. The larger flows then wait for longer.
func (l *Limiter) canRun(work *Work, priority Priority) bool {
	flow, capacity := l.getUsage(work.Flow), l.computeCapacity()
	if priority == PrioritySpeculation {
		return l.canSpeculate(flow) && l.canRun(work, PriorityDue)
	}
	// The allowance is for paused work, so it raises no overdraft of running work.
	totalLoad, flowLoad, canOverdraw := l.total.running, flow.running, l.total.running < maxOverdraftFactor*capacity
	if priority != PriorityDue {
		totalLoad, flowLoad = totalLoad+l.total.reserved, flowLoad+flow.reserved
		capacity += l.pauses.allowance
	}
	isBelowShare := flowLoad*len(l.flows) < capacity && canOverdraw
	return (totalLoad < capacity || isBelowShare && priority <= PriorityLive) && work.isStartAllowed()
}

func (l *Limiter) runPermit(p *Permit) {
	p.setState(stateRunning, p.Cost.Weight*unitsPerSession)
	p.startTime, p.element = l.loop.Now(), l.running.PushBack(p)
}

func (l *Limiter) scheduleDispatch() {
	if !l.isDispatchPending && l.queue.length > 0 {
		l.isDispatchPending = true
		l.deferStep(l.dispatchWork)
	}
}

func (l *Limiter) dispatchWork() {
	for !l.isStopped {
		p := l.queue.pop(func(p *Permit) bool { return l.canRun(&p.Work, p.priority) })
		if p == nil {
			break
		}
		l.runPermit(p)
		p.start()
	}
	l.isDispatchPending = false
}

// HandleTick must be called periodically. It expires stalled permits, and starts the work whose CanStart has changed.
func (l *Limiter) HandleTick() {
	for l.running.Len() > 0 {
		oldest := l.running.Front().Value.(*Permit)
		if l.loop.Now()-oldest.startTime < expiryTimeout+2*l.computeTransitTime() {
			break
		}
		oldest.Release()
	}
	l.pauses.updateAllowance(l.loop.Now(), l.limit)
	l.scheduleDispatch()
}

// IsQueued reports whether the permit still waits. Like the methods below, it accepts a nil or an ended permit.
func (p *Permit) IsQueued() bool { return p != nil && p.state == stateQueued }

// Release ends a permit whose work is complete. The duration of a running one adjusts the limit.
func (p *Permit) Release() {
	if p != nil && p.state == stateRunning {
		p.limiter.adjustLimit(p)
	}
	p.Cancel()
}

// Cancel ends a permit in any state. Its duration says nothing about the load.
func (p *Permit) Cancel() {
	if p == nil || p.state == stateEnded {
		return
	}
	l := p.limiter
	if p.state == stateQueued {
		l.queue.remove(p)
	}
	if p.state == stateRunning {
		l.running.Remove(p.element)
	}
	p.setState(stateEnded, 0)
	if p.flow.permitCount == 0 {
		delete(l.flows, p.Flow)
	}
	l.scheduleDispatch()
}

// adjustLimit changes only a limit of which a third is in use, because the latency says nothing about any other.
func (l *Limiter) adjustLimit(p *Permit) {
	if p.flow.permitCount <= smallFlowSize && l.queue.countBacklog() > smallFlowSize {
		l.smallFlowDeadline = l.loop.Now() + smallFlowTimeout
	}
	capacity := l.computeCapacity() + l.pauses.allowance
	if 3*(l.total.running+l.total.reserved) < capacity {
		return
	}
	target, transitTime := l.computeTarget(p.Cost), l.computeTransitTime()
	// Per generation of permits, the limit nearly doubles with idle cores. Otherwise it changes by half of the relative
	// error of the whole duration, because larger steps oscillate.
	scale := target
	if l.load.IsBusy() {
		scale = 2 * (target + transitTime)
	}
	latency := max(l.loop.Now()-p.startTime-transitTime, 0)
	step := time.Duration(p.weight*l.limit/capacity) * max(target-latency, -scale/2) / scale
	l.limit = min(max(l.limit+int(step), MinLimit*unitsPerSession), MaxLimit*unitsPerSession)
}

// computeTarget returns the duration at which work with cost changes the limit in neither direction.
func (l *Limiter) computeTarget(cost Cost) time.Duration {
	// The work itself takes longer on a cluster that can run little of it at once.
	target := cost.Target + cost.Target*smallLimit*unitsPerSession/time.Duration(l.limit)
	transitTime := l.computeTransitTime()
	if !l.load.IsBusy() { // On a wide network, the grace periods for a slow member last as long as the transit.
		return relaxedTargetFactor*target + transitTime - l.scaleByUtilization(transitTime, 0, backlogPercent)
	}
	extension := max(min(relaxedTargetFactor*target, maxRelaxedDuration-transitTime)-target, 0)
	if l.loop.Now() < l.smallFlowDeadline {
		extension -= l.scaleByUtilization(extension, busyPercent, shortQueuePercent)
	}
	return target + extension
}

// scaleByUtilization returns 0 up to a mean utilization of lowPercent, and all of duration from highPercent.
func (l *Limiter) scaleByUtilization(duration time.Duration, lowPercent, highPercent float64) time.Duration {
	return time.Duration(float64(duration) * min(max((l.meanUtilization-lowPercent)/(highPercent-lowPercent), 0), 1))
}
