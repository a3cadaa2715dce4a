package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	maxComplaintWindow = 10 * time.Second
	minAbortTimeout    = 4 * time.Second
	maxAbortTimeout    = time.Minute
	// minJustificationTimeout allows for two syncs of a dealer's disk. An acknowledgement waits for none.
	minJustificationTimeout = 2 * minAbortTimeout
	// A member's complaint window lasts at least windowRoundTripCount of its own round trips, because TCP's slow start
	// needs three for 31 dealings. A faulty member can slow its link, so that counts only up to maxDistanceWindow.
	windowRoundTripCount = 4
	maxDistanceWindow    = 1500 * time.Millisecond
	// busySlack multiplies the waits for members that are running, if the cluster is busy. The slowest answer from a
	// saturated machine takes several times as long as the t-th, and waiting uses no processor time.
	busySlack = 3
	// maxIdleSessionCount reacts to late members before the cluster's load does: they make a runner's sessions accumulate.
	maxIdleSessionCount = 16
	// maxIdleDisputeCount is the same for disputed sessions. Their speculative work could otherwise keep the cluster busy
	// at a fraction of its capacity.
	maxIdleDisputeCount = 3
	// The interval between retransmissions doubles within these limits.
	minRetransmitInterval = 600 * time.Millisecond
	maxRetransmitInterval = 5 * time.Second
)

// round is the progress of a dispute. It only increases, and each round continues the work of the earlier ones.
type round uint8

const (
	// roundCollecting requests dealings, until it has t and their grace period has ended.
	roundCollecting round = iota
	// roundAcknowledging serves dealings, until t members have accepted one.
	roundAcknowledging
	// roundJustifying requests justifications and qualifies dealers.
	roundJustifying
)

// disputeClock holds the times from which a dispute derives its deadline.
type disputeClock struct {
	// isBusy is the cluster's state at startTime.
	isBusy bool
	// savesWork is set if the cluster was busy, or the runner exceeded maxIdleSessionCount or maxIdleDisputeCount.
	savesWork bool
	// hasIdleCores lets the runner and its verifier work in several small batches, as their inputs arrive.
	hasIdleCores         bool
	startTime, abortTime time.Duration
	// stallTime is when a dispute without t qualified dealers next checks for a stall.
	stallTime time.Duration
	// dealingGrace follows the t-th dealing, and headerGrace the t-th answer to the headers.
	dealingGrace, headerGrace gracePeriod
	// ordinaryGraceEnd is the deadline of dealingGrace without the wait for needed dealings.
	ordinaryGraceEnd time.Duration
	// stragglerTime is when an idle runner stops waiting for answers to the headers, or 0.
	stragglerTime time.Duration
	// collectionEndTime is when the first round stopped waiting for dealings.
	collectionEndTime time.Duration
	// firstServeTime is when t dealings were served, and lastServeTime when a later one last was.
	firstServeTime, lastServeTime time.Duration
	// justifyingStartTime is the start of roundJustifying.
	justifyingStartTime time.Duration
	// observedDelay is the time that t members took to acknowledge, or the recent average if that is longer.
	// It is zero until they have.
	observedDelay time.Duration
	// typicalDelay is observedDelay without the effect of a few slow members: see limitToMajority. Complaint windows
	// derive from the former, and the other waits from this.
	typicalDelay time.Duration
	// proofDeadline ends the grace period of the t-th justification, which started at proofQuorumTime. It is zero until
	// t dealers have answered.
	proofDeadline, proofQuorumTime time.Duration
	// proofTimeout is the length of that grace period.
	proofTimeout                                           time.Duration
	retransmitTime, lastRetransmitTime, retransmitInterval time.Duration
	// now is the time of the running evaluation, and nextTime the earliest at which its result changes without a message.
	now, nextTime time.Duration
}

// hasPassed reports whether deadline has come, and otherwise has the dispute evaluated again at that time.
func (c *disputeClock) hasPassed(deadline time.Duration) bool {
	if c.now < deadline {
		c.nextTime = min(c.nextTime, deadline)
	}
	return c.now >= deadline
}

func (c *disputeClock) getComplaintWindow() time.Duration {
	return dkg.ClampDuration(2*c.observedDelay, dkg.MinComplaintWindow, maxComplaintWindow)
}

// getDeadline returns the time from which the dispute closes as soon as t dealers qualify.
func (c *disputeClock) getDeadline() time.Duration { return c.firstServeTime + c.getComplaintWindow() }

// getProofCutoff returns the last time at which a new input can be verified before the deadline.
func (c *disputeClock) getProofCutoff() time.Duration {
	return c.getDeadline() - c.getComplaintWindow()/4
}

// getGracePeriod returns how long the dispute waits for further acknowledgements once it has t.
func (c *disputeClock) getGracePeriod() time.Duration {
	return max(dkg.MinGracePeriod, c.addSlack(c.typicalDelay))
}

