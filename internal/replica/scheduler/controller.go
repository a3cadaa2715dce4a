package scheduler

import (
	"math"
	"time"
)

// Bounds of the limit, in sessions on a local network.
const (
	MinLimit     = 8
	InitialLimit = 32
	MaxLimit     = 2048
)

const (
	// A gain is the logarithm of the limit's change during one generation: the time in which a full limit of work ends.
	minGain, maxGain = -1.0, 1.5
	// overdueGain applies to the share of the limit that overdue work holds in a congested cluster.
	overdueGain = -0.5
	// Larger gains oscillate: any in a busy cluster, and negative ones at a bottleneck that only some of the work visits.
	busyGainFactor, hiddenGainFactor = 0.5, 0.25
	// targetPercent is the CPU utilization that the controller aims at while nothing queues.
	targetPercent = 94

	// A rise is a gain per target duration, which is the time that a queue needs to show. The allowed rise is
	// headroomRiseFactor times the gain that would reach targetPercent, within minRise and maxRise.
	headroomRiseFactor, minRise, maxRise = 0.7, 0.2, 1.0
	// Work that is faster than minRiseLateness raises the limit as if it took that long.
	minRiseLateness = 0.75
	// Above safeLoadFactor times the load at which a hidden bottleneck last queued, the allowed rise starts at
	// minCautiousRise, and grows by cautiousRiseStep per target duration without a queue.
	safeLoadFactor, minCautiousRise, cautiousRiseStep = 0.75, 0.02, 0.005
	// Each permit in a queue that other work overtakes takes queuePenalty more, up to maxPenaltyFraction of the capacity.
	queuePenalty, maxPenaltyFraction = 3, 0.5
	// Late work lowers the limit to the load at which it would have met the goal, within these factors of its own.
	minLoadFactor, maxLoadFactor = 0.35, 0.7
)

// sample describes completed work.
type sample struct {
	// weight is that of the work. startLoad and endLoad are those of all work that ran at those times, itself included.
	weight, startLoad, endLoad float64
	startTime, endTime         time.Duration
	// lateness is its duration, divided by its target.
	lateness float64
	// phase is that of the baseEstimator at startTime.
	phase int
	// isLimitInUse is set if enough work runs for its lateness to say anything about the limit.
	isLimitInUse bool
	// hasBacklog is set if other work waits for the limit.
	hasBacklog bool
}

// controller adjusts the limit until the lateness is at the goal. On a saturated cluster, latency is proportional to
// concurrency (Little's law). So that keeps the bottleneck busy and its queue short, whether or not a report shows it.
// See journal/admission-controller.md.
type controller struct {
	baseEstimator
	limit float64
	// capacityFactor is the weight that one unit of the limit allows.
	capacityFactor float64
	// safeLimit is zero until some work has queued while other work has not.
	safeLimit float64
	// punctualTime is the number of target durations since it last did.
	punctualTime float64
	// jump is meaningful while isDelayTemporary holds.
	jump jump
	// commitLateness is the last argument of recordCommit.
	commitLateness float64
}

// getCapacity returns the weight that may run now.
func (c *controller) getCapacity() float64 { return c.limit * c.capacityFactor * c.getProbeFactor() }

func (c *controller) addSample(s sample) {
	if c.detectJump(s) {
		c.startJump(s)
	}
	c.followJump(s)
	if s.startTime < c.base.jumpTime {
		return
	}
	capacity := c.getCapacity()
	lateness := c.recordSample(s, capacity)
	switch {
	case c.probe != nil:
		if factor := c.advanceProbe(s, capacity, c.jump.slowBaseLateness); factor < 1 {
			c.setLimit(c.limit * factor)
			c.base.load = c.getCapacity()
		}
	case !s.isLimitInUse && !c.isRateBeyondLimit(s, capacity) || s.phase != c.phase || c.getProbeFactor() < 1:
	case !c.renewBase(s, capacity):
		c.adjustLimit(s, lateness, s.weight/capacity)
	}
}

// isRateBeyondLimit reports whether the current rate would fill capacity if the work took as long as the goal. The
// cluster sustains that rate, so a limit up to there is safe, and a sudden delay then finds room.
func (c *controller) isRateBeyondLimit(s sample, capacity float64) bool {
	otherLoad := min(s.startLoad, s.endLoad) - s.weight
	return c.recent.isSettled() && otherLoad*c.getLeastGoal() > capacity*c.sustained
}

