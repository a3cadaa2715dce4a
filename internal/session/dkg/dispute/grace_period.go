package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// minReshareGracePeriod applies to a reshare's dealings, because an undisputed reshare leaves out the late ones.
const minReshareGracePeriod = 75 * time.Millisecond

// roundDelays holds a runner's estimates for one state of the cluster.
type roundDelays struct {
	// dealings and headers sample the t-th and the last answer of the first two rounds.
	dealings, headers dkg.DelayEstimator
	// acknowledgements is the time from serving a session's dealings to t valid acknowledgements.
	acknowledgements dkg.DelayEstimator
	// neededDealings samples the t-th dealing of the members that then accepted all of the first.
	neededDealings dkg.DelayEstimator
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

// startDealingGrace follows the t-th dealing. Members that deal at once and then accept nothing make that the dealing
// of the median honest member, although the session needs the slowest one's acknowledgement. Waiting for its dealing
// then saves all members a round.
func (d *dispute) startDealingGrace() {
	period, delays, floor := &d.dealingGrace, d.getDelays(), d.addSlack(dkg.MinGracePeriod)
	if d.session.IsReshare() {
		floor = minReshareGracePeriod
	}
	d.startGracePeriod(period, &delays.dealings, floor)
	if d.savesWork && !d.session.IsReshare() {
		period.deadline = max(period.deadline, d.startTime+min(delays.neededDealings.GetUpperBound(), dkg.MaxMemberWait))
	}
}

// sampleNeededDealings takes t or more members. Faulty ones cannot raise the sample above the slowest honest dealing,
// unless an honest member is missing.
func (d *dispute) sampleNeededDealings(members protocol.IndexSet) {
	var times []time.Duration
	for dealer := range (members & d.arrived).All() {
		times = append(times, d.dealers[dealer-1].arrivalTime)
	}
	if threshold := int(d.session.Threshold); len(times) >= threshold && !d.session.IsReshare() {
		slices.Sort(times)
		d.getDelays().neededDealings.AddSample(min(times[threshold-1]-d.startTime, dkg.MaxMemberWait))
	}
}

func (d *dispute) hasExpired(period *gracePeriod) bool {
	return period.isStarted && d.hasPassed(period.deadline)
}
