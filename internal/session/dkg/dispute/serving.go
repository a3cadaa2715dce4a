package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// serveInterval batches dealings that arrive one by one, so that members sign few acknowledgements.
const serveInterval = 20 * time.Millisecond

// collectDealings ends the first two rounds: it requests the dealings that the assignment lacked, and serves the first
// t. Those of an assignment have had their grace period at the coordinator.
func (d *dispute) collectDealings() {
	s := d.session
	hasQuorum := d.held.Count() >= int(s.Threshold)
	if d.round == roundVerifying {
		if d.pendingCount > 0 {
			return
		}
		d.round = roundCollecting
		d.broadcastUpdate(0)
	} else if hasQuorum && d.collectionDeadline == 0 {
		d.collectionDeadline = d.now + max(dkg.MinGracePeriod, d.now-d.startTime)
		d.postponeAbort(d.collectionDeadline)
	}
	missing, _ := d.findMissing()
	if !hasQuorum || missing&^d.unresponsiveDealers != 0 && !d.hasPassed(d.collectionDeadline) {
		return
	}
	d.round, d.firstServeTime = roundAcknowledging, d.now
	d.postponeAbort(d.now)
	d.markServed()
	d.firstServed = d.served
	if !s.IsReshare() {
		d.dealtInTime = d.served
	}
	if d.isBusy {
		d.serveHeaders()
	}
}

// serveHeaders lets the members that are running acknowledge the first dealings without receiving their bodies. It
// delays the complaint window of one that does not answer, so an idle runner sends the bodies at once.
func (d *dispute) serveHeaders() {
	d.combined = d.firstServed
	d.combinePads()
	headers := d.listHeaders(d.combined)
	for member := range d.findRunningMembers().All() {
		operator := d.session.GetMember(member).SigningKey
		update := d.newUpdate(operator)
		update.Headers = headers
		d.runner.config.Sender.Send(operator, update)
		d.sentHeaders.Add(member)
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

func (d *dispute) markServed() {
	for dealer := range (d.held &^ d.served).All() {
		d.dealers[dealer-1].serveTime = d.now
	}
	d.served = d.held
}

// serveDealings sends each member the dealings that it has neither answered nor been sent, unless it may still
// acknowledge their headers.
func (d *dispute) serveDealings() {
	if missing, _ := d.findMissing(); d.held != d.served &&
		(missing&^d.unresponsiveDealers == 0 || d.hasPassed(max(d.firstServeTime, d.lastServeTime)+serveInterval)) {
		d.lastServeTime = d.now
		d.markServed()
	}
	for member := range (d.session.GetAllIndices() &^ d.ejectedMembers).All() {
		state := &d.members[member-1]
		unsent := d.served &^ (state.sent | state.getAccepted() | state.rejected | d.ejectedDealers)
		if unsent&d.combined != 0 && d.sentHeaders.Contains(member) && !state.needsDealings &&
			(d.round < roundJustifying || !d.hasPassed(d.getHeaderDeadline())) {
			unsent &^= d.combined
		}
		if unsent != 0 {
			d.sendUpdate(d.session.GetMember(member).SigningKey, unsent, false)
		}
	}
}

func (d *dispute) newUpdate(operator signature.PublicKey) *message.DisputeUpdate {
	return &message.DisputeUpdate{Signed: d.withoutProofs, Held: d.served, AllowUnsigned: !d.runner.mustSign[operator],
		Approval: d.approval}
}

// sendUpdate sends an operator those of the offered dealings that it has neither accepted nor rejected.
// With repeatRequests, it also asks for a dealing or a justification that the operator has not sent.
func (d *dispute) sendUpdate(operator signature.PublicKey, offered protocol.IndexSet, repeatRequests bool) {
	s := d.session
	update := d.newUpdate(operator)
	dealer, member := s.FindRoles(operator)
	if dealer != 0 && !d.ejectedDealers.Contains(dealer) {
		state := &d.dealers[dealer-1]
		update.NeedDealing = repeatRequests && state.header == nil
		if repeatRequests && state.stage == stageRequested {
			update.Recipients = state.recipients
		}
	}
	if member != 0 && !d.ejectedMembers.Contains(member) {
		state := &d.members[member-1]
		offered &= d.served &^ (state.getAccepted() | state.rejected | d.ejectedDealers)
		for dealer := range (offered &^ state.sent).All() {
			state.sendTimes[dealer-1] = d.now
		}
		state.sent |= offered
		if offered != 0 {
			update.Signed, update.Dealings = s.Signed, d.listDealings(offered)
			state.roundTrip = d.runner.config.GetRoundTrip(operator)
		}
	}
	if update.NeedDealing || update.Recipients != 0 || len(update.Dealings) > 0 {
		d.runner.config.Sender.Send(operator, update)
	}
}

// broadcastUpdate repeats every request.
func (d *dispute) broadcastUpdate(offered protocol.IndexSet) {
	for _, operator := range d.session.ListOperators() {
		d.sendUpdate(operator, offered, true)
	}
}
