package dispute

import (
	"bytes"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// disputeMessageBudget is how many messages of one operator a runner handles per dispute.
	disputeMessageBudget = 96
	// dealingBatchSize spreads the verification of an assignment's dealings over several cores.
	dealingBatchSize = 8
)

// dispute collects and verifies the dealings, acknowledgements and justifications of one session.
// Its evaluateRounds method decides what follows from them.
type dispute struct {
	runner  *Runner
	session dkg.SignedSession
	// withoutProofs is the signed descriptor for messages that can cause no complaint.
	withoutProofs *protocol.SignedDescriptor
	// approval is nil until another replica has approved the runner.
	approval *protocol.Approval
	round    round
	// isClosing is set once the draft is final, and isFinished once the runner has dropped the dispute.
	isClosing, isFinished bool
	// draft is the latest one, or nil.
	draft   *draft
	dealers []dealerState // By dealer index - 1.
	members []memberState // By member index - 1.
	// held lists the dealers with a valid dealing, and served those of them that members were sent.
	held, served protocol.IndexSet
	// firstServed lists the dealers whose dealings were served first.
	firstServed protocol.IndexSet
	// combined is firstServed if only the headers were served, or empty. combination is nil until it is computed.
	combined    protocol.IndexSet
	combination *protocol.PadCombination
	// sentHeaders lists the members that were sent the headers of combined.
	sentHeaders protocol.IndexSet
	// dealtInTime lists the members whose dealings were among the first served. It is empty in a reshare.
	dealtInTime                    protocol.IndexSet
	headerDigests                  protocol.HeaderDigests
	acknowledged                   protocol.IndexSet // The members that sent any acknowledgement.
	ejectedDealers, ejectedMembers protocol.IndexSet
	// unresponsiveDealers and unresponsiveMembers are not waited for in the running evaluation.
	unresponsiveDealers, unresponsiveMembers protocol.IndexSet
	// unreachableMembers lists the unresponsive members without a link. Only they get no complaint window.
	unreachableMembers protocol.IndexSet
	// recipients is the set of the latest request for a justification.
	recipients protocol.IndexSet
	// trimmed lists the dealers that trimDealers has left out of any draft.
	trimmed protocol.IndexSet
	// pendingCount counts running verifications, and holdCount the runner's own evidence that is not yet applied.
	pendingCount, holdCount int
	// isHeld is set while a member's evidence is not yet judged and applied.
	isHeld bool
	// unverified holds the justifications of the next batch, the first of which arrived at batchStartTime.
	unverified     []*protocol.JustificationCheck
	batchStartTime time.Duration
	messageCounts  map[signature.PublicKey]int
	timer          eventloop.DeadlineTimer
	disputeClock
}

type memberState struct {
	acknowledgement *protocol.Acknowledgement
	// unverified is the latest acknowledgement that arrived before the combination, or nil.
	unverified *protocol.Acknowledgement
	// needsDealings is set after an acknowledgement that is invalid, which it is if a combined share is.
	needsDealings bool
	// rejected lists the dealings that the member neither accepts nor complains about.
	rejected protocol.IndexSet
	// sent lists the dealings that the runner has sent in full, and sendTimes when it first did, by dealer index - 1.
	sent      protocol.IndexSet
	sendTimes []time.Duration
	// roundTrip is that of the member's link, when the runner last sent it dealings.
	roundTrip time.Duration
}

// dealerStage is the progress of a served dealing. Only a repeated request lowers it.
type dealerStage uint8

const (
	// stageUnaccepted lasts until t members have accepted the dealing, and all that were served first.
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
	// received is the latest dealing whose verification has started.
	received *protocol.Dealing
	// header is the first authentic header, even that of a malformed dealing.
	header                 *protocol.Header
	dealing                *protocol.ParsedDealing
	acceptedBy, rejectedBy protocol.IndexSet
	// recipients is set when the justification is requested. That is nil until it arrives, and if it is invalid.
	recipients    protocol.IndexSet
	justification *protocol.JustificationCheck
	// substitute is the answer of a dealer whose earlier recipients leave no room for the requested ones, or nil.
	substitute *protocol.Justification
	// hasOwnRecipients is set once the runner has followed a substitute.
	hasOwnRecipients                               bool
	serveTime, quorumTime, requestTime, answerTime time.Duration
}

// isKnown reports whether verifying dealing would add nothing. The coordinator and the dealer often send the same one.
func (s *dealerState) isKnown(dealing *protocol.Dealing) bool {
	header := &dealing.Header
	return s.dealing != nil && s.header.HasSameContent(header) || s.received != nil &&
		s.received.Header.HasSameContent(header) && s.received.Header.Signature == header.Signature &&
		bytes.Equal(s.received.Body, dealing.Body)
}

func newDispute(runner *Runner, s dkg.SignedSession) *dispute {
	d := &dispute{runner: runner, session: s, withoutProofs: s.NewDealRequest().Signed,
		dealers: make([]dealerState, len(s.Members)),
		members: make([]memberState, len(s.Members)), messageCounts: make(map[signature.PublicKey]int)}
	for index := range d.members {
		d.members[index].sendTimes = make([]time.Duration, len(s.Members))
	}
	d.refreshEjected()
	return d
}

