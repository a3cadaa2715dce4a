package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// serveHeaders starts the second round. A running member acknowledges the first dealings without receiving their
// bodies. serveDealings sends those to every other member.
func (d *dispute) serveHeaders() {
	s := d.session
	d.round, d.firstServeTime, d.headerGrace.roundStartTime = roundAcknowledging, d.now, d.now
	d.postponeAbort(d.now)
	d.retransmitTime = d.now + d.retransmitInterval
	d.served, d.firstServed, d.sentHeaders = d.held, d.held, d.findRunningMembers()
	// If no dealing has followed the t-th, the others are more likely silent than late, and their windows must start.
	if d.savesWork && (d.arrived.Count() > int(s.Threshold) || s.IsReshare()) {
		d.sentHeaders = s.GetAllIndices() &^ (d.ejectedMembers | d.unresponsiveMembers)
	}
	if !s.IsReshare() {
		d.dealtInTime = d.served
	}
	inputs := d.combinePads()
	var verifier signature.PublicKey
	if d.hasIdleCores {
		verifier = d.runner.config.Verifier.PrepareDealings(s.Session, inputs)
	}
	update := &message.DisputeUpdate{SessionID: s.SessionID, Context: s.Context, Held: d.served,
		Headers: d.listHeaders(d.served), Verifier: verifier}
	for member := range d.sentHeaders.All() {
		d.sendRequest(s.GetMember(member).SigningKey, update)
	}
}

// findRunningMembers returns the members that have not already missed a grace period in this session.
func (d *dispute) findRunningMembers() protocol.IndexSet {
	members := d.session.GetAllIndices()
	if !d.session.IsReshare() {
		members = d.held | d.acknowledged
	}
	return members &^ (d.ejectedMembers | d.unresponsiveMembers)
}

// serveDealings sends each member the dealings that it has neither answered nor been sent, unless it may still
// acknowledge their headers.
func (d *dispute) serveDealings() {
	d.releaseLateDealings()
	for member := range (d.session.GetAllIndices() &^ d.ejectedMembers).All() {
		state := &d.members[member-1]
		unsent := d.served &^ (state.sent | state.getAccepted() | state.rejected | d.ejectedDealers)
		if d.sentHeaders.Contains(member) && !state.needsDealings {
			if (d.answered &^ d.checked).Contains(member) { // It needs the others whether or not its answer is valid.
				unsent &^= d.firstServed & state.claimed
			}
			if unsent&d.firstServed != 0 && !d.areOverdue(1<<(member-1)) {
				unsent &^= d.firstServed
			}
		}
		if unsent != 0 {
			d.sendUpdate(d.session.GetMember(member).SigningKey, unsent, false)
		}
	}
}

// areOverdue reports whether members have had their time to acknowledge the headers. With f silent members, the t-th
// answer is that of the slowest honest one, and an idle runner's complaint windows must not wait for it. Otherwise the
// bodies wait for t acceptances: only the other members can be recipients, and bodies would make a slow one slower.
func (d *dispute) areOverdue(members protocol.IndexSet) bool {
	if d.savesWork && d.isAwaitingQuorum() {
		return false
	}
	members &= d.findRunningMembers()
	if members == 0 {
		return true
	}
	isExpired := d.hasExpiredFor(&d.headerGrace, members, d.session.GetMember) ||
		!d.savesWork && d.stragglerTime != 0 && d.hasPassed(d.stragglerTime) &&
			d.hasPassed(d.firstServeTime+2*d.findRoundTrip(members, d.session.GetMember))
	silent := d.session.GetAllIndices() &^ (d.answered | d.ejectedMembers)
	return isExpired && (d.selectExtended(members&silent) == 0 || !d.extendWait(silent))
}

// newUpdate omits the descriptor for an operator that has answered in this session. One that restarts gets it with the
// repeated requests.
func (d *dispute) newUpdate(operator signature.PublicKey, isRepeated bool) *message.DisputeUpdate {
	update := &message.DisputeUpdate{SessionID: d.session.SessionID, Context: d.session.Context, Held: d.served,
		AllowUnsigned: !d.runner.requiresSignature(operator), Approval: d.status.Approval}
	if dealer, member := d.session.FindRoles(operator); isRepeated ||
		!d.answered.Contains(member) && !d.arrived.Contains(dealer) {
		update.Signed = d.withoutProofs
	}
	if !update.AllowUnsigned { // A dealer that signs checks its pads, and needs the proofs to complain about one.
		update.ExchangeProofs = d.session.Signed.ExchangeProofs
	}
	return update
}