// adjustLimit takes the part of the limit that s had.
func (c *controller) adjustLimit(s sample, lateness, share float64) {
	goal, startLimit := c.getGoal(), s.startLoad/c.capacityFactor
	headroomGain := math.Log(targetPercent / max(c.getPercent(), 1))
	c.punctualTime += share * lateness
	if c.recent.isOvertaking(s.lateness, goal) && s.hasBacklog {
		if c.punctualTime > 1 || c.safeLimit == 0 {
			c.safeLimit = safeLoadFactor * startLimit
		}
		c.punctualTime = 0
	}
	rise := min(max(headroomRiseFactor*headroomGain, minRise), maxRise)
	if c.safeLimit > 0 && c.limit > c.safeLimit {
		rise = min(rise, minCautiousRise+cautiousRiseStep*c.punctualTime)
	}
	gain := min(max(c.computeGain(s, lateness, headroomGain), minGain), maxGain, rise*max(lateness, minRiseLateness))
	if c.base.isJump && startLimit < jumpLoadFactor*min(c.jump.limit, c.limit) {
		gain = min(gain, 0)
	}
	lowestLimit := min(c.limit, startLimit*min(max(goal/lateness, minLoadFactor), maxLoadFactor))
	if s.endTime < c.onsetEndTime {
		lowestLimit = max(lowestLimit, min(c.limit, c.onsetCapacity/c.capacityFactor))
	}
	c.setLimit(max(c.limit*math.Exp(share*gain), lowestLimit))
}

// isQueueing reports whether work is late for longer than a pause of all nodes explains, or while s has overtaken it.
// Rises are bounded, so the limit would fall ever further if each pause lowered it.
func (c *controller) isQueueing(s sample, lateness float64) bool {
	goal := c.getGoal()
	return lateness > goal && (c.sustained > goal || c.recent.isOvertaking(s.lateness, goal))
}

func (c *controller) computeGain(s sample, lateness, headroomGain float64) float64 {
	gain := max(math.Log(c.getGoal()/max(lateness, c.sustained)), 0)
	if c.isQueueing(s, lateness) {
		gain = math.Log(c.getGoal() / lateness)
	}
	if !s.hasBacklog && lateness > c.getLeastGoal() { // A limit that nothing waits for explains no lateness.
		gain = min(gain, 0)
	}
	switch percent := c.getPercent(); {
	case c.isDelayTemporary() && c.meanPercent > BusyPercent: // It may have ended, and the base hide a long queue.
		saturation := min((c.meanPercent-BusyPercent)/(saturationPercent-BusyPercent), 1)
		return busyGainFactor * min(gain, math.Log(c.getLeastGoal()/lateness)*saturation)
	case c.base.hasIdleCores && percent > targetPercent: // The work fills the cores, so it needs no queue.
		saturation := (percent - targetPercent) / (100 - targetPercent)
		return busyGainFactor * min(gain, math.Log(c.getLeastGoal()/lateness)*saturation)
	case percent >= BusyPercent:
		return busyGainFactor * gain
	case gain < 0:
		return hiddenGainFactor * gain
	case s.hasBacklog && c.isAtBase(lateness):
		return max(gain, headroomGain)
	default:
		return gain
	}
}

// computeQueuePenalty returns the capacity that must stay unused. A machine that few committees contain collects all
// excess sessions in its queue, faster than the limit can fall.
func (c *controller) computeQueuePenalty() int {
	if c.recent.completed.first > c.getGoal() || c.recent.queuedCount < minQueueLength {
		return 0
	}
	return min(queuePenalty*c.recent.queuedCount, int(maxPenaltyFraction*c.getCapacity()))
}

// penalizeOverdueWork takes the weight of work that a congested cluster has not completed in time. It may end by a
// timeout, which gives no sample.
func (c *controller) penalizeOverdueWork(weight float64) {
	c.setLimit(c.limit * math.Exp(overdueGain*weight/c.getCapacity()))
}

func (c *controller) setLimit(limit float64) { c.limit = min(max(limit, MinLimit), MaxLimit) }
