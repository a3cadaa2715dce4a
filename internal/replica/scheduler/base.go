package scheduler

const (
	// The goal is at least queueFactor times the base. Below emptyQueueFactor times, nothing queues.
	queueFactor, emptyQueueFactor = 1.35, 1.1
	// A sample counts as at most maxSampleFactor times the goal or the estimate, so that one outlier cannot dominate.
	maxSampleFactor = 3
	// From a lateness of bindingFactor times the goal, the base determines the limit.
	bindingFactor = 0.9
	// A base is valid for limits of at least minBaseRatio times its own load, and for baseLifetime generations. While
	// the work keeps the cores busy, a probe can gain little, and busyBaseLifetime applies.
	minBaseRatio, baseLifetime, busyBaseLifetime = 1.5, 40, 160
	// A probe takes the samples of probeGenerationCount generations.
	probeGenerationCount = 1.5
	// Work still queues if half of the load completes more than minQueueingRate times as much as before.
	minQueueingRate = 0.8
	// Below a utilization of lowPercent, a sudden lateness of jumpFactor times the goal is taken for a new base.
	lowPercent, jumpFactor = 50, 2.5
	// meanReportCount is the number of load reports in the mean utilization.
	meanReportCount = 5
)

// base is the lateness without queueing, which timers, disks and slow members cause.
type base struct {
	lateness float64
	// load is the weight of the work that ran when it was measured. It is zero for a base that is unknown.
	load float64
	// age is in generations.
	age float64
	// hasIdleCores is set if the cluster was not busy then, so that no other programs explain a high utilization.
	hasIdleCores bool
	// isJump is set if it comes from detectJump, and isProbed if from a probe.
	isJump, isProbed bool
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
	recent             latenessEstimator
	base               base
	// probe is nil unless one runs. phase counts the starts and the ends of probes.
	probe *probe
	phase int
	// lastPunctual is the sample within the goal that started last. jumpSampleCount counts the last that show a jump.
	lastPunctual    sample
	jumpSampleCount int
}

func (e *baseEstimator) recordUtilization(percent int) {
	e.utilizationPercent = percent
	e.meanPercent += (float64(percent) - e.meanPercent) / meanReportCount
}

// isBusy is also true while one report is low because the work moves in a wave.
func (e *baseEstimator) isBusy() bool {
	return max(float64(e.utilizationPercent), e.meanPercent) >= BusyPercent
}

// getGoal returns the lateness at which the limit is stable.
func (e *baseEstimator) getGoal() float64 { return max(1, queueFactor*e.base.lateness) }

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
	e.base = base{lateness: lateness, load: load, hasIdleCores: e.utilizationPercent < BusyPercent}
}

// detectJump sets the base, and reports true, if all work has become late at the same load and cores are idle. That is
// the effect of slow disks, beside which a probe takes many seconds.
func (e *baseEstimator) detectJump(s sample) bool {
	if s.lateness <= e.getGoal() && s.startTime >= e.lastPunctual.startTime {
		e.lastPunctual = s
	}
	isOvertaken := s.startTime < e.lastPunctual.startTime
	hasLoadRisen := s.hasBacklog && e.lastPunctual.hasBacklog && s.startLoad > queueFactor*e.lastPunctual.startLoad
	if e.jumpSampleCount++; s.lateness < jumpFactor*e.getGoal() || isOvertaken || hasLoadRisen {
		e.jumpSampleCount = 0
	}
	if e.jumpSampleCount < minSampleCount || e.utilizationPercent >= lowPercent || e.base.isJump {
		return false
	}
	e.setBase(s.lateness, s.startLoad)
	e.base.isJump, e.probe, e.recent.sampleCount = true, nil, 0
	return true
}

// recordSample returns the recent lateness. capacity is the weight that may run.
func (e *baseEstimator) recordSample(s sample, capacity float64) (lateness float64) {
	lateness = e.recent.getLateness()
	if e.probe != nil && s.phase != e.phase {
		return lateness
	}
	e.recent.addSample(min(s.lateness, maxSampleFactor*max(e.getGoal(), lateness)), s.startLoad/s.weight/4)
	lateness = e.recent.getLateness()
	if e.base.age += s.weight / capacity; e.base.isJump && e.base.age < 1 { // Earlier work was delayed only in part.
		e.base.lateness, e.base.load = lateness, max(e.base.load, s.endLoad)
	} else if e.recent.isSettled() {
		e.base.lateness = min(e.base.lateness, lateness)
	}
	return lateness
}

// renewBase reports whether it has replaced an invalid base, or has started a probe for that.
func (e *baseEstimator) renewBase(s sample, capacity float64) bool {
	lateness := e.recent.getLateness()
	isFirst := e.base.load == 0 && e.utilizationPercent < lowPercent && e.recent.isSettled()
	// A probe would make requests wait, where none does now.
	isDemandMet := !s.hasBacklog && e.base.age >= baseLifetime && lateness > e.getGoal()
	switch {
	case isFirst || isDemandMet:
		e.setBase(lateness, s.startLoad)
	case s.hasBacklog && e.recent.isSettled() && e.isProbeDue(lateness, capacity):
		e.probe = &probe{remainingWeight: max(probeGenerationCount*capacity/2, minSampleCount*s.weight),
			earlierWeight: capacity, startLateness: lateness, startRate: s.startLoad / lateness}
		e.recent.sampleCount = 0
		e.phase++
	default:
		return false
	}
	return true
}

func (e *baseEstimator) isProbeDue(lateness, capacity float64) bool {
	goal := e.getGoal()
	isValid := e.base.load > 0 && e.base.age < baseLifetime && capacity >= minBaseRatio*e.base.load
	isSaturated := e.isBusy() && lateness < queueFactor*goal &&
		(goal == 1 || e.base.hasIdleCores && e.base.age < busyBaseLifetime)
	return !isValid && !isSaturated && lateness >= bindingFactor*goal
}

// advanceProbe reports whether the probe has ended with s, and has found late work that still queues.
func (e *baseEstimator) advanceProbe(s sample, capacity float64) (isQueueing bool) {
	p := e.probe
	if s.phase != e.phase {
		return false
	}
	if p.remainingWeight -= s.weight; p.remainingWeight > 0 || p.earlierWeight > capacity/8 {
		return false
	}
	lateness := e.recent.getLateness()
	e.setBase(min(lateness, max(p.startLateness, e.recent.completed.first)), capacity)
	e.probe, e.base.isProbed = nil, true
	e.phase++
	return lateness > 1 && capacity/lateness > minQueueingRate*p.startRate
}
