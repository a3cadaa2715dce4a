package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// disputeMessageBudget is how many messages of one operator the leader handles per dispute.
const disputeMessageBudget = 96

// dispute collects and verifies the dealings, acknowledgements and justifications of one session.
// Its evaluateRounds method decides what follows from them.
type dispute struct {
	arbiter *Arbiter
	session *arbitratedSession
	round   round
	dealers []dealerState // By member index - 1.
	// held lists the dealers with a valid dealing, and served those of them that members were sent.
	held, served                   protocol.IndexSet
	headerDigests                  protocol.HeaderDigests
	acknowledgements               []*protocol.Acknowledgement // By member index - 1.
	acknowledged                   protocol.IndexSet           // The members that sent any acknowledgement.
	ejectedDealers, ejectedMembers protocol.IndexSet
	// recipients is the set of the latest request for a justification.
	recipients protocol.IndexSet
	// preparedState holds the dealers and the acknowledging members of the latest call of PrepareKey.
	preparedState [2]protocol.IndexSet
	// pendingCount counts running verifications. No deadline takes effect before they end.
	pendingCount int
	// unverified holds the justifications of the next batch, the first of which arrived at batchStartTime.
	unverified     []*protocol.JustificationCheck
	batchStartTime time.Duration
	messageCounts  map[signature.PublicKey]int
	disputeClock
}

// dealerStage is the progress of a served dealing. Only repeatJustifications lowers it.
type dealerStage uint8

const (
	// stageUnaccepted lasts until t members have accepted the dealing.
	stageUnaccepted dealerStage = iota
	// stageAccepted starts at quorumTime.
	stageAccepted
	// stageRequested starts at requestTime, when the dealer is asked for a justification.
	stageRequested
	// stageAnswered starts with the first justification for exactly the recipients. Only that one is verified.
	stageAnswered
	stageJustified
)

type dealerState struct {
	stage dealerStage
	// header is the first authentic header, even that of a malformed dealing.
	header     *protocol.Header
	dealing    *protocol.ParsedDealing
	acceptedBy protocol.IndexSet
	// recipients is set when the justification is requested. That is nil until it arrives, and if it is invalid.
	recipients                         protocol.IndexSet
	justification                      *protocol.JustificationCheck
	serveTime, quorumTime, requestTime time.Duration
}

func newDispute(arbiter *Arbiter, s *arbitratedSession) *dispute {
	d := &dispute{arbiter: arbiter, session: s, dealers: make([]dealerState, len(s.Members)),
		acknowledgements: make([]*protocol.Acknowledgement, len(s.Members)), messageCounts: make(map[signature.PublicKey]int)}
	d.refreshEjected()
	return d
}

func (d *dispute) refreshEjected() {
	d.ejectedDealers = dkg.SelectIndices(d.session.GetDealers(), d.arbiter.config.Ledger.IsEjected)
	d.ejectedMembers = dkg.SelectIndices(d.session.Members, d.arbiter.config.Ledger.IsEjected)
}

// offloadVerification runs work outside the loop, then done and an evaluation, unless the session has ended.
func (d *dispute) offloadVerification(work, done func()) {
	d.pendingCount++
	d.arbiter.config.Loop.Offload(work, func() {
		if d.session.phase != phaseFinished {
			done()
			d.pendingCount--
			d.evaluateRounds()
		}
	})
}

// addDealings verifies dealings from any source, since their signatures identify the dealers.
func (d *dispute) addDealings(dealings []protocol.Dealing) {
	s := d.session
	var unknown []*protocol.Dealing
	for index := range dealings {
		dealing := &dealings[index]
		if dealer := dealing.Header.Dealer; s.GetAllIndices().Contains(dealer) && (!d.held.Contains(dealer) ||
			!d.dealers[dealer-1].header.HasSameContent(&dealing.Header)) {
			unknown = append(unknown, dealing)
		}
	}
	if len(unknown) == 0 {
		return
	}
	isAuthentic, parsed := make([]bool, len(unknown)), make([]*protocol.ParsedDealing, len(unknown))
	d.offloadVerification(func() {
		for index, dealing := range unknown {
			if isAuthentic[index] = s.AuthenticateDealing(dealing) == nil; isAuthentic[index] {
				if parsed[index], _ = s.ValidateDealing(dealing); parsed[index] != nil { // The evidence states the reason.
					parsed[index].RestoreHints()
				}
			}
		}
	}, func() {
		for index, dealing := range unknown {
			if isAuthentic[index] {
				d.recordDealing(dealing, parsed[index])
			}
		}
	})
}

