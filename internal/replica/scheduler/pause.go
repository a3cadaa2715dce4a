package scheduler

import "time"

const (
	// The allowance follows the first freePausedWeight without delay.
	freePausedWeight = 256 * unitsPerSession
	// allowanceDecayTime is the time constant with which it follows downward.
	allowanceDecayTime = 3 * time.Second
)

// pauseAllowance is the capacity that new requests get for paused work, which needs no processor.
//
// It follows the paused weight slowly. Over a few seconds, work therefore starts only when other work ends, which keeps
// it evenly spaced. If a pause freed its weight at once, work would start and resume in waves.
type pauseAllowance struct {
	pausedWeight, allowance int
	updateTime              time.Duration
}

// updateAllowance raises the allowance no faster than the cluster completes work at its limit.
func (a *pauseAllowance) updateAllowance(now time.Duration, limit int) {
	elapsed := min(now-a.updateTime, maxRelaxedDuration)
	a.updateTime = now
	if excess := a.allowance - a.pausedWeight; excess > 0 {
		a.allowance = a.pausedWeight + int(time.Duration(excess)*(allowanceDecayTime-elapsed)/allowanceDecayTime)
	} else {
		a.allowance = min(a.pausedWeight, a.allowance+int(time.Duration(limit)*elapsed/maxRelaxedDuration))
	}
}

// Pause must be called when running work, or the work before a reservation, starts to wait for something other than a
// processor. The time until Resume does not count toward its duration, and it delays no due work. Like Resume, it
// ignores a permit in another state.
func (p *Permit) Pause() {
	if p == nil || p.state != stateRunning && p.state != stateReserved {
		return
	}
	l := p.limiter
	if p.state == stateRunning {
		l.running.Remove(p.element)
	}
	p.pauseTime = l.loop.Now()
	p.setState(statePaused, p.weight)
	l.pauses.allowance = max(l.pauses.allowance, min(l.pauses.pausedWeight, freePausedWeight))
	l.scheduleDispatch()
}

// Resume lets paused work run, even beyond the limit.
func (p *Permit) Resume() {
	if p == nil || p.state != statePaused {
		return
	}
	duration := p.pauseTime - p.startTime
	p.limiter.runPermit(p)
	p.startTime -= duration
}
