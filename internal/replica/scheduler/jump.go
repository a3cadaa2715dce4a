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
	isRising      bool
	hasSlowCommit bool
}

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
	case !c.base.isJump:
	case lateness > c.base.lateness/slowCommitDivisor:
		j.hasSlowCommit = true
	case j.hasSlowCommit && lateness < c.base.lateness/fastCommitDivisor:
		c.setLimit(min(c.limit, j.earlierLimit))
		j.hasSlowCommit, j.isRising = false, false
	}
}
