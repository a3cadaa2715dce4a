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
	// The goal is the lateness at which the limit is stable: queueFactor times the base, but at least minGoal.
	minGoal, queueFactor = 1.1, 1.7
	// replicaGoal replaces minGoal while the pool has idle cores and the busiest role is replicaMarginPercent above it.
	// Work then waits for the replicas' batches, and more of it makes those cheaper.
	replicaGoal, replicaMarginPercent = 1.85, 20
	// The controller keeps historyLength measurements, of which the last meanCount usually give the goodput.
	historyLength, meanCount = 8, 4
	// For cautionLength measurements after a queue beside idle cores, the whole history gives the goodput.
	cautionLength = 12
	// Two values within toleranceFactor count as equal. From changeFactor, the cluster has changed.
	toleranceFactor, changeFactor = 1.2, 1.4
	// Work is very late at jumpFactor times the goal.
	jumpFactor = 2.5
	// Below a utilization of idleCorePercent, the processors cause no queue.
	idleCorePercent = 55
	// The limit rises by at most maxRise at once. An unused limit has room for reserveFactor times minGoal.
	maxRise, reserveFactor = 4, 1.5
	// From a pool's utilization of fullPoolPercent, the limit's logarithm falls by trimRate per second.
	fullPoolPercent, trimRate = 94, 0.25
	// overdueGain is the logarithm of the limit's change if overdue work holds all of it.
	overdueGain = -0.5
)

// controller sets the limit to the measured goodput times the goal. By Little's law, that raises the limit while work
// is faster than the goal, and bounds the queue at any bottleneck, whether or not a report shows it. See
// journal/admission-goodput.md.
type controller struct {
	// limit is the controller's result. While probeLimit is not zero, that applies instead.
	limit, probeLimit float64
	// capacityFactor is the weight that one unit of the limit allows.
	capacityFactor float64
	// utilizationPercent is that of the cluster's busiest role, and poolPercent a mean of that of the median operator.
	utilizationPercent int
	poolPercent        float64
	// history holds the last measurements. estimate is the mean of those that describe the present.
	history  []measurement
	estimate measurement
	base     base
	// cautionCount is the number of remaining measurements of cautionLength.
	cautionCount int
	// hasForeignLoad is set if the pool was full even at the lowest limit, and has been busy since.
	hasForeignLoad bool
}

// getActiveLimit returns the limit that applies now.
func (c *controller) getActiveLimit() float64 {
	if c.probeLimit > 0 {
		return c.probeLimit
	}
	return c.limit
}

// getCapacity returns the weight that may run now.
func (c *controller) getCapacity() float64 { return c.getActiveLimit() * c.capacityFactor }

func (c *controller) getGoal() float64 { return max(c.getLeastGoal(), queueFactor*c.base.lateness) }

func (c *controller) getLeastGoal() float64 {
	pool, busiest := c.estimate.poolPercent, c.estimate.utilizationPercent
	if pool < idleCorePercent && busiest >= max(idleCorePercent, pool+replicaMarginPercent) {
		return replicaGoal
	}
	return minGoal
}

// getExpectedLateness returns that of the work that starts now.
func (c *controller) getExpectedLateness() float64 {
	if c.probeLimit > 0 {
		return c.base.lateness
	}
	return min(c.estimate.lateness, c.getGoal())
}

func (c *controller) setLimit(limit float64) { c.limit = min(max(limit, MinLimit), MaxLimit) }

// getHistory returns up to count of the last measurements.
func (c *controller) getHistory(count int) []measurement {
	return c.history[max(len(c.history)-count, 0):]
}

// finding is what the last two measurements show. One alone may show a pause of all nodes, or the front of a wave.
type finding struct {
	// lower and upper bound their lateness.
	lower, upper float64
	// isLate is set if both exceed the goal, and isAtBase if neither shows a queue.
	isLate, isAtBase bool
	// isJump and isUnloaded are the reasons for which the last one has become the base.
	isJump, isUnloaded bool
}

