package scheduler

import (
	"math"
	"time"
)

const (
	// The least goal falls from idlePoolGoal to busyPoolGoal between those utilizations of the pool. Beside an idle pool,
	// work waits for the replicas' batches, and more of it makes those cheaper.
	idlePoolGoal, busyPoolGoal       = 1.65, 1.15
	idlePoolPercent, busyPoolPercent = 55, BusyPercent
	// replicaGoal replaces idlePoolGoal if the busiest role's utilization is replicaMarginPercent above the pool's.
	replicaGoal, replicaMarginPercent = 2.0, 25
	// The goal is at least queueFactor times the base. Below emptyQueueFactor times, nothing queues.
	queueFactor, emptyQueueFactor = 1.35, 1.15
	// From idlePercent to saturationPercent, it is shortQueueFactor times the base, up to idlePoolGoal: a cluster that
	// turns busy lengthens its timers by more than queueFactor. See journal/admission-goodput.md.
	shortQueueFactor = 1.55
	// A sample counts as at most maxSampleFactor times the goal or the estimate, so that one outlier cannot dominate.
	maxSampleFactor = 3
	// From a lateness of bindingFactor times the goal, the base determines the limit.
	bindingFactor = 0.9
	// A base is valid for limits of at least minBaseRatio times its own load, and for baseLifetime generations. While
	// the work fills the cores, a probe can gain little, and busyBaseLifetime applies.
	minBaseRatio, baseLifetime, busyBaseLifetime = 1.5, 40, 160
	// The recent lateness covers a generation divided by recentWindowDivisor.
	recentWindowDivisor, sustainedGenerationCount = 4, 2
	// A lateness below changeFactor times the base shows a changed cluster.
	changeFactor = 0.8
	// A probe takes the samples of probeGenerationCount generations.
	probeGenerationCount = 1.5
	// Work still queues if half of the load completes more than minQueueingRate times as much as before.
	minQueueingRate = 0.8
	// The limit then falls further, by the lateness, but at most by maxQueueingDivisor.
	maxQueueingDivisor = 3
	// Below a utilization of lowPercent, a sudden lateness of jumpFactor times the goal is taken for a new base.
	lowPercent, jumpFactor = 50, 2.5
	// Above a mean utilization of saturationPercent, no higher limit can gain much.
	saturationPercent = 90
	// A cluster has spare capacity while nothing waits, and the lateness is below spareFactor times the least goal. For
	// onsetDuration after that, a limit that follows from the rate does not fall, and no probe starts: keys cost several
	// times as much until the dealers have pads for newly slow members.
	spareFactor, onsetDuration = 0.5, 6 * time.Second
	// meanReportCount is the number of load reports in the mean utilization.
	meanReportCount = 5
)

// base is the lateness without queueing, which timers, disks and slow members cause.
type base struct {
	// lateness follows the sustained one downward from initialLateness.
	lateness, initialLateness float64
	// load is the weight of the work that ran when it was measured. It is zero for a base that is unknown.
	load float64
	// age is in generations.
	age float64
	// hasIdleCores is set if the cluster was not busy then, so that no other programs explain a high utilization.
	hasIdleCores bool
	// isJump is set if it comes from detectJump, and isProbed if from a probe.
	isJump, isProbed bool
	// jumpTime is the latest time at which the cause of a jump can have begun. Earlier work was delayed only in part.
	jumpTime time.Duration
}

// probe measures the base at half of the limit.
type probe struct {
	// remainingWeight is that of the samples that it still needs.
	remainingWeight float64
	// earlierWeight is that of the work that started before the probe, and still runs.
	earlierWeight float64
	// startLateness and startRate, which is the load divided by the lateness, are those before the probe.
	startLateness, startRate float64
}

// baseEstimator supplies the controller's goal. A base that includes queueing stops the limit below minBaseRatio times
// the base's load, so a probe follows and corrects it.
type baseEstimator struct {
	// utilizationPercent is that of the cluster's busiest role, and meanPercent that of about a second.
	utilizationPercent int
	meanPercent        float64
	// poolPercent is the mean utilization of the median operator.
	poolPercent float64
	recent      latenessEstimator
	// sustained is the mean of recent over sustainedGenerationCount generations.
	sustained float64
	base      base
	// probe is nil unless one runs. phase counts the starts and the ends of probes.
	probe *probe
	phase int
	// lastPunctual is the sample within the goal that started last. jumpSampleCount counts the last that show a jump.
	lastPunctual    sample
	jumpSampleCount int
	// punctualRate is the load divided by the lateness, over a generation up to lastPunctual. It is zero if cores were
	// idle beside a backlog, which shows a hidden bottleneck.
	punctualRate float64
	// onsetEndTime is onsetDuration after the cluster last had spare capacity, and onsetCapacity that of then.
	onsetEndTime  time.Duration
	onsetCapacity float64
}

