package scheduler

import "slices"

const (
	// A probe measures the base at the load divided by probeDivisor. With queueFactor, the limit is thus stable where
	// that division loses about 40% of the goodput.
	probeDivisor = 3
	// From a pool's utilization of nearlyFullPercent, punctual work needs no probe.
	nearlyFullPercent = 88
	// These lifetimes are those of a base from a probe, from a probe that changed the goal, and from a rising limit.
	baseLifetime, newBaseLifetime, rampBaseLifetime = 32, 8, 2
)

// base is the lateness at a load so low that timers, disks and slow members cause most of it.
type base struct {
	lateness float64
	// goodput is that before the probe that measured the base. It is zero if the base has another source.
	goodput float64
	// lifetime is the number of measurements for which it remains valid.
	lifetime int
	// canJump is unset from a jump until the next probe, so that a queue cannot raise the base repeatedly.
	canJump bool
}

// updateBase takes the base from m and the history where that needs no probe, and completes f.
func (c *controller) updateBase(m measurement, f *finding) {
	b, rampBase := &c.base, c.findRampBase()
	f.isJump = f.isLate && m.hasIdleCores() && c.isJump(m)
	f.isUnloaded = m.hasIdleCores() && (b.lateness == 0 || !m.isBinding && !c.getHistory(2)[0].isBinding)
	f.isAtBase = f.upper < toleranceFactor*b.lateness
	switch b.lifetime--; {
	case f.isJump || f.isUnloaded || toleranceFactor*f.upper < b.lateness:
		*b, f.isAtBase = base{lateness: m.lateness, canJump: f.isUnloaded || b.canJump && !f.isJump}, true
	case !b.canJump && b.lifetime == -1 && m.hasIdleCores(): // The work of a jump was delayed only in part.
		b.lateness = min(max(b.lateness, m.lateness), changeFactor*b.lateness)
		f.isAtBase = f.upper < toleranceFactor*b.lateness
	case rampBase > b.lateness || rampBase > 0 && b.goodput == 0 && c.history[0].isBinding:
		*b = base{lateness: rampBase, lifetime: rampBaseLifetime, canJump: b.canJump}
	default:
		b.lateness = min(b.lateness, f.upper)
	}
}

// isJump reports whether all work has become very late at about the same load. That is the effect of slow disks,
// beside which a probe takes many seconds.
func (c *controller) isJump(m measurement) bool {
	recent := c.getHistory(meanCount)
	wasPunctual := slices.ContainsFunc(recent, func(earlier measurement) bool {
		return earlier.lateness < toleranceFactor*c.getGoal()
	})
	hasLoadChanged := slices.ContainsFunc(recent, func(earlier measurement) bool {
		return earlier.isBinding && changeFactor*earlier.load < m.load || earlier.load > changeFactor*m.load
	})
	return c.base.canJump && wasPunctual && !hasLoadChanged && m.minLateness > minGoal && m.lateness > jumpFactor*c.getGoal()
}

// findRampBase returns the lowest lateness since the load was last as low as that of a probe, or 0 if it was not.
func (c *controller) findRampBase() float64 {
	last := c.getHistory(1)[0]
	lateness := last.lateness
	for _, m := range slices.Backward(c.history) {
		if lateness = min(lateness, m.lateness); m.load*probeDivisor < last.load*toleranceFactor && last.isBinding {
			return lateness
		}
	}
	return 0
}

func (c *controller) isProbeDue() bool {
	e, b := c.estimate, c.base
	switch {
	case toleranceFactor*e.load < MinLimit:
		return false
	case e.poolPercent >= nearlyFullPercent && e.lateness < changeFactor*minGoal: // No base can gain much.
		return false
	case !e.isBinding: // A probe would make requests wait, where none does now.
		return b.goodput == 0 && e.utilizationPercent >= BusyPercent && c.getHistory(1)[0].lateness > toleranceFactor*c.getLeastGoal()
	default:
		// The goodput of busy replicas varies too much to show a change.
		hasChanged := b.goodput > 0 && c.getLeastGoal() < replicaGoal &&
			max(b.goodput, e.getGoodput()) > changeFactor*min(b.goodput, e.getGoodput())
		return b.lateness == 0 || toleranceFactor*e.lateness > c.getGoal() && (hasChanged || b.lifetime <= 0)
	}
}

// finishProbe sets the base from m, or probes lower if the cluster is still saturated and the work very late.
func (c *controller) finishProbe(m measurement) {
	m = m.deriveThroughput()
	isSaturated := toleranceFactor*m.getGoodput() > c.estimate.getGoodput() ||
		!c.hasForeignLoad && m.utilizationPercent >= fullPoolPercent
	if isSaturated && m.lateness > jumpFactor*minGoal && m.load > MinLimit {
		c.setLimit(m.load)
		c.estimate, c.probeLimit = m, m.load/probeDivisor
		return
	}
	c.hasForeignLoad = c.hasForeignLoad || m.load <= MinLimit && c.poolPercent >= fullPoolPercent
	goodput, previousGoal := max(m.getGoodput(), c.estimate.getGoodput()), c.getGoal()
	if c.base.goodput > 0 && c.base.lifetime <= 0 { // Nothing else shows a change, so a pause is the likelier cause.
		m.lateness = min(m.lateness, toleranceFactor*c.base.lateness)
	}
	c.base, c.probeLimit = base{lateness: m.lateness, goodput: goodput, lifetime: baseLifetime, canJump: true}, 0
	if m.lateness < queueFactor*c.estimate.lateness { // A probe that is a little slower has met a pause.
		c.base.lateness = min(m.lateness, c.estimate.lateness)
	}
	goal := c.getGoal()
	if max(goal, previousGoal) > toleranceFactor*min(goal, previousGoal) {
		c.base.lifetime = newBaseLifetime
	}
	if isSaturated && goal > c.getLeastGoal() { // The base includes a queue.
		c.base.lifetime = rampBaseLifetime
	}
	if goal > toleranceFactor*previousGoal { // The late work was not queued.
		c.cautionCount = 0
	}
	c.setLimit(min(goodput*goal, jumpFactor*c.estimate.load))
	c.estimate.lateness = min(c.estimate.lateness, goal)
	c.estimate.load = goodput * c.estimate.lateness
	c.history = append(c.history[:0], m, c.estimate.deriveThroughput())
}
