package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// silenceTimeout is how long a request must stay unanswered before its member counts as failing. With the next
	// draw's session, it stays below the 3 s that a create may take when a failure domain is lost.
	silenceTimeout = 1600 * time.Millisecond
	// stallCheckInterval separates the checks of a stalled session, and so its notices.
	stallCheckInterval = 100 * time.Millisecond
)

// reportStall tells the replica which members keep a session from t qualified dealers, if they can cause another draw.
// Evidence that is being judged may explain what a member has not accepted.
func (d *dispute) reportStall() {
	if d.status.IsHeld || !d.hasPassed(d.stallTime) && (d.failingMembers != 0 || !d.lacksQuorum()) {
		return
	}
	d.stallTime = d.now + stallCheckInterval
	d.hasPassed(d.stallTime)
	var failing protocol.IndexSet
	for member := range d.session.GetAllIndices().All() {
		if d.isRefusing(member) || d.isSilent(member) {
			failing.Add(member)
		}
	}
	// The leader adds the offline members, which in a reshare the runner does not know.
	if !d.session.IsReshare() && (failing|d.status.OfflineDealers).Count() <= d.session.GetFaultLimit() {
		failing = 0
	}
	if failing != d.failingMembers {
		d.failingMembers = failing
		d.runner.sendToReplica(&message.StallNotice{SessionID: d.session.SessionID, FailingMembers: failing,
			Headers: d.listHeaders(d.session.GetAllIndices())})
	}
}

// lacksQuorum reports whether the session cannot get t acceptances unless an offline member returns, or one that has
// refused changes its answer.
func (d *dispute) lacksQuorum() bool {
	missing := d.status.OfflineDealers &^ d.acknowledged
	if missing == 0 || d.session.IsReshare() {
		return false
	}
	for member := range d.acknowledged.All() {
		if d.isRefusing(member) {
			missing.Add(member)
		}
	}
	return missing.Count() > d.session.GetFaultLimit()
}

// isRefusing reports whether member has answered, but without accepting more than f of the first dealings. An invalid
// acknowledgement does not count, because it may be a victim's.
func (d *dispute) isRefusing(member protocol.Index) bool {
	state := &d.members[member-1]
	isAnswered := state.acknowledgement != nil || state.rejected != 0
	return isAnswered && (d.firstServed&^state.getAccepted()).Count() > d.session.GetFaultLimit()
}

// isSilent reports whether member has not dealt, accepted the first dealings or justified within silenceTimeout of the
// request.
func (d *dispute) isSilent(member protocol.Index) bool {
	requestTime := d.now
	switch dealer := &d.dealers[member-1]; {
	case !d.session.IsReshare() && !d.arrived.Contains(member):
		requestTime = d.startTime
	case d.round >= roundAcknowledging && d.firstServed&^(d.members[member-1].getAccepted()|d.ejectedDealers) != 0:
		requestTime = d.findAcceptanceRequestTime(member)
	case !d.session.IsReshare() && dealer.stage == stageRequested:
		requestTime = dealer.requestTime
	}
	return d.now >= requestTime+silenceTimeout
}

// findAcceptanceRequestTime returns when the runner asked for the acknowledgement that member owes, or the current time
// if it owes none. Faulty members can delay the verification of its answer, and can make it need the bodies.
func (d *dispute) findAcceptanceRequestTime(member protocol.Index) time.Duration {
	state := &d.members[member-1]
	if (d.answered &^ d.checked).Contains(member) {
		return d.now
	}
	requestTime := d.firstServeTime
	if state.needsDealings {
		for dealer := range (d.firstServed & state.sent).All() {
			requestTime = max(requestTime, state.sendTimes[dealer-1])
		}
	}
	return requestTime
}