func (e *baseEstimator) recordUtilization(percent int) {
	e.utilizationPercent = percent
	e.meanPercent += (float64(percent) - e.meanPercent) / meanReportCount
}

// getPercent returns the utilization. Work that lasts for many reports moves in waves, so it needs the mean.
func (e *baseEstimator) getPercent() float64 {
	if e.base.lateness > jumpFactor {
		return e.meanPercent
	}
	return float64(e.utilizationPercent)
}

// isBusy is also true while one report is low because the work moves in a wave.
func (e *baseEstimator) isBusy() bool {
	return max(float64(e.utilizationPercent), e.meanPercent) >= BusyPercent
}

// getGoal returns the lateness at which the limit is stable.
func (e *baseEstimator) getGoal() float64 {
	goal := max(e.getLeastGoal(), queueFactor*e.base.lateness)
	if e.meanPercent >= idlePercent && e.meanPercent < saturationPercent {
		goal = max(goal, min(shortQueueFactor*e.base.lateness, idlePoolGoal))
	}
	return goal
}

func (e *baseEstimator) getLeastGoal() float64 {
	if e.poolPercent < idlePoolPercent && e.meanPercent >= max(idlePoolPercent, e.poolPercent+replicaMarginPercent) {
		return replicaGoal
	}
	busyness := (e.poolPercent - idlePoolPercent) / (busyPoolPercent - idlePoolPercent)
	return idlePoolGoal + (busyPoolGoal-idlePoolGoal)*min(max(busyness, 0), 1)
}

// getProbeFactor returns the part of the limit that may be used. It recovers gradually, so that no wave of work starts.
func (e *baseEstimator) getProbeFactor() float64 {
	switch {
	case e.probe != nil:
		return 0.5
	case e.base.isProbed:
		return min(0.5+0.5*e.base.age, 1)
	default:
		return 1
	}
}

func (e *baseEstimator) isAtBase(lateness float64) bool {
	return lateness < emptyQueueFactor*e.base.lateness && (!e.base.isJump || e.base.age >= 0.5)
}

func (e *baseEstimator) setBase(lateness, load float64) {
	e.base = base{lateness: lateness, initialLateness: lateness, load: load, hasIdleCores: !e.isBusy()}
}

// detectJump sets the base, and reports true, if all work has become late at the same load and cores are idle. That is
// the effect of slow disks, beside which a probe takes many seconds.
func (e *baseEstimator) detectJump(s sample) bool {
	if s.lateness <= e.getGoal() && s.startTime >= e.lastPunctual.startTime {
		e.lastPunctual = s
		e.recordPunctualRate(s)
	}
	isOvertaken := s.startTime < e.lastPunctual.startTime
	hasLoadRisen := s.hasBacklog && e.lastPunctual.hasBacklog && s.startLoad > queueFactor*e.lastPunctual.startLoad
	if e.jumpSampleCount++; s.lateness < jumpFactor*max(1, queueFactor*e.base.lateness) || isOvertaken || hasLoadRisen {
		e.jumpSampleCount = 0
	}
	if e.jumpSampleCount < minSampleCount || e.utilizationPercent >= lowPercent || e.base.isJump {
		return false
	}
	e.setBase(s.lateness, s.startLoad)
	e.base.isJump, e.base.jumpTime, e.probe, e.recent.sampleCount = true, e.lastPunctual.endTime, nil, 0
	e.recent.completed = latenessMoments{s.lateness, s.lateness * s.lateness} // The pacing needs it at once.
	return true
}

func (e *baseEstimator) recordPunctualRate(s sample) {
	if s.hasBacklog && e.meanPercent < idlePercent {
		e.punctualRate = 0
		return
	}
	rate := s.startLoad / max(s.lateness, e.recent.completed.first, minLateness)
	e.punctualRate += min(s.weight/s.startLoad, 1.0/minSampleCount) * (rate - e.punctualRate)
}

// recordSample returns the recent lateness. capacity is the weight that may run.
func (e *baseEstimator) recordSample(s sample, capacity float64) (lateness float64) {
	lateness = e.recent.getLateness()
	if e.probe != nil && s.phase != e.phase {
		return lateness
	}
	windowSize := s.startLoad / s.weight / recentWindowDivisor
	if e.probe != nil {
		windowSize = math.Inf(1)
	}
	e.recent.addSample(min(s.lateness, maxSampleFactor*max(e.getGoal(), lateness)), windowSize)
	lateness = e.recent.getLateness()
	isSizedByRate := e.punctualRate*e.getLeastGoal() > max(capacity/2, InitialLimit)
	if !s.hasBacklog && e.sustained < spareFactor*e.getLeastGoal() && isSizedByRate {
		e.onsetEndTime, e.onsetCapacity = s.endTime+onsetDuration, capacity
	}
	share := s.weight / capacity
	e.base.age += share
	if e.probe == nil {
		weight := max(min(share, 1.0/minSampleCount)/sustainedGenerationCount, 1/float64(e.recent.sampleCount))
		e.sustained += weight * (lateness - e.sustained)
		e.updateBase(s)
	}
	return lateness
}