// recordDealing takes an authentic dealing, which is malformed if parsed is nil.
func (d *dispute) recordDealing(dealing *protocol.Dealing, parsed *protocol.ParsedDealing) {
	s, header := d.session, &dealing.Header
	state := &d.dealers[header.Dealer-1]
	switch {
	case state.header != nil && !state.header.HasSameContent(header):
		d.arbiter.convictDealer(s, s.NewEquivocationEvidence(*state.header, *header))
	case parsed == nil:
		state.header = header
		d.headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		d.arbiter.convictDealer(s, s.NewDealingEvidence(dealing))
	case state.header == nil:
		state.header, state.dealing = header, parsed
		d.headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		d.held.Add(header.Dealer)
	}
}

// addAcknowledgement keeps a member's acknowledgement if it extends the previous one.
func (d *dispute) addAcknowledgement(from signature.PublicKey, acknowledgement *protocol.Acknowledgement) {
	s, member := d.session, acknowledgement.Member
	if member == 0 || member != protocol.FindIndex(s.Members, from) || acknowledgement.Accepted&^d.served != 0 {
		return
	}
	previous := d.acknowledgements[member-1]
	if previous != nil && acknowledgement.Accepted&^previous.Accepted == 0 {
		return
	}
	if !signature.Verify(from, s.ComputeAcknowledgementDigest(member, acknowledgement.Accepted, &d.headerDigests),
		acknowledgement.Signature) {
		return
	}
	if previous != nil && previous.Accepted&^acknowledgement.Accepted != 0 {
		// The member has restarted, and must check the earlier dealings again to sign one complete acknowledgement.
		d.arbiter.config.Sender.Send(from, &message.DisputeUpdate{Signed: s.Signed, Held: d.served,
			Dealings: d.listDealings(previous.Accepted)})
		return
	}
	d.acknowledgements[member-1] = acknowledgement
	d.acknowledged.Add(member)
	for dealer := range acknowledgement.Accepted.All() {
		d.dealers[dealer-1].acceptedBy.Add(member)
	}
	d.evaluateRounds()
}

func (d *dispute) listDealings(dealers protocol.IndexSet) []protocol.Dealing {
	var dealings []protocol.Dealing
	for dealer := range dealers.All() {
		dealings = append(dealings, *d.dealers[dealer-1].dealing.Dealing)
	}
	return dealings
}

// sendUpdate sends an operator those of the offered dealings that it has not accepted.
// With repeatRequests, it also asks for a dealing or a justification that the operator has not sent.
func (d *dispute) sendUpdate(operator signature.PublicKey, offered protocol.IndexSet, repeatRequests bool) {
	s := d.session
	update := &message.DisputeUpdate{Signed: s.Signed, Held: d.served}
	dealer, member := s.FindRoles(operator)
	if dealer != 0 && repeatRequests && !d.ejectedDealers.Contains(dealer) {
		state := &d.dealers[dealer-1]
		update.NeedDealing = state.header == nil
		if state.stage == stageRequested {
			update.Recipients = state.recipients
		}
	}
	if member != 0 && !d.ejectedMembers.Contains(member) {
		if acknowledgement := d.acknowledgements[member-1]; acknowledgement != nil {
			offered &^= acknowledgement.Accepted
		}
		offered &= d.served &^ d.ejectedDealers
		update.Dealings = d.listDealings(offered)
	}
	if update.NeedDealing || update.Recipients != 0 || len(update.Dealings) > 0 {
		d.arbiter.config.Sender.Send(operator, update)
	}
}

func (d *dispute) broadcastUpdate(offered protocol.IndexSet, repeatRequests bool) {
	for _, operator := range d.session.ListOperators() {
		d.sendUpdate(operator, offered, repeatRequests)
	}
}

func (d *dispute) findMissing() (dealers, members protocol.IndexSet) {
	all := d.session.GetAllIndices()
	return all &^ (d.held | d.ejectedDealers), all &^ (d.acknowledged | d.ejectedMembers)
}

func (d *dispute) countAccusations() (count uint64) {
	for member := range d.acknowledged.All() {
		count += uint64((d.served &^ d.acknowledgements[member-1].Accepted).Count())
	}
	return count
}

func (d *dispute) listHeaders(dealers protocol.IndexSet) (headers []protocol.Header) {
	for dealer := range dealers.All() {
		if header := d.dealers[dealer-1].header; header != nil {
			headers = append(headers, *header)
		}
	}
	return headers
}

func (d *dispute) newAbort(reason AbortReason) Abort {
	abort := Abort{Reason: reason, Headers: d.listHeaders(d.session.GetAllIndices())}
	abort.MissingDealers, abort.MissingMembers = d.findMissing()
	if d.round == roundQueued {
		abort.MissingMembers = 0 // Nobody was asked for an acknowledgement.
	}
	return abort
}
