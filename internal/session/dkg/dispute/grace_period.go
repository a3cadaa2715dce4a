package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
)

// minReshareGracePeriod applies to a reshare's dealings, because an undisputed reshare leaves out the late ones.
const minReshareGracePeriod = 75 * time.Millisecond

// roundDelays holds a runner's estimates for one state of the cluster.
type roundDelays struct {
	// dealings and headers sample the t-th and the last answer of the first two rounds.
	dealings, headers dkg.DelayEstimator
	// acknowledgements is the time from serving a session's dealings to t valid acknowledgements.
	acknowledgements dkg.DelayEstimator
}

// getDelays returns those of a busy cluster also for the first sessions of a burst, which start before it is known.
func (d *dispute) getDelays() *roundDelays {
	if d.isBusy || d.runner.config.Host.IsBusy() {
		return &d.runner.busyDelays
	}
	return &d.runner.idleDelays
}

// gracePeriod is the time that a round waits for the remaining answers once it has t.
type gracePeriod struct {
	// roundStartTime is when the requests were sent. quorumTime is that of the t-th answer, if isStarted is set.
	roundStartTime, quorumTime, deadline time.Duration
	isStarted                            bool
}

// startGracePeriod scales with the delay of the t-th answer. The honest members alone supply t answers, so faulty ones
// cannot stretch it.
func (d *dispute) startGracePeriod(period *gracePeriod, delays *dkg.DelayEstimator, floor time.Duration) {
	period.isStarted, period.quorumTime = true, d.runner.config.Loop.Now()
	elapsed := min(period.quorumTime-period.roundStartTime, dkg.MaxMemberWait)
	delays.AddSample(elapsed)
	// Across sites, the last answer regularly takes several times as long as the t-th.
	grace := dkg.ClampDuration(delays.GetUpperBound()-elapsed, elapsed/2, 3*elapsed)
	if d.isBusy {
		grace = max(grace, (busySlack-1)*elapsed)
	}
	period.deadline = period.quorumTime + dkg.ClampDuration(grace, floor, dkg.MaxMemberWait)
}

// sampleLastAnswer counts an answer within dkg.MinGracePeriod as another t-th: faulty members can always use that time,
// which must not lengthen later grace periods.
func (d *dispute) sampleLastAnswer(period *gracePeriod, delays *dkg.DelayEstimator) {
	delay, quorumDelay := d.runner.config.Loop.Now()-period.roundStartTime, period.quorumTime-period.roundStartTime
	if delay-quorumDelay <= dkg.MinGracePeriod {
		delay = quorumDelay
	}
	delays.AddSample(min(delay, 4*quorumDelay, dkg.MaxMemberWait))
}

func (d *dispute) hasExpired(period *gracePeriod) bool {
	return period.isStarted && d.hasPassed(period.deadline)
}