// updateBase uses the sustained lateness, because the minimum of a noisy one would be too low.
func (e *baseEstimator) updateBase(s sample) {
	b := &e.base
	switch {
	case !e.recent.isSettled() || b.load == 0:
	case b.isJump && b.age < 1: // detectJump had only one sample.
		b.lateness, b.initialLateness, b.load = e.sustained, e.sustained, max(b.load, s.endLoad)
	default:
		b.lateness = min(b.lateness, e.sustained)
	}
}

// renewBase reports whether it has replaced an invalid base, or has started a probe for that.
func (e *baseEstimator) renewBase(s sample, capacity float64) bool {
	lateness := min(e.recent.getLateness(), e.sustained)
	isFirst := e.base.load == 0 && e.recent.isSettled() && (!e.isBusy() || lateness < queueFactor)
	// A probe would make requests wait, where none does now.
	isDemandMet := !s.hasBacklog && e.base.age >= baseLifetime && lateness > e.getGoal()
	switch {
	case isFirst:
		e.setBase(e.sustained, capacity)
		e.base.age = baseLifetime / 2 // Its load is far below that of a large cluster.
	case isDemandMet:
		e.setBase(e.sustained, max(s.startLoad, s.endLoad))
	case s.hasBacklog && e.recent.isSettled() && s.endTime >= e.onsetEndTime && e.isProbeDue(capacity):
		e.probe = &probe{remainingWeight: max(probeGenerationCount*capacity/2, 2*minSampleCount*s.weight),
			earlierWeight: capacity, startLateness: e.sustained,
			startRate: s.startLoad / min(e.recent.getLateness(), queueFactor*e.sustained)}
		e.recent.sampleCount = 0
		e.phase++
	default:
		return false
	}
	return true
}

func (e *baseEstimator) isProbeDue(capacity float64) bool {
	goal, b, lateness := e.getGoal(), &e.base, e.recent.getLateness()
	isBaseBinding := goal > e.getLeastGoal()
	isStable := max(lateness, e.sustained) < queueFactor*goal
	// A probe cannot find more capacity in cores that the work itself fills.
	isSaturated := isStable && e.meanPercent > saturationPercent && b.age < busyBaseLifetime &&
		(!isBaseBinding || b.hasIdleCores)
	switch {
	case min(lateness, e.sustained) < bindingFactor*goal:
		return false
	case b.load == 0 || capacity < minBaseRatio*b.load:
		return !isSaturated
	case b.lateness < changeFactor*b.initialLateness && isBaseBinding:
		return isStable
	default: // The limit falls first if work queues.
		return isStable && !isSaturated && b.age >= baseLifetime
	}
}

// advanceProbe returns the factor by which the limit must change. That is below 1 if the probe has ended with s, and
// has found late work that still queues. slowBaseLateness is that of the jump.
func (e *baseEstimator) advanceProbe(s sample, capacity, slowBaseLateness float64) (factor float64) {
	p := e.probe
	if s.phase != e.phase {
		return 1
	}
	if p.remainingWeight -= s.weight; p.remainingWeight > 0 || p.earlierWeight > capacity/8 {
		return 1
	}
	lateness := e.recent.getLateness()
	e.probe, e.sustained = nil, lateness
	e.phase++
	completed := e.recent.completed
	hasQueueingTail := lateness > max(jumpFactor*e.getGoal(), queueFactor*completed.first) && capacity > InitialLimit/2
	// A stall lowers startRate. Slow commits that take as long at half of the load are no queue.
	isCommitDelay := lateness > changeFactor*slowBaseLateness && lateness < queueFactor*slowBaseLateness
	hasSameRate := capacity/lateness > minQueueingRate*p.startRate && !isCommitDelay
	if lateness > e.getLeastGoal() && hasSameRate && capacity > MinLimit/2 || hasQueueingTail {
		// If the lateness does not follow the load, another probe corrects this base.
		divisor := min(lateness/e.getLeastGoal(), maxQueueingDivisor)
		e.setBase(min(lateness/divisor, completed.first), capacity/divisor)
		return 0.5 / divisor
	}
	e.setBase(min(completed.second/completed.first, max(p.startLateness, completed.first)), capacity)
	e.base.isProbed = true
	return 1
}
