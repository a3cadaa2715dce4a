package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
)

const (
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

// round is the progress of a dispute. It only increases.
type round uint8

const (
	// roundQueued collects a coordinator's dealings while the dispute waits for a slot.
	roundQueued round = iota
	// roundVerifying verifies those dealings.
	roundVerifying
	// roundAcknowledging serves dealings and requests the missing ones, until t members have accepted one.
	roundAcknowledging
	// roundJustifying also requests justifications and qualifies dealers.
	roundJustifying
)

// disputeClock holds the times from which a dispute derives its deadlines.
type disputeClock struct {
	startTime, abortTime time.Duration
	// firstServeTime is when t dealings had been served, and lastServeTime when any last was.
	firstServeTime, lastServeTime time.Duration
	// observedDelay is the time that t members took to acknowledge, or the recent average if that is longer.
	// It is zero until they have.
	observedDelay                      time.Duration
	retransmitTime, retransmitInterval time.Duration
	// now is the time of the running evaluation.
	now time.Duration
}

func (c *disputeClock) getComplaintWindow() time.Duration {
	return dkg.ClampDuration(2*c.observedDelay, dkg.MinComplaintWindow, maxComplaintWindow)
}

func (d *dispute) startRounds() {
	expectedDelay := d.arbiter.acknowledgementDelay.GetUpperBound()
	d.round, d.startTime = roundVerifying, d.arbiter.config.Loop.Now()
	d.abortTime = d.startTime + dkg.ClampDuration(16*expectedDelay, minAbortTimeout, maxAbortTimeout)
	d.retransmitInterval = max(minRetransmitInterval, 2*expectedDelay)
	d.retransmitTime = d.startTime + d.retransmitInterval
	d.refreshEjected()
	// Evaluating later keeps a closing from running inside the caller's iteration over the queue.
	d.session.timer.RestartTimer(d.arbiter.config.Loop, 0, d.evaluateRounds)
}

func (d *dispute) getJustificationTimeout() time.Duration {
	return dkg.ClampDuration(10*d.observedDelay, minJustificationTimeout, maxComplaintWindow)
}

// evaluateRounds sends what is due, closes the session if it can, and otherwise sets the timer to the next deadline.
func (d *dispute) evaluateRounds() {
	if d.session.phase != PhaseDisputed {
		return
	}
	d.now = d.arbiter.config.Loop.Now()
	if d.round == roundVerifying {
		if d.pendingCount > 0 {
			return
		}
		d.serveDealings()
		d.round = roundAcknowledging
	} else if missing, _ := d.findMissing(); d.held != d.served && (missing == 0 || d.now >= d.lastServeTime+
		serveInterval) {
		d.serveDealings()
	}
	d.verifyDueJustifications()
	d.markAcceptedDealings()
	result := qualification{isWaiting: true}
	if d.round == roundJustifying {
		result = d.qualifyDealers()
	}
	if d.closeIfDecided(result) {
		return
	}
	d.prepareKey(result.answered)
	if d.now >= d.retransmitTime {
		d.broadcastUpdate(d.served, true)
		d.retransmitInterval *= 2
		d.retransmitTime = d.now + d.retransmitInterval
	}
	d.scheduleEvaluation(result.deadlines)
}

// closeIfDecided reports whether it has issued the key, aborted the session, or started another evaluation.
func (d *dispute) closeIfDecided(result qualification) bool {
	s, isExpired := d.session, d.now >= d.abortTime
	if d.pendingCount > 0 || len(d.unverified) > 0 || s.holdCount > 0 {
		return false
	}
	hasEnoughMembers := d.ejectedMembers.Count() <= s.GetFaultLimit()
	if hasEnoughMembers && result.qualified.Count() >= int(s.Threshold) && (!result.isWaiting || isExpired) {
		if draft, inputs := d.newDraft(result.qualified); draft != nil {
			d.arbiter.issueKey(s, draft, inputs)
			return true
		}
		if !isExpired && d.repeatJustifications(result.qualified) {
			d.evaluateRounds()
			return true
		}
	}
	isAborted := isExpired || d.ejectedDealers.Count() > s.GetFaultLimit() || !hasEnoughMembers
	if isAborted {
		d.arbiter.abortSession(s, AbortTooFewDealers)
	}
	return isAborted
}

// scheduleEvaluation sets the timer to the earliest future one of deadlines and the dispute's own.
func (d *dispute) scheduleEvaluation(deadlines []time.Duration) {
	deadlines = append(deadlines, d.abortTime, d.retransmitTime)
	if d.held != d.served {
		deadlines = append(deadlines, d.lastServeTime+serveInterval)
	}
	if len(d.unverified) > 0 {
		deadlines = append(deadlines, d.batchStartTime+maxBatchDelay)
	}
	deadlines = slices.DeleteFunc(deadlines, func(deadline time.Duration) bool { return deadline <= d.now })
	d.session.timer.RestartTimer(d.arbiter.config.Loop, slices.Min(deadlines)-d.now, d.evaluateRounds)
}

// serveDealings sends members the dealings that arrived since the last call. The first call requests the missing ones.
func (d *dispute) serveDealings() {
	unsentDealers := d.held &^ d.served
	if d.served.Count() < int(d.session.Threshold) {
		d.firstServeTime = d.now
	}
	for dealer := range unsentDealers.All() {
		d.dealers[dealer-1].serveTime = d.now
	}
	d.served, d.lastServeTime = d.held, d.now
	d.broadcastUpdate(unsentDealers, d.round == roundVerifying)
}

func (d *dispute) markAcceptedDealings() {
	for dealer := range (d.served &^ d.ejectedDealers).All() {
		state := &d.dealers[dealer-1]
		if state.stage == stageUnaccepted && (state.acceptedBy&^d.ejectedMembers).Count() >= int(d.session.Threshold) {
			state.stage, state.quorumTime = stageAccepted, d.now
			if d.round == roundAcknowledging {
				d.startJustifying(d.now - state.serveTime)
			}
		}
	}
}

// startJustifying fixes the dispute's time scale from elapsed, the time that the first t acknowledgements took.
func (d *dispute) startJustifying(elapsed time.Duration) {
	estimator := &d.arbiter.acknowledgementDelay
	estimator.AddSample(min(elapsed, maxComplaintWindow))
	d.round, d.observedDelay = roundJustifying, max(elapsed, estimator.GetMean(), time.Millisecond)
	d.abortTime = max(d.abortTime, d.now+minAbortTimeout/2+4*d.getComplaintWindow()+d.getJustificationTimeout())
}
