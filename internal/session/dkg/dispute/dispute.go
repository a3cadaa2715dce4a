package dispute

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// disputeMessageBudget is how many messages of one operator a runner handles per session.
const disputeMessageBudget = 96

// dispute collects and verifies the dealings, acknowledgements and justifications of one session.
// Its evaluateRounds method decides what follows from them.
type dispute struct {
	runner  *Runner
	session dkg.SignedSession
	// withoutProofs is the signed descriptor for messages that can cause no complaint.
	withoutProofs *protocol.SignedDescriptor
	// status is the replica's latest one.
	status message.SessionStatus
	round  round
	// isDisputed is that of message.SessionProgress.
	isDisputed bool
	// isClosing is set once the draft is final, and isFinished once the runner has dropped the dispute.
	isClosing, isFinished bool
	// draft is the latest one, or nil.
	draft   *draft
	dealers []dealerState // By dealer index - 1.
	members []memberState // By member index - 1.
	// arrived lists the dealers that have sent a dealing, and unvalidated holds those that wait for a batch.
	arrived     protocol.IndexSet
	unvalidated []*protocol.Dealing
	// held lists the dealers with a valid dealing, and served those of them that members were sent.
	held, served protocol.IndexSet
	// firstServed lists the dealers whose dealings were served first, by their headers. combination is theirs, and nil
	// until it is computed.
	firstServed protocol.IndexSet
	combination *protocol.PadCombination
	// sentHeaders lists the members that were sent the headers of firstServed.
	sentHeaders protocol.IndexSet
	// dealtInTime lists the members whose dealings were among the first served. It is empty in a reshare.
	dealtInTime   protocol.IndexSet
	headerDigests protocol.HeaderDigests
	// answered lists the members that have sent an acknowledgement, checked those of them whose first one has been
	// verified, and acknowledged those with a valid one.
	answered, checked, acknowledged protocol.IndexSet
	// ejectedDealers includes those that the runner has convicted itself.
	ejectedDealers, ejectedMembers protocol.IndexSet
	// punctualDealers had a low lateness score at the start. It is empty in a reshare.
	punctualDealers protocol.IndexSet
	// wasBusy is set once the cluster has been busy during the session, or shortly before. isExtended is set once the
	// session has added to the runner's extensionDebt.
	wasBusy, isExtended bool
	// resendGuards has the operators that were sent a message.DisputeQuery.
	resendGuards map[signature.PublicKey]*message.ResendGuard
	// skippedDealers is that of the assignment.
	skippedDealers protocol.IndexSet
	// unresponsiveDealers and unresponsiveMembers are not waited for in the running evaluation.
	unresponsiveDealers, unresponsiveMembers protocol.IndexSet
	// unreachableMembers lists the unresponsive members without a link. Only they get no complaint window.
	unreachableMembers protocol.IndexSet
	// recipients is the set of the latest request for a justification.
	recipients protocol.IndexSet
	// hasQuorum is set once t members have accepted all of firstServed.
	hasQuorum bool
	// hasEnoughDealers is set if the latest evaluation expected t of the served dealers to qualify.
	hasEnoughDealers bool
	// lateBatchCount counts the batches of dealings that were served after firstServed.
	lateBatchCount int
	// lateDealers is the result of selectLateDealers in the running evaluation.
	lateDealers protocol.IndexSet
	// failingMembers is that of the latest message.StallNotice.
	failingMembers protocol.IndexSet
	// trimmed lists the dealers that trimDealers has left out of any draft.
	trimmed protocol.IndexSet
	// pendingCount counts running verifications, and validationCount those of them that are of dealings.
	pendingCount, validationCount int
	isVerifyingAcknowledgements   bool
	// unverified holds the justifications of the next batch, the first of which arrived at batchStartTime.
	unverified     []*protocol.JustificationCheck
	batchStartTime time.Duration
	check          unusedCheck
	messageCounts  map[signature.PublicKey]int
	timer          eventloop.DeadlineTimer
	// timerDeadline is when timer starts an evaluation, or 0.
	timerDeadline time.Duration
	disputeClock
}