// findMemberIndex returns 0 for a dealer of a reshare that is no member.
func (d *dispute) findMemberIndex(dealer protocol.Index) protocol.Index {
	if !d.session.IsReshare() {
		return dealer
	}
	return protocol.FindIndex(d.session.Members, d.session.GetDealer(dealer).SigningKey)
}

func (d *dispute) refreshEjected() {
	d.ejectedDealers = dkg.SelectIndices(d.session.GetDealers(), d.runner.config.IsEjected)
	d.ejectedMembers = dkg.SelectIndices(d.session.Members, d.runner.config.IsEjected)
}

// offloadVerification runs work outside the loop, then done and an evaluation. done also runs after the dispute has
// ended, so that no evidence is lost.
func (d *dispute) offloadVerification(work, done func()) {
	d.pendingCount++
	d.runner.config.Loop.Offload(work, func() {
		done()
		d.pendingCount--
		d.evaluateRounds()
	})
}

func (d *dispute) awaitsVerdict() bool { return d.isHeld || d.holdCount > 0 }

func (d *dispute) convictDealer(evidence *protocol.Evidence) {
	d.holdCount++
	d.runner.config.ReportEvidence(evidence, d.session.GetDealer(evidence.Header.Dealer).SigningKey, func() {
		d.holdCount--
		d.evaluateRounds()
	})
}

// addDealings verifies dealings from any source, since their signatures identify the dealers.
func (d *dispute) addDealings(dealings []protocol.Dealing) {
	s := d.session
	var unknown []*protocol.Dealing
	for index := range dealings {
		dealing := &dealings[index]
		if !s.GetAllIndices().Contains(dealing.Header.Dealer) {
			continue
		}
		if state := &d.dealers[dealing.Header.Dealer-1]; !state.isKnown(dealing) {
			state.received, unknown = dealing, append(unknown, dealing)
		}
	}
	batchSize := dealingBatchSize
	if d.isBusy { // One batch takes less processor time than several.
		batchSize = protocol.MaxCommitteeSize
	}
	for batch := range slices.Chunk(unknown, batchSize) {
		d.verifyDealings(batch)
	}
}

func (d *dispute) verifyDealings(unknown []*protocol.Dealing) {
	var isAuthentic []bool
	var parsed []*protocol.ParsedDealing
	d.offloadVerification(func() {
		isAuthentic, parsed = d.session.ValidateDealings(unknown)
		for _, dealing := range parsed {
			if dealing != nil {
				dealing.RestoreHints()
			}
		}
	}, func() {
		earlier := d.held
		for index, dealing := range unknown {
			if isAuthentic[index] {
				d.recordDealing(dealing, parsed[index])
			}
		}
		if d.isFinished {
			d.reportUnchecked(d.held &^ earlier)
		}
	})
}

// recordDealing takes an authentic dealing, which is malformed if parsed is nil.
func (d *dispute) recordDealing(dealing *protocol.Dealing, parsed *protocol.ParsedDealing) {
	s, header := d.session, &dealing.Header
	state := &d.dealers[header.Dealer-1]
	d.runner.responses.RecordAnswer(s.GetDealer(header.Dealer).SigningKey)
	switch {
	case state.header != nil && !state.header.HasSameContent(header):
		d.convictDealer(s.NewEquivocationEvidence(*state.header, *header))
	case parsed == nil:
		state.header = header
		d.headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		d.convictDealer(s.NewDealingEvidence(dealing))
	case state.header == nil:
		state.header, state.dealing = header, parsed
		d.headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		d.held.Add(header.Dealer)
	}
}

func (d *dispute) listDealings(dealers protocol.IndexSet) []protocol.Dealing {
	var dealings []protocol.Dealing
	for dealer := range dealers.All() {
		dealings = append(dealings, *d.dealers[dealer-1].dealing.Dealing)
	}
	return dealings
}

func (d *dispute) findMissing() (dealers, members protocol.IndexSet) {
	all := d.session.GetAllIndices()
	return all &^ (d.held | d.ejectedDealers), all &^ (d.acknowledged | d.ejectedMembers)
}

func (d *dispute) newProgress() *message.DisputeProgress {
	progress := &message.DisputeProgress{SessionID: d.session.SessionID}
	progress.MissingDealers, progress.MissingMembers = d.findMissing()
	return progress
}

func (d *dispute) countAccusations() (count uint64) {
	for member := range d.acknowledged.All() {
		count += uint64((d.served &^ d.members[member-1].acknowledgement.Accepted).Count())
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
	if d.round < roundAcknowledging {
		abort.MissingMembers = 0 // Nobody was asked for an acknowledgement.
	}
	for dealer := range (d.served &^ d.ejectedDealers).All() {
		if d.dealers[dealer-1].stage == stageRequested {
			abort.MissingDealers.Add(dealer)
		}
	}
	return abort
}
