package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// qualification is the result of one evaluation of all dealers.
type qualification struct {
	// answered also lists the dealers that lack only a deadline or the verification of their justification.
	qualified, answered protocol.IndexSet
	// isWaiting is set if an unexpired deadline could still add a dealer or bring a complaint.
	isWaiting bool
	// deadlines lists the times at which the result can change without a message.
	deadlines []time.Duration
}

// findUnserved returns the members that are not ejected and have not accepted the dealing.
func (d *dispute) findUnserved(state *dealerState) protocol.IndexSet {
	return d.session.GetAllIndices() &^ (state.acceptedBy | d.ejectedMembers)
}

// qualifyDealers also requests the justifications that are due.
func (d *dispute) qualifyDealers() (result qualification) {
	s, candidates, window := d.session, d.served&^d.ejectedDealers, d.getComplaintWindow()
	windowEnd := d.firstServeTime + window

	// A member that dealt is known to be running, so its acknowledgement or complaint is probably in transit.
	var awaited protocol.IndexSet
	if !s.IsReshare() {
		awaited = candidates &^ d.acknowledged
	}
	extensionEnd := windowEnd + dkg.ClampDuration(6*d.observedDelay, minLiveExtension, maxComplaintWindow)
	isAwaitingMember := awaited != 0 && d.now < extensionEnd
	if isAwaitingMember {
		result.isWaiting, result.deadlines = true, append(result.deadlines, extensionEnd)
	}

	for dealer := range (candidates &^ awaited).All() {
		if state := &d.dealers[dealer-1]; state.justification != nil || d.findUnserved(state) == 0 {
			result.answered.Add(dealer)
		}
		if isQualified, deadline := d.advanceDealer(dealer, isAwaitingMember); isQualified {
			result.qualified.Add(dealer)
		} else if d.now < deadline {
			result.deadlines = append(result.deadlines, deadline)
			// A dealing that arrives in the second half of the window delays nobody, so late dealers cannot add a window each.
			result.isWaiting = result.isWaiting || d.dealers[dealer-1].serveTime <= d.firstServeTime+window/2
		}
	}

	if result.qualified == s.GetAllIndices()&^d.ejectedDealers {
		result.isWaiting = false
	} else if !result.isWaiting && d.now < windowEnd {
		result.isWaiting, result.deadlines = true, append(result.deadlines, windowEnd)
	}
	return result
}

// advanceDealer reports whether a dealer is qualified, or else the deadline of its current stage.
func (d *dispute) advanceDealer(
	dealer protocol.Index, isAwaitingMember bool,
) (isQualified bool, deadline time.Duration) {
	state := &d.dealers[dealer-1]
	unserved, window := d.findUnserved(state), d.getComplaintWindow()
	switch {
	case state.stage == stageUnaccepted:
		return false, state.serveTime + window
	case unserved == 0:
		return true, 0
	case state.stage == stageJustified:
		return d.now >= state.serveTime+window, state.serveTime + window
	case state.stage == stageAnswered:
		return false, 0
	case state.stage == stageAccepted:
		// A justification costs more than the rest of the session, so late members get part of the window first.
		grace := window / 8
		if isAwaitingMember {
			grace = window / 2
		}
		if d.now < state.quorumTime+grace {
			return false, state.quorumTime + grace
		}
		d.requestJustification(dealer, d.chooseRecipients(unserved))
	}
	return false, state.requestTime + d.getJustificationTimeout()
}
