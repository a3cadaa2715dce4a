package scheduler

import "time"

const (
	// When all work suddenly becomes late beside idle cores, the limit rises at once for jumpRateFraction of the rate.
	// It rises further only for work that has started with jumpLoadFactor of that limit in use.
	jumpRateFraction, jumpLoadFactor = 0.8, 0.9
	// A commit is slow above a session's duration divided by slowCommitDivisor, and fast below that by fastCommitDivisor.
	slowCommitDivisor, fastCommitDivisor = 10, 25
)

// jump is the controller's state since detectJump has set the base. See journal/scenarios-after-speed.md.
type jump struct {
	detectionTime time.Duration
	// earlierLimit and earlierRate, which is the load divided by the lateness, are those before the jump.
	earlierLimit, earlierRate float64
	// limit is the one to which followJump has raised it, or 0.
	limit float64
	// isRising is set until work that has started after detectionTime ends.
	isRising bool
	// slowBaseLateness is the base at the last slow commit, or 0 once commits are fast. It outlasts the jump's base.
	slowBaseLateness float64
}

// startJump keeps the earlier limit while commits are still slow, because the current one is sized for those.
func (c *controller) startJump(s sample) {
	c.setLimit(max(c.limit, s.startLoad/c.capacityFactor))
	if c.jump.slowBaseLateness == 0 {
		c.jump = jump{earlierLimit: c.limit}
	}
	c.safeLimit, c.jump.limit = 0, 0
	c.jump.detectionTime, c.jump.earlierRate, c.jump.isRising = s.endTime, c.punctualRate, true
}

// isDelayTemporary reports whether the base includes a delay that can end at any time.
func (c *controller) isDelayTemporary() bool { return c.base.isJump || c.jump.slowBaseLateness > 0 }

// followJump raises the limit to that which sustains most of the earlier rate at the duration of s (Little's law). That
// needs slow commits, because a slow machine in every committee looks the same, and would collapse under such a limit.
// It reverts the rise if the first work that has started after the detection is fast, as it is after a stall.
func (c *controller) followJump(s sample) {
	j := &c.jump
	if !j.isRising {
		return
	}
	if s.hasBacklog && c.commitLateness > s.lateness/slowCommitDivisor {
		c.setLimit(max(c.limit, jumpRateFraction*j.earlierRate*s.lateness/c.capacityFactor))
		j.limit = c.limit
	}
	if j.isRising = s.startTime < j.detectionTime; !j.isRising && s.lateness < jumpFactor {
		c.setLimit(j.earlierLimit)
	}
}

// recordCommit takes the duration of a session's first commit, divided by its target. It restores the earlier limit
// once slow disks are fast again. No sample shows that, because the sessions then queue for processors as long.
func (c *controller) recordCommit(lateness float64) {
	c.commitLateness = lateness
	switch j := &c.jump; {
	case c.base.isJump && lateness > c.base.lateness/slowCommitDivisor:
		j.slowBaseLateness = c.base.lateness
	case lateness < j.slowBaseLateness/fastCommitDivisor:
		c.setLimit(min(c.limit, j.earlierLimit))
		j.slowBaseLateness, j.isRising = 0, false
		if !c.base.isJump { // A probe has measured the same delay, which stays in the base until samples lower it.
			c.base.isJump, c.base.age = true, max(c.base.age, 1)
		}
	}
}
