package dkg

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

const (
	// MinComplaintWindow is the least time that a member has to complain about a dealing before it can qualify without that member.
	MinComplaintWindow = 250 * time.Millisecond
	maxComplaintWindow = 10 * time.Second
	// minLiveExtension is the least extra time for a member that has dealt but not acknowledged.
	minLiveExtension        = 100 * time.Millisecond
	minJustificationTimeout = time.Second
	minAbortTimeout         = 4 * time.Second
	maxAbortTimeout         = time.Minute
	// serveInterval batches dealings that arrive one by one, so that members sign few acknowledgements.
	serveInterval = 20 * time.Millisecond
	// minRetransmitInterval doubles with each retransmission.
	minRetransmitInterval = 600 * time.Millisecond
)

// disputeClock holds the times from which a dispute derives its deadlines.
type disputeClock struct {
	startTime, abortTime time.Duration
	isAnnounced          bool
	// firstServeTime is when t dealings had been served, and lastServeTime when any last was.
	firstServeTime, lastServeTime time.Duration
	// observedDelay is the time that t members took to acknowledge, or the recent average if that is longer.
	// It is zero until they have.
	observedDelay                      time.Duration
	retransmitTime, retransmitInterval time.Duration
	// now is the time of the running evaluation, and nextDeadline the earliest deadline that it found unexpired.
	now, nextDeadline time.Duration
}

// hasExpired reports whether deadline has passed, and otherwise arranges an evaluation for it.
func (c *disputeClock) hasExpired(deadline time.Duration) bool {
	if c.now < deadline {
		c.nextDeadline = min(c.nextDeadline, deadline)
	}
	return c.now >= deadline
}

func (c *disputeClock) getComplaintWindow() time.Duration {
	return clampDuration(2*c.observedDelay, MinComplaintWindow, maxComplaintWindow)
}

func (d *dispute) startRounds() {
	expectedDelay := d.arbiter.acknowledgementDelay.getUpperBound()
	d.startTime = d.arbiter.config.Loop.Now()
	d.abortTime = d.startTime + clampDuration(16*expectedDelay, minAbortTimeout, maxAbortTimeout)
	d.retransmitInterval = max(minRetransmitInterval, 2*expectedDelay)
	d.retransmitTime = d.startTime + d.retransmitInterval
	d.refreshEjected()
	// Evaluating later keeps a closing from running inside the caller's iteration over the queue.
	d.session.timer.restartTimer(d.arbiter.config.Loop, 0, d.evaluateRounds)
}

// evaluateRounds sends what is due, closes the session if it can, and otherwise sets the timer to the next deadline.
func (d *dispute) evaluateRounds() {
	s, loop := d.session, d.arbiter.config.Loop
	if s.phase != PhaseDisputed || !d.isAnnounced && d.pendingCount > 0 {
		return
	}
	if !d.isAnnounced && d.checks == nil && s.UsesJointCheck() && d.combineDealings() {
		return
	}
	d.now = loop.Now()
	d.nextDeadline = d.now + maxAbortTimeout
	d.serveDealings()
	d.verifyDueJustifications()
	qualified, isWaiting := d.advanceRounds()
	isExpired := d.hasExpired(d.abortTime)
	if d.pendingCount == 0 && len(d.unverified) == 0 && s.holdCount == 0 {
		hasEnoughMembers := d.ejectedMembers.Count() <= s.GetFaultLimit()
		if hasEnoughMembers && qualified.Count() >= int(s.Threshold) && (!isWaiting || isExpired) {
			d.issueKey(qualified)
			return
		}
		if isExpired || d.ejectedDealers.Count() > s.GetFaultLimit() || !hasEnoughMembers {
			d.arbiter.abortSession(s, AbortTooFewDealers)
			return
		}
	}
	if d.hasExpired(d.retransmitTime) {
		d.broadcastUpdate(d.served, true)
		d.retransmitInterval *= 2
		d.retransmitTime = d.now + d.retransmitInterval
		d.hasExpired(d.retransmitTime)
	}
	s.timer.restartTimer(loop, d.nextDeadline-d.now, d.evaluateRounds)
}