func (c *disputeClock) addSlack(wait time.Duration) time.Duration {
	if c.isBusy {
		wait *= busySlack
	}
	return min(wait, maxComplaintWindow)
}

func (d *dispute) startRounds() {
	expectedDelay := d.getDelays().acknowledgements.GetUpperBound()
	d.startTime = d.runner.config.Loop.Now()
	d.dealingGrace.roundStartTime, d.isBusy = d.startTime, d.runner.config.Host.IsBusy()
	hasManySessions := len(d.runner.disputes) > maxIdleSessionCount || d.runner.disputedCount > maxIdleDisputeCount
	d.savesWork, d.hasIdleCores = d.isBusy || hasManySessions, !hasManySessions && d.runner.config.HasIdleCores()
	if !d.session.IsReshare() {
		d.wasBusy = d.runner.wasRecentlyBusy()
		d.punctualDealers = dkg.SelectIndices(d.session.Members, d.runner.latenessScores.isPunctual)
	}
	d.postponeAbort(d.startTime)
	d.stallTime = d.startTime + dkg.ClampDuration(4*expectedDelay, minRetransmitInterval, silenceTimeout/2)
	d.retransmitInterval = min(d.addSlack(max(2*expectedDelay, minRetransmitInterval)), maxRetransmitInterval)
	d.retransmitTime = d.startTime + d.retransmitInterval
	request := &message.DealRequest{Signed: d.withoutProofs}
	for index, operator := range d.session.ListOperators() {
		if index == len(d.dealers) { // The others only receive, and verify no credential.
			request = &message.DealRequest{Signed: new(*d.withoutProofs)}
			request.Signed.Credentials = nil
		}
		d.runner.config.Sender.Send(operator, request)
	}
}

// postponeAbort gives the round that starts at startTime a whole timeout. Only t acknowledgements update the estimate,
// so a timeout that covered two rounds would abort every dispute of a pool that has become slow.
func (d *dispute) postponeAbort(startTime time.Duration) {
	timeout := dkg.ClampDuration(16*d.getDelays().acknowledgements.GetUpperBound(), minAbortTimeout, maxAbortTimeout)
	d.abortTime = max(d.abortTime, startTime+timeout)
}

// evaluateRounds sends what is due, closes the dispute if it can, and otherwise sets its timer.
func (d *dispute) evaluateRounds() {
	if d.isClosing || d.isFinished {
		return
	}
	s, loop := d.session, d.runner.config.Loop
	d.now = loop.Now()
	d.nextTime = d.now + maxAbortTimeout
	d.unresponsiveMembers = d.runner.responses.SelectUnresponsive(s.Members, s.GetFaultLimit(), d.now)
	d.unreachableMembers = d.runner.selectDisconnected(s.Session, d.unresponsiveMembers)
	d.unresponsiveDealers = d.unresponsiveMembers
	if s.IsReshare() {
		d.unresponsiveDealers = d.runner.responses.SelectUnresponsive(s.GetDealers(), s.GetFaultLimit(), d.now) |
			d.skippedDealers
	}
	if d.round < roundAcknowledging {
		d.collectDealings()
	}
	var result qualification
	if d.round >= roundAcknowledging {
		d.verifyDueAcknowledgements()
		d.markAcceptedDealings()
		d.serveDealings()
		d.verifyDueJustifications()
	}
	if d.round == roundJustifying {
		result = d.qualifyDealers()
	}
	if hasEnough := result.expected.Count() >= int(s.Threshold); hasEnough != d.hasEnoughDealers {
		if d.hasEnoughDealers = hasEnough; !hasEnough {
			d.nextTime = d.now // The next evaluation may serve late dealings.
		}
	}
	if d.repeatJustifications(result.expected) || d.closeIfDecided(result) {
		return
	}
	if result.qualified.Count() < int(s.Threshold) {
		d.reportStall()
	}
	if d.isDraftDue(result) {
		d.updateDraft(result.expected)
	}
	for d.hasPassed(d.retransmitTime) {
		d.queryOperators()
		d.retransmitInterval = eventloop.ComputeBackoff(d.retransmitInterval, 0, maxRetransmitInterval)
		d.lastRetransmitTime, d.retransmitTime = d.now, d.now+d.retransmitInterval
		d.nextTime = d.now // The next evaluation verifies the answers that have waited for a quorum.
	}
	if d.timerDeadline == 0 || d.timerDeadline > d.nextTime { // An early evaluation only sets the timer again.
		d.timerDeadline = d.nextTime
		d.timer.RestartTimer(loop, d.nextTime-d.now, func() {
			d.timerDeadline = 0
			d.evaluateRounds()
		})
	}
}

// isDraftDue reports whether to build the key before the closing. Each further answer outdates a draft, and the
// verifier finishes one before it starts the next. So an idle runner first waits for the t answers that the honest
// dealers alone supply. One that saves work builds only the final draft, which lists every header that it has served.
func (d *dispute) isDraftDue(result qualification) bool {
	return !d.savesWork && (!result.isProving || d.proofDeadline != 0)
}