func (c *controller) addMeasurement(m measurement) {
	if c.probeLimit > 0 {
		c.finishProbe(m)
		return
	}
	c.history = append(c.getHistory(historyLength-1), m)
	previous := c.getHistory(2)[0]
	f := finding{lower: min(previous.lateness, m.lateness, toleranceFactor*m.finalLateness),
		upper: max(previous.lateness, m.lateness)}
	f.isLate = f.lower > toleranceFactor*c.getGoal()
	c.updateBase(m, &f)
	if !f.isLate && m.lateness > changeFactor*c.getGoal() && m.lateness > changeFactor*f.lower {
		c.history[len(c.history)-1].seconds = minLateness // A pause must not lower later means either.
		return
	}
	c.updateEstimate(m, &f)
	c.adjustLimit(m, f)
}

func (c *controller) updateEstimate(m measurement, f *finding) {
	// A machine that few committees contain collects the excess in its queue, which takes seconds to show.
	if c.cautionCount--; f.isJump || f.isUnloaded {
		c.cautionCount = 0
	} else if m.isBinding && m.hasIdleCores() && m.lateness > c.getGoal() {
		c.cautionCount = cautionLength
	}
	switch f.isAtBase = f.isAtBase && c.cautionCount <= 0; {
	case f.isAtBase || f.isLate && m.lateness > jumpFactor*c.getGoal():
		c.estimate = m.deriveThroughput()
	case f.isLate:
		c.estimate = computeMean(selectLastLoad(c.getHistory(2)))
	case c.cautionCount > 0:
		c.estimate = computeMean(c.history)
	default:
		c.estimate = computeMean(selectLastLoad(c.getHistory(meanCount)))
	}
}

func (c *controller) adjustLimit(m measurement, f finding) {
	goodput, goal := c.estimate.getGoodput(), c.getGoal()
	limit := goodput * goal
	switch {
	case f.isJump:
		c.setLimit(max(c.limit, jumpFactor*m.load))
	case f.isUnloaded && !m.isBinding:
		c.setLimit(max(c.limit, limit, goodput*reserveFactor*minGoal))
	case f.isAtBase && m.hasIdleCores() && (len(c.history) > 1 || m.lateness < minGoal): // The first reports are old.
		c.setLimit(max(c.limit, limit, m.load*min(fullPoolPercent/m.utilizationPercent, maxRise)))
	case f.lower > goal && m.isBinding && !c.getHistory(meanCount)[0].isBinding:
		// The limit has just sufficed, so the delay may pass, as that of a first exchange of pads does.
	case toleranceFactor*f.lower > minGoal && (f.isLate || m.lateness < toleranceFactor*goal) && c.isProbeDue():
		c.probeLimit = max(m.load, c.getHistory(2)[0].load, MinLimit) / probeDivisor
	case f.isLate || m.isBinding && c.estimate.lateness > goal:
		c.setLimit(max(limit, m.load/probeDivisor))
	default:
		c.setLimit(max(c.limit, min(limit, max(goodput*c.getLeastGoal(), m.load*c.computeMaxRise()))))
	}
}

// computeMaxRise slows the rise of the limit as the pool fills.
func (c *controller) computeMaxRise() float64 {
	if c.hasForeignLoad {
		return maxRise
	}
	return max(math.Pow(fullPoolPercent/max(c.poolPercent, c.estimate.poolPercent, 1), 2), 1)
}

// trimLimit removes the queue of a pool without idle cores, which needs none. interval is that of its calls.
func (c *controller) trimLimit(interval time.Duration) {
	c.hasForeignLoad = c.hasForeignLoad && c.poolPercent >= BusyPercent
	if c.poolPercent >= fullPoolPercent && !c.hasForeignLoad && c.probeLimit == 0 {
		c.setLimit(max(c.limit*math.Exp(-trimRate*interval.Seconds()), min(c.limit, c.estimate.getGoodput()*minGoal)))
	}
}

// penalizeOverdueWork takes the weight of work that a congested cluster has not completed in time. It may end by a
// timeout, which gives no sample.
func (c *controller) penalizeOverdueWork(weight float64) {
	c.setLimit(c.limit * math.Exp(overdueGain*weight/(c.limit*c.capacityFactor)))
}