// serveDealings announces the dispute, and sends members the dealings that arrived since the last call.
func (d *dispute) serveDealings() {
	unsentDealers := d.held &^ d.served
	missing, _ := d.findMissing()
	if d.isAnnounced && (unsentDealers == 0 || missing != 0 && !d.hasExpired(d.lastServeTime+serveInterval)) {
		return
	}
	if d.served.Count() < int(d.session.Threshold) {
		d.firstServeTime = d.now
	}
	for dealer := range unsentDealers.All() {
		d.dealers[dealer-1].serveTime = d.now
	}
	d.served, d.lastServeTime = d.held, d.now
	d.broadcastUpdate(unsentDealers, !d.isAnnounced)
	d.isAnnounced = true
}

// findUnserved returns the members that are not ejected and have not accepted the dealing.
func (d *dispute) findUnserved(state *dealerState) protocol.IndexSet {
	return d.session.GetAllIndices() &^ (state.acceptedBy | d.ejectedMembers)
}

// advanceRounds requests the justifications that are due. It returns the qualified dealers, and
// whether an unexpired deadline could still add a dealer or bring a complaint.
func (d *dispute) advanceRounds() (qualified protocol.IndexSet, isWaiting bool) {
	s := d.session
	candidates := d.served &^ d.ejectedDealers
	for dealer := range candidates.All() {
		if state := &d.dealers[dealer-1]; !state.hasQuorum && (state.acceptedBy&^d.ejectedMembers).Count() >= int(s.Threshold) {
			state.hasQuorum, state.quorumTime = true, d.now
			d.observeDelay(d.now - state.serveTime)
		}
	}
	if d.observedDelay == 0 {
		return 0, true
	}
	window := d.getComplaintWindow()
	// A member that dealt is known to be running, so its acknowledgement or complaint is probably in transit.
	var awaited protocol.IndexSet
	if !s.IsReshare() {
		awaited = candidates &^ d.acknowledged
	}
	isAwaiting := awaited != 0 && !d.hasExpired(d.firstServeTime+window+clampDuration(6*d.observedDelay, minLiveExtension, maxComplaintWindow))
	for dealer := range (candidates &^ awaited).All() {
		state := &d.dealers[dealer-1]
		isQualified, isPending := d.advanceDealer(dealer, isAwaiting)
		if isQualified {
			qualified.Add(dealer)
		}
		// A dealing that arrives in the second half of the window delays nobody, so late dealers cannot add a window each.
		isWaiting = isWaiting || isPending && state.serveTime <= d.firstServeTime+window/2
	}
	isComplete := qualified == s.GetAllIndices()&^d.ejectedDealers
	return qualified, !isComplete && (isWaiting || isAwaiting || !d.hasExpired(d.firstServeTime+window))
}

// observeDelay fixes the dispute's time scale when the first dealing reaches t acknowledgements.
func (d *dispute) observeDelay(elapsed time.Duration) {
	if d.observedDelay == 0 {
		estimator := &d.arbiter.acknowledgementDelay
		estimator.addSample(min(elapsed, maxComplaintWindow))
		d.observedDelay = max(elapsed, estimator.mean, time.Millisecond)
		d.abortTime = max(d.abortTime, d.now+minAbortTimeout/2+4*d.getComplaintWindow()+d.getJustificationTimeout())
	}
}

func (d *dispute) getJustificationTimeout() time.Duration {
	return clampDuration(10*d.observedDelay, minJustificationTimeout, maxComplaintWindow)
}

// advanceDealer reports whether a dealer is qualified, or else whether it may still qualify before its deadline.
func (d *dispute) advanceDealer(dealer protocol.Index, isAwaitingMember bool) (isQualified, isPending bool) {
	s, state := d.session, &d.dealers[dealer-1]
	unserved, window := d.findUnserved(state), d.getComplaintWindow()
	switch {
	case !state.hasQuorum:
		return false, !d.hasExpired(state.serveTime + window)
	case unserved == 0:
		return true, false
	case state.justification != nil:
		isQualified = d.hasExpired(state.serveTime + window)
		return isQualified, !isQualified
	case state.hasAnswered:
		return false, false
	case state.recipients != 0:
		return false, !d.hasExpired(state.requestTime + d.getJustificationTimeout())
	}
	// A justification costs more than the rest of the session, so late members get part of the window first.
	grace := window / 8
	if isAwaitingMember {
		grace = window / 2
	}
	if d.hasExpired(state.quorumTime + grace) {
		state.recipients, state.requestTime = unserved, d.now
		d.arbiter.config.Sender.Send(s.GetDealer(dealer).SigningKey, &message.DisputeUpdate{Signed: s.signed, Held: d.served, Recipients: unserved})
		d.hasExpired(state.requestTime + d.getJustificationTimeout())
	}
	return false, true
}