// closeIfDecided reports whether it has issued the key, aborted the dispute, or started another evaluation.
func (d *dispute) closeIfDecided(result qualification) bool {
	if d.status.IsHeld {
		return false
	}
	s, isVerifying := d.session, d.pendingCount > 0 || len(d.unverified) > 0
	isExpired := d.hasPassed(d.abortTime) && !isVerifying
	hasEnoughMembers := d.ejectedMembers.Count() <= s.GetFaultLimit()
	if hasEnoughMembers && result.qualified.Count() >= int(s.Threshold) && (result.isFinal || isExpired) {
		if d.updateDraft(result.qualified) {
			d.recordJustifyingDuration()
			d.runner.closeDispute(d)
			return true
		}
		if d.repeatJustifications(result.qualified) {
			return true
		}
	}
	isAborted := isExpired || d.ejectedDealers.Count() > s.GetFaultLimit() || !hasEnoughMembers
	if isAborted {
		d.recordJustifyingDuration()
		d.runner.abortDispute(d, message.AbortTooFewDealers)
	}
	return isAborted
}

// recordJustifyingDuration also samples an aborted dispute, so a timeout that is too short grows.
func (d *dispute) recordJustifyingDuration() {
	if d.recipients != 0 {
		d.runner.justifyingDuration = d.now - d.justifyingStartTime
	}
}

// markAcceptedDealings marks none until t members have accepted all of the first, or until getSplitTime. The other
// members are then one set of recipients for all dealers, whichever dealings faulty members accept.
func (d *dispute) markAcceptedDealings() {
	faultLimit, unserved := d.session.GetFaultLimit(), d.ejectedMembers
	for dealer := range (d.firstServed &^ d.ejectedDealers).All() {
		unserved |= d.findPossibleRecipients(&d.dealers[dealer-1])
	}
	if !d.hasQuorum && unserved.Count() <= faultLimit {
		d.hasQuorum = true
		d.sampleNeededDealings(d.session.GetAllIndices() &^ unserved)
	}
	for dealer := range (d.served &^ d.ejectedDealers).All() {
		state := &d.dealers[dealer-1]
		if state.stage != stageUnaccepted || (d.findPossibleRecipients(state)|d.ejectedMembers).Count() > faultLimit {
			continue
		}
		if d.round == roundAcknowledging {
			d.startJustifying(d.findQuorumTime(state.acceptedBy))
		}
		if unserved.Count() <= faultLimit || d.hasPassed(d.getSplitTime()) {
			state.stage, state.quorumTime = stageAccepted, d.now
		}
	}
}

// isAwaitingQuorum reports whether fewer than t members have accepted all of the first dealings, and still may without
// any further message.
func (d *dispute) isAwaitingQuorum() bool {
	return !d.hasQuorum && d.lastRetransmitTime <= d.firstServeTime
}

// getSplitTime returns the time from which dealers may be asked for different recipients. Such sets can exceed a new
// key's size limit, and a dealer may have no room left for a common one. So slow members get longer.
func (d *dispute) getSplitTime() time.Duration {
	if d.session.IsReshare() {
		return d.getDeadline()
	}
	return max(d.getDeadline(), (d.startTime+d.abortTime)/2)
}

// startJustifying fixes the dispute's time scale from quorumTime, when the t-th valid acknowledgement arrived.
func (d *dispute) startJustifying(quorumTime time.Duration) {
	estimator, elapsed := &d.getDelays().acknowledgements, quorumTime-d.firstServeTime
	// The answers may follow a retransmission, whose timeout must not be sampled into its own estimate.
	estimator.AddSample(min(elapsed, d.now-d.lastRetransmitTime))
	d.round, d.observedDelay = roundJustifying, max(elapsed, estimator.GetMean())
	majority, majorityDelay := &d.getDelays().majority, d.headerGrace.majorityTime-d.firstServeTime
	majority.AddSample(min(majorityDelay, d.now-d.lastRetransmitTime))
	d.typicalDelay = limitToMajority(d.observedDelay, max(majorityDelay, majority.GetMean()))
	d.justifyingStartTime = d.now
	d.stallTime = d.now + min(d.getComplaintWindow()+max(2*d.runner.justifyingDuration, minRetransmitInterval),
		silenceTimeout/2)
	timeout := max(8*d.getComplaintWindow(), 2*d.runner.justifyingDuration)
	d.abortTime = max(d.abortTime, d.now+minJustificationTimeout+min(timeout, maxAbortTimeout))
	// The t answers show that the runner's own links work, so the silence of the others is an observation.
	for _, operator := range d.session.ListOperators() {
		if dealer, member := d.session.FindRoles(operator); d.messageCounts[operator] == 0 && !d.held.Contains(dealer) &&
			!d.ejectedMembers.Contains(member) {
			d.runner.responses.RecordRequest(operator, d.now)
		}
	}
}