type memberState struct {
	acknowledgement *protocol.Acknowledgement
	// unverified is the latest acknowledgement that waits for a batch, or nil. answerTime is when the first one arrived.
	unverified *protocol.Acknowledgement
	answerTime time.Duration
	// discardedCount counts the acknowledgements since the last retransmission that were verified and not kept.
	discardedCount int
	// isResent is set if the dealings that it had accepted were sent again since then.
	isResent bool
	// claimed lists the dealings that its latest acknowledgement accepts, whether or not that is valid.
	claimed protocol.IndexSet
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
	// received is the latest dealing that has arrived, and receivedCount the number of different ones.
	received      *protocol.Dealing
	receivedCount int
	// header is the first authentic header, even that of a malformed dealing.
	header                 *protocol.Header
	dealing                *protocol.ParsedDealing
	acceptedBy, rejectedBy protocol.IndexSet
	// recipients is set when the justification is requested. That is nil until it arrives, and if it is invalid.
	recipients    protocol.IndexSet
	justification *protocol.JustificationCheck
	early         earlyRequest
	// substitute is the answer of a dealer whose earlier recipients leave no room for the requested ones, or nil.
	substitute *protocol.Justification
	// mayOmitSignature is set if the latest request for a justification allowed an unsigned one.
	mayOmitSignature bool
	// hasOwnRecipients is set once the runner has followed a substitute.
	hasOwnRecipients                                 bool
	arrivalTime, quorumTime, requestTime, answerTime time.Duration
}

func newDispute(runner *Runner, s dkg.SignedSession, skippedDealers protocol.IndexSet) *dispute {
	return &dispute{runner: runner, session: s, withoutProofs: s.NewDealRequest().Signed, skippedDealers: skippedDealers,
		dealers: make([]dealerState, len(s.Members)), members: make([]memberState, len(s.Members)),
		messageCounts: make(map[signature.PublicKey]int, len(s.Members))}
}

// applyStatus reopens a final draft that an ejection has outdated, or that evidence holds.
func (d *dispute) applyStatus(status *message.SessionStatus) {
	previous, all := d.status, d.session.GetAllIndices()
	d.status = *status
	d.ejectedDealers, d.ejectedMembers = d.ejectedDealers|status.EjectedDealers&all, status.EjectedMembers&all
	if status.EjectedDealers != previous.EjectedDealers || status.EjectedMembers != previous.EjectedMembers {
		d.isClosing, d.draft = false, nil
	}
	d.isClosing = d.isClosing && !status.IsHeld
	if previous.Approval == nil && status.Approval != nil { // The dealers have ignored earlier requests.
		for dealer := range all.All() {
			if d.dealers[dealer-1].stage == stageRequested {
				d.sendUpdate(d.session.GetDealer(dealer).SigningKey, 0, true)
			}
		}
	}
	d.runner.sendFinalDraft(d)
	d.evaluateRounds()
}

// convictDealer excludes a dealer at once. The replica judges the evidence itself, and holds the session meanwhile.
func (d *dispute) convictDealer(evidence *protocol.Evidence) {
	dealer := evidence.Header.Dealer
	d.ejectedDealers.Add(dealer)
	d.isClosing, d.draft = false, nil
	d.runner.sendToReplica(&message.RunnerEvidence{EvidenceSubmission: message.EvidenceSubmission{
		Culprit: d.session.GetDealer(dealer).SigningKey, Evidence: *evidence}})
}

func (d *dispute) markDisputed() {
	if !d.isDisputed && !d.isFinished {
		d.isDisputed = true
		d.runner.disputedCount++
		d.runner.statistics.Disputes++
	}
}

// findMemberIndex returns 0 for a dealer of a reshare that is no member.
func (d *dispute) findMemberIndex(dealer protocol.Index) protocol.Index {
	if !d.session.IsReshare() {
		return dealer
	}
	return protocol.FindIndex(d.session.Members, d.session.GetDealer(dealer).SigningKey)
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

func (d *dispute) getProgress() message.SessionProgress {
	progress := message.SessionProgress{SessionID: d.session.SessionID, IsDisputed: d.isDisputed}
	_, progress.MissingMembers = d.findMissing()
	if d.round == roundCollecting && !d.session.IsReshare() {
		progress.MissingMembers &^= d.arrived
	}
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

func (d *dispute) newAbort(reason message.AbortReason) *message.SessionAbort {
	abort := &message.SessionAbort{SessionID: d.session.SessionID, Reason: reason,
		Headers: d.listHeaders(d.session.GetAllIndices())}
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
