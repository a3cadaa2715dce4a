package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// minReshareGracePeriod applies to a reshare's dealings, because an undisputed reshare leaves out the late ones.
	minReshareGracePeriod = 75 * time.Millisecond
	// maxGraceFactor limits a grace period, above its floor, to that many times the delay of the t-th answer.
	maxGraceFactor = 3
	// stragglerFactor multiplies the time that most members took to answer the headers.
	stragglerFactor = 2
)

// roundDelays holds a runner's estimates for one state of the cluster.
type roundDelays struct {
	// dealings and headers sample the t-th and the last answer of the first two rounds.
	dealings, headers dkg.DelayEstimator
	// acknowledgements is the time from serving a session's dealings to t valid acknowledgements.
	acknowledgements dkg.DelayEstimator
	// majority is the time from then until most members had answered.
	majority dkg.DelayEstimator
	// neededDealings samples the t-th dealing of the members that then accepted all of the first, or 0 if
	// that arrived within the ordinary grace period.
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
	// roundStartTime is when the requests were sent, and majorityTime when most operators had answered. quorumTime is
	// that of the t-th answer, if isStarted is set.
	roundStartTime, majorityTime, quorumTime, deadline time.Duration
	isStarted                                          bool
}

// getQuorumDelay takes a period that has started.
func (p *gracePeriod) getQuorumDelay() time.Duration {
	return min(p.quorumTime-p.roundStartTime, dkg.MaxMemberWait)
}

// getTypicalDelay takes a period that has started.
func (p *gracePeriod) getTypicalDelay() time.Duration {
	return limitToMajority(p.getQuorumDelay(), p.majorityTime-p.roundStartTime)
}

// limitToMajority returns the delay from which the allowances for further answers derive. Beside f silent members, the
// t-th answer is that of the slowest honest one, and they must not be able to have that multiplied.
func limitToMajority(quorumDelay, majorityDelay time.Duration) time.Duration {
	return min(quorumDelay, 3*majorityDelay/2)
}

// countDealing follows each dealer's first dealing.
func (d *dispute) countDealing() {
	period, delays, count := &d.dealingGrace, d.getDelays(), d.arrived.Count()
	if count == len(d.dealers)/2+1 {
		period.majorityTime = d.runner.config.Loop.Now()
		d.runner.majorityDealings.AddSample(min(period.majorityTime-d.startTime, dkg.MaxMemberWait))
	}
	if count == int(d.session.Threshold) {
		d.startDealingGrace()
		d.postponeAbort(period.deadline)
	} else if count == len(d.dealers) {
		d.sampleLastAnswer(period, &delays.dealings)
	}
}

// countHeaderAnswer follows each member's first acknowledgement. The two rounds share the floor, so faulty members
// cannot use it twice.
func (d *dispute) countHeaderAnswer() {
	period, delays, count := &d.headerGrace, &d.getDelays().headers, d.answered.Count()
	floor, usedGrace := d.addSlack(dkg.MinGracePeriod), d.collectionEndTime-d.getFloorStart(&d.dealingGrace)
	if count == len(d.members)/2+1 {
		period.majorityTime = d.runner.config.Loop.Now()
		if delay := period.majorityTime - d.firstServeTime; !d.isBusy {
			d.stragglerTime = period.majorityTime + max(floor-usedGrace, (stragglerFactor-1)*delay)
		}
	}
	if count == int(d.session.Threshold) {
		d.startGracePeriod(period, delays, floor, usedGrace)
	} else if count == len(d.members) {
		d.sampleLastAnswer(period, delays)
	}
}

// getFloorStart lets an idle runner's floor overlap the wait for the t-th answer, which beside f silent members is that
// of the slowest honest one.
func (d *dispute) getFloorStart(period *gracePeriod) time.Duration {
	if d.isBusy {
		return period.quorumTime
	}
	return period.majorityTime
}

// startGracePeriod scales with the delay of the t-th answer. The honest members alone supply t answers, so faulty ones
// cannot stretch it. usedGrace is what an earlier round has taken.
func (d *dispute) startGracePeriod(period *gracePeriod, delays *dkg.DelayEstimator, floor, usedGrace time.Duration) {
	period.isStarted, period.quorumTime = true, d.runner.config.Loop.Now()
	elapsed := period.getQuorumDelay()
	delays.AddSample(elapsed)
	// Behind proxies that hide their round trips, distant members regularly take several times as long as the t-th.
	grace := dkg.ClampDuration(delays.GetUpperBound()-elapsed, 0, maxGraceFactor*period.getTypicalDelay())
	if d.isBusy {
		grace = max(grace, (busySlack-1)*period.getTypicalDelay())
	} else { // Bodies that are sent too early cost only idle processor time.
		grace = max(grace-min(usedGrace, dkg.MinGracePeriod), period.getTypicalDelay()/2)
	}
	period.deadline = max(period.quorumTime+min(grace, dkg.MaxMemberWait), d.getFloorStart(period)+floor-usedGrace)
}

// sampleLastAnswer counts an answer within dkg.MinGracePeriod as another t-th: faulty members can always use that time,
// which must not lengthen later grace periods.
func (d *dispute) sampleLastAnswer(period *gracePeriod, delays *dkg.DelayEstimator) {
	delay, quorumDelay := d.runner.config.Loop.Now()-period.roundStartTime, period.quorumTime-period.roundStartTime
	if delay-quorumDelay <= dkg.MinGracePeriod {
		delay = quorumDelay
	}
	delays.AddSample(min(delay, (1+maxGraceFactor)*quorumDelay, dkg.MaxMemberWait))
}

// startDealingGrace follows the t-th dealing. Members that deal at once and then accept nothing make that the dealing
// of the median honest member, although the session needs the slowest one's acknowledgement. Waiting for its dealing
// then saves all members a round.
func (d *dispute) startDealingGrace() {
	period, delays, floor := &d.dealingGrace, d.getDelays(), d.addSlack(dkg.MinGracePeriod)
	if d.session.IsReshare() {
		floor = minReshareGracePeriod
	}
	d.startGracePeriod(period, &delays.dealings, floor, 0)
	if d.ordinaryGraceEnd = period.deadline; d.savesWork && !d.session.IsReshare() {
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
		delay := min(times[threshold-1]-d.startTime, dkg.MaxMemberWait)
		if times[threshold-1] <= d.ordinaryGraceEnd { // A longer wait would have gained nothing.
			delay = 0
		}
		d.getDelays().neededDealings.AddSample(delay)
	}
}

func (d *dispute) hasExpired(period *gracePeriod) bool {
	return period.isStarted && d.hasPassed(period.deadline)
}

// hasExpiredFor also gives each of the missing operators one and a half of its own round trips.
func (d *dispute) hasExpiredFor(
	period *gracePeriod, missing protocol.IndexSet, getOperator func(protocol.Index) *protocol.Member,
) bool {
	if !d.hasExpired(period) {
		return false
	}
	limit := period.quorumTime + min(maxGraceFactor*period.getQuorumDelay(), dkg.MaxMemberWait)
	return d.hasPassed(min(period.roundStartTime+3*d.findRoundTrip(missing, getOperator)/2, limit))
}

// findRoundTrip returns the longest round trip of the links to the operators at indices.
func (d *dispute) findRoundTrip(
	indices protocol.IndexSet, getOperator func(protocol.Index) *protocol.Member,
) (roundTrip time.Duration) {
	for index := range indices.All() {
		roundTrip = max(roundTrip, d.runner.config.Host.GetRoundTrip(getOperator(index).SigningKey))
	}
	return roundTrip
}