// sendUpdate sends an operator those of the offered dealings that it has neither accepted nor rejected.
// With repeatRequests, it also asks for a dealing or a justification that the operator has not sent.
func (d *dispute) sendUpdate(operator signature.PublicKey, offered protocol.IndexSet, repeatRequests bool) {
	s := d.session
	update := d.newUpdate(operator, repeatRequests)
	dealer, member := s.FindRoles(operator)
	if dealer != 0 && !d.ejectedDealers.Contains(dealer) {
		state := &d.dealers[dealer-1]
		update.NeedDealing = state.header == nil &&
			(repeatRequests || !d.arrived.Contains(dealer) && !d.hasSentBodies(member))
		if repeatRequests {
			update.Recipients = state.listUnansweredRecipients()
		}
	}
	if member != 0 && !d.ejectedMembers.Contains(member) {
		state := &d.members[member-1]
		offered &= d.listUnansweredDealings(member)
		if offered != 0 && state.sendTimes == nil {
			state.sendTimes = make([]time.Duration, len(s.Members))
		}
		for dealer := range (offered &^ state.sent).All() {
			state.sendTimes[dealer-1] = d.now
		}
		state.sent |= offered
		if offered != 0 {
			update.ExchangeProofs, update.Dealings = s.Signed.ExchangeProofs, d.listDealings(offered)
			if !d.answered.Contains(member) { // It may have lost the session, and must not lose its complaint window.
				update.Signed = d.withoutProofs
			}
			state.roundTrip = d.runner.config.Host.GetRoundTrip(operator)
			d.markDisputed()
		}
	}
	if update.NeedDealing || update.Recipients != 0 || len(update.Dealings) > 0 {
		d.sendRequest(operator, update)
	}
}

// hasSentBodies takes 0 for a dealer of a reshare that is no member.
func (d *dispute) hasSentBodies(member protocol.Index) bool {
	return member != 0 && d.members[member-1].sent != 0
}

// sendRequest makes the receipts of earlier queries to operator invalid, since those precede update.
func (d *dispute) sendRequest(operator signature.PublicKey, update *message.DisputeUpdate) {
	if guard := d.resendGuards[operator]; guard != nil {
		guard.RecordCopy()
	}
	d.runner.config.Sender.Send(operator, update)
}

// queryOperators sends a query to each operator that owes an answer. Its receipt repeats the requests, so that no
// repetition queues behind a request or an answer that is still in transit.
func (d *dispute) queryOperators() {
	for index := range d.members {
		d.members[index].discardedCount, d.members[index].isResent = 0, false
	}
	if d.resendGuards == nil {
		d.resendGuards = make(map[signature.PublicKey]*message.ResendGuard)
	}
	for _, operator := range d.session.ListOperators() {
		if !d.isAnswerMissing(operator) {
			continue
		}
		if d.resendGuards[operator] == nil {
			d.resendGuards[operator] = new(message.ResendGuard)
		}
		d.runner.config.Sender.Send(operator,
			&message.DisputeQuery{SessionID: d.session.SessionID, Mark: d.resendGuards[operator].RecordQuery()})
	}
}

// isAnswerMissing reports whether sendUpdate has a request to repeat to operator.
func (d *dispute) isAnswerMissing(operator signature.PublicKey) bool {
	dealer, member := d.session.FindRoles(operator)
	if dealer != 0 && !d.ejectedDealers.Contains(dealer) {
		if state := &d.dealers[dealer-1]; state.header == nil || state.listUnansweredRecipients() != 0 {
			return true
		}
	}
	return member != 0 && !d.ejectedMembers.Contains(member) && d.listUnansweredDealings(member) != 0
}

func (s *dealerState) listUnansweredRecipients() protocol.IndexSet {
	switch {
	case s.stage == stageRequested:
		return s.recipients
	case s.early.answer == nil:
		return s.early.recipients
	}
	return 0
}

func (d *dispute) listUnansweredDealings(member protocol.Index) protocol.IndexSet {
	state := &d.members[member-1]
	return d.served &^ (state.getAccepted() | state.rejected | d.ejectedDealers)
}

// handleReceipt does not count as an answer, so an operator that sends only receipts stays unresponsive.
func (d *dispute) handleReceipt(operator signature.PublicKey, receipt *message.DisputeReceipt) {
	if guard := d.resendGuards[operator]; guard != nil && guard.AllowsResend(receipt.Mark) && !d.isClosing {
		d.now = d.runner.config.Loop.Now()
		d.sendUpdate(operator, d.served, true)
	}
}
