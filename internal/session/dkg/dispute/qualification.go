package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// qualification is the result of one evaluation of all dealers.
type qualification struct {
	// expected lists the dealers that qualify by the deadline unless evidence arrives or a verification fails.
	qualified, expected protocol.IndexSet
	// isFinal is set if the dispute waits for no other dealer.
	isFinal bool
	// isProving is set while it waits for a dealer's justification.
	isProving bool
}

// findUnserved returns the members that are not ejected and have not accepted the dealing.
func (d *dispute) findUnserved(state *dealerState) protocol.IndexSet {
	return d.session.GetAllIndices() &^ (state.acceptedBy | d.ejectedMembers)
}

// qualifyDealers also requests the justifications that are due.
func (d *dispute) qualifyDealers() (result qualification) {
	s, candidates := d.session, d.served&^d.ejectedDealers
	if !s.IsReshare() {
		candidates &= d.acknowledged
		candidates &^= d.selectUnasked(candidates)
	}
	d.lateDealers = d.selectLateDealers()
	d.updateProofDeadline(candidates)
	if d.answered&^d.checked == 0 { // Otherwise the recipients would include members whose answers have arrived.
		d.requestJustifications(candidates)
	}
	d.updateProofDeadline(candidates) // The runner may have followed a substitute.

	// timely lists the dealers whose answers and complaint windows the deadline covers, and pending those of them that
	// are still proving, being verified, or in a complaint window.
	var timely, pending, answered protocol.IndexSet
	extended := d.selectExtended(candidates &^ d.lateDealers)
	for dealer := range candidates.All() {
		state := &d.dealers[dealer-1]
		needsProof, windowEnd := d.findUnserved(state) != 0, d.computeWindowEnd(dealer)
		if !needsProof || state.justification != nil {
			answered.Add(dealer)
		}
		if !needsProof || state.stage == stageJustified && d.hasPassed(windowEnd) {
			result.qualified.Add(dealer)
		}
		answerDeadline := d.computeAnswerDeadline(dealer)
		isLate := needsProof && d.proofDeadline != 0 && state.answerTime > answerDeadline && !extended.Contains(dealer)
		if isLate || d.lateDealers.Contains(dealer) && windowEnd > max(d.now, d.getDeadline()) {
			continue
		}
		timely.Add(dealer)
		if state.stage == stageUnaccepted && !d.firstServed.Contains(dealer) && !d.hasPassed(windowEnd) {
			pending.Add(dealer)
		}
		isProving := (state.stage == stageAccepted || state.stage == stageRequested) &&
			(d.proofDeadline == 0 || !d.hasPassed(answerDeadline)) && !d.status.OfflineDealers.Contains(dealer)
		if needsProof && (isProving || state.justification != nil && !result.qualified.Contains(dealer)) {
			pending.Add(dealer)
			result.isProving = result.isProving || isProving
		}
	}

	if d.proofDeadline == 0 && !s.IsReshare() {
		// The honest dealers alone supply t cooperative answers, so faulty ones cannot lengthen this wait.
		cooperative := d.selectCooperative(d.arrived & d.acknowledged &^ (d.ejectedDealers | d.status.OfflineDealers))
		awaited := cooperative &^ (d.lateDealers | answered)
		pending, result.isProving = pending|awaited, result.isProving || awaited != 0
	}

	// Late dealers count only if they are needed: the verifier would start to verify them after the deadline.
	result.expected = answered
	if (answered & timely).Count() >= int(s.Threshold) {
		result.expected &= timely
	}
	if (result.qualified & timely).Count() >= int(s.Threshold) {
		result.qualified &= timely
	}
	awaited := s.GetAllIndices() &^ (d.ejectedDealers | d.unresponsiveDealers)
	if !d.needsLateDealings() {
		awaited &= d.served
	}
	isComplete := awaited&^result.qualified == 0
	result.isFinal = isComplete ||
		d.hasPassed(d.getDeadline()) && pending == 0 && !d.extendWait(awaited&^result.qualified)
	return result
}

// computeAnswerDeadline returns when a dealer's justification is due. Faulty members can make a dealer the last to be
// asked, so its time also counts from when its request is due. That is shorter for a dealing that missed the first
// round, and does not apply to a late one, because the allowances for dealings and for proofs would add up.
func (d *dispute) computeAnswerDeadline(dealer protocol.Index) time.Duration {
	if d.lateDealers.Contains(dealer) {
		return d.proofDeadline
	}
	timeout := d.getComplaintWindow() / 2
	if d.firstServed.Contains(dealer) {
		timeout = max(timeout, d.proofTimeout)
	}
	return max(d.proofDeadline, d.dealers[dealer-1].quorumTime+d.getGracePeriod()+timeout)
}

// computeWindowEnd returns when the last member's time to complain about a served dealing ends. A member's window
// starts when the runner itself sends it the dealing, and ends early when the member accepts or rejects that.
func (d *dispute) computeWindowEnd(dealer protocol.Index) (end time.Duration) {
	state, window := &d.dealers[dealer-1], d.getComplaintWindow()
	for member := range (d.findUnserved(state) &^ (state.rejectedBy | d.unreachableMembers)).All() {
		sendTime, recipient := d.now, &d.members[member-1]
		if recipient.sent.Contains(dealer) {
			sendTime = recipient.sendTimes[dealer-1]
		}
		end = max(end, sendTime+window, sendTime+min(windowRoundTripCount*recipient.roundTrip, maxDistanceWindow))
		if d.dealtInTime.Contains(member) {
			// It is known to be running, so under load its complaint may be in a queue.
			end = max(end, sendTime+min(4*d.observedDelay, maxComplaintWindow))
		}
	}
	return end
}

// updateProofDeadline starts the grace period of the dealers that are still proving, once t others have answered. It
// lasts at least until a quarter of the window before the deadline. It scales with the t-th shortest answer so far, so
// further answers correct it if faulty dealers that were slow are among the first t.
// A dealer that has not accepted the first dealings does not count: colluders need no proof for each other, and
// could start the period when half of the honest dealers have answered.
func (d *dispute) updateProofDeadline(dealers protocol.IndexSet) {
	durations := make([]time.Duration, 0, protocol.MaxCommitteeSize)
	for dealer := range d.selectCooperative(dealers).All() {
		if state := &d.dealers[dealer-1]; d.findUnserved(state) == 0 {
			durations = append(durations, 0)
		} else if state.justification != nil {
			durations = append(durations, state.answerTime-state.requestTime)
		}
	}
	if len(durations) < int(d.session.Threshold) {
		d.proofDeadline = 0
		return
	}
	slices.Sort(durations)
	// On a saturated machine, the slowest of n proofs takes much longer than the slowest acknowledgement.
	quorumDuration := max(d.typicalDelay, limitToMajority(durations[d.session.Threshold-1], durations[len(d.dealers)/2]))
	timeout := d.addSlack(max(2*quorumDuration, d.addSlack(quorumDuration)))
	if d.proofDeadline == 0 {
		d.proofQuorumTime, d.proofTimeout = d.now, timeout
	}
	d.proofTimeout = min(d.proofTimeout, timeout)
	d.proofDeadline = max(d.proofQuorumTime+d.proofTimeout, d.getProofCutoff())
}
