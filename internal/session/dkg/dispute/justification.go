package dispute

import (
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// JustificationBatchSize spreads an idle worker's verification over its cores (journal/idle-latency.md).
const JustificationBatchSize = 3

// signingDuration is how long a dealer must verify and sign its justifications after an invalid one. It ends, because
// one recipient's invalid pads make those of many honest dealers invalid.
const signingDuration = 10 * time.Minute

func (r *Runner) requiresSignature(dealer signature.PublicKey) bool {
	endTime, found := r.signingEndTimes[dealer]
	return found && r.config.Loop.Now() < endTime
}

// collectUnserved returns the members that have not accepted one of these dealers' dealings, although t others have.
func (d *dispute) collectUnserved(dealers protocol.IndexSet) (members protocol.IndexSet) {
	for dealer := range dealers.All() {
		if state := &d.dealers[dealer-1]; state.stage != stageUnaccepted {
			members |= d.findUnserved(state)
		}
	}
	return members
}

// chooseRecipients returns at most f members that include unserved. It gives all dealers the same set if it can,
// because only their justifications sum to one recovery group.
func (d *dispute) chooseRecipients(unserved protocol.IndexSet) protocol.IndexSet {
	all := d.collectUnserved(d.served &^ d.ejectedDealers)
	for _, candidate := range []protocol.IndexSet{d.recipients, d.recipients | all, all} {
		if unserved&^candidate == 0 && candidate.Count() <= d.session.GetFaultLimit() {
			return candidate
		}
	}
	return unserved
}

// requestJustifications asks each dealer that t members have accepted. A justification costs
// more than the rest of the session, so members that are known to be running first get a grace period.
func (d *dispute) requestJustifications(dealers protocol.IndexSet) {
	var due protocol.IndexSet
	running := d.findRunningMembers()
	for dealer := range dealers.All() {
		state := &d.dealers[dealer-1]
		unserved := d.findUnserved(state)
		if state.stage == stageRequested && state.substitute != nil {
			d.followSubstitute(dealer)
		}
		awaited := unserved & running &^ state.rejectedBy
		if state.stage == stageAccepted && unserved != 0 &&
			(awaited == 0 || d.hasPassed(state.quorumTime+d.getGracePeriod()) && d.areOverdue(awaited)) {
			due.Add(dealer)
		}
	}
	for dealer := range due.All() {
		d.requestJustification(dealer, d.chooseRecipients(d.findUnserved(&d.dealers[dealer-1])))
	}
}

// selectUnasked returns those of dealers whose justifications a runner that saves work does not request, unless the key
// lacks dealers. They are recipients themselves, and not punctual. Their verifiable encryptions could otherwise cost
// more than all honest dealers' justifications.
func (d *dispute) selectUnasked(dealers protocol.IndexSet) protocol.IndexSet {
	dealers = d.selectHabitual(dealers)
	if dealers == 0 || d.lacksDealers() {
		return 0
	}
	dealers &= d.recipients | d.collectUnserved(d.firstServed&^d.ejectedDealers)
	for dealer := range dealers.All() {
		if state := &d.dealers[dealer-1]; state.stage >= stageRequested || d.findUnserved(state) == 0 {
			dealers.Remove(dealer)
		}
	}
	return dealers
}

// exceedsRecipientLimit reports whether a dealer that has justified for earlier refuses to do so for recipients.
func (d *dispute) exceedsRecipientLimit(earlier, recipients protocol.IndexSet) bool {
	return (earlier | recipients).Count() > d.session.GetFaultLimit()
}

// followSubstitute takes the justification that a dealer sent instead of the requested one, once all other members have
// accepted its dealing. If the dealer can add the missing members before that, it asks for them. The dealer
// may lie, so its set becomes no other dealer's.
func (d *dispute) followSubstitute(dealer protocol.Index) {
	state := &d.dealers[dealer-1]
	substitute, unserved := state.substitute, d.findUnserved(state)
	earlier := substitute.Receipt.Recipients
	if unserved&^earlier == 0 {
		state.substitute, state.recipients, state.hasOwnRecipients = nil, earlier, true
		d.queueJustification(substitute)
		d.nextTime = d.now // The next evaluation verifies it.
	} else if !d.exceedsRecipientLimit(earlier, unserved) {
		state.hasOwnRecipients = true
		d.requestJustification(dealer, earlier|unserved)
	}
}

// selectCooperative returns those of dealers that, as members, have accepted every dealing that was served first.
func (d *dispute) selectCooperative(dealers protocol.IndexSet) protocol.IndexSet {
	unserved := d.collectUnserved(d.firstServed &^ d.ejectedDealers)
	for dealer := range dealers.All() {
		if unserved.Contains(d.findMemberIndex(dealer)) {
			dealers.Remove(dealer)
		}
	}
	return dealers
}

func (d *dispute) requestJustification(dealer protocol.Index, recipients protocol.IndexSet) {
	state := &d.dealers[dealer-1]
	state.stage, state.recipients, state.justification, state.substitute = stageRequested, recipients, nil, nil
	if !state.hasOwnRecipients {
		d.recipients = recipients
	}
	early := state.early
	state.early, state.requestTime = earlyRequest{}, d.runner.config.Loop.Now()
	if early.recipients != recipients {
		d.sendJustificationRequest(dealer, recipients)
	} else if early.answer != nil && d.takeJustification(early.answer) {
		d.nextTime = d.now // The next evaluation verifies it.
	}
}

func (d *dispute) sendJustificationRequest(dealer protocol.Index, recipients protocol.IndexSet) {
	operator := d.session.GetDealer(dealer).SigningKey
	update := d.newUpdate(operator, false)
	update.Recipients, d.dealers[dealer-1].mayOmitSignature = recipients, update.AllowUnsigned
	d.markDisputed()
	d.sendRequest(operator, update)
}

// repeatJustifications is for t or more justifications that exceed the size limit, because more than f members were
// unserved when they were requested. Once at most f are, it asks the dealers for one set. If it has asked any, it
// starts another evaluation and reports true.
func (d *dispute) repeatJustifications(dealers protocol.IndexSet) (hasRequested bool) {
	if dealers.Count() < int(d.session.Threshold) || d.session.IsReshare() || d.now >= d.abortTime {
		return false
	}
	unserved := d.collectUnserved(dealers)
	if _, receipts := d.trimDealers(dealers); d.session.FitsRecoveryDataLimit(receipts) ||
		unserved.Count() > d.session.GetFaultLimit() {
		return false
	}
	recipients := d.chooseRecipients(unserved)
	for dealer := range dealers.All() {
		state := &d.dealers[dealer-1]
		if d.findUnserved(state) != 0 && state.recipients != recipients &&
			!d.exceedsRecipientLimit(state.recipients, recipients) {
			d.requestJustification(dealer, recipients)
			hasRequested, d.proofDeadline = true, 0
		}
	}
	if hasRequested {
		d.evaluateRounds()
	}
	return hasRequested
}

// addJustification takes a justification only from its dealer.
func (d *dispute) addJustification(from signature.PublicKey, justification *protocol.Justification) {
	dealer := justification.Receipt.Dealer
	if dealer == 0 || dealer != protocol.FindIndex(d.session.GetDealers(), from) {
		return
	}
	if early := &d.dealers[dealer-1].early; early.recipients != 0 {
		early.answer = justification
	} else if d.takeJustification(justification) {
		d.evaluateRounds()
	}
}

// takeJustification takes at most one justification per request, and reports whether it has. It ignores one for any
// other set of recipients, unless that set is why the dealer refuses the request.
func (d *dispute) takeJustification(justification *protocol.Justification) bool {
	receipt := &justification.Receipt
	switch state := &d.dealers[receipt.Dealer-1]; {
	case state.stage != stageRequested:
		return false
	case state.recipients == receipt.Recipients:
		d.queueJustification(justification)
	case d.exceedsRecipientLimit(receipt.Recipients, state.recipients):
		state.substitute = justification
	default:
		return false
	}
	return true
}

func (d *dispute) queueJustification(justification *protocol.Justification) {
	dealer := justification.Receipt.Dealer
	state := &d.dealers[dealer-1]
	if !justification.IsSigned() && d.runner.requiresSignature(d.session.GetDealer(dealer).SigningKey) {
		if state.mayOmitSignature {
			d.requestJustification(dealer, state.recipients)
		}
		return
	}
	state.stage, state.answerTime = stageAnswered, d.runner.config.Loop.Now()
	d.runner.statistics.Justifications++
	if len(d.unverified) == 0 {
		d.batchStartTime = state.answerTime
	}
	state.justification = &protocol.JustificationCheck{Dealing: state.dealing, Justification: justification}
	d.unverified = append(d.unverified, state.justification)
}

// verifyDueJustifications starts to verify the batch once it is full, has had a grace period, or can grow no further.
// A busy runner prefers one batch, which takes less processor time than several.
func (d *dispute) verifyDueJustifications() {
	checks, dueTime := d.unverified, d.batchStartTime+d.getGracePeriod()
	if d.batchStartTime <= d.getProofCutoff() {
		dueTime = min(dueTime, d.getProofCutoff())
	}
	isAwaited := func(state dealerState) bool { return state.stage == stageRequested }
	isFull := len(checks) >= JustificationBatchSize && d.hasIdleCores
	if len(checks) == 0 || !isFull && slices.ContainsFunc(d.dealers, isAwaited) && !d.hasPassed(dueTime) {
		return
	}
	if d.unverified = nil; isFull && slices.ContainsFunc(d.dealers, isAwaited) && !d.session.IsReshare() {
		d.streamJustifications()
	}
	d.offloadVerification(func() { d.session.VerifyJustifications(checks) }, func() {
		for _, check := range checks {
			d.recordJustification(check)
		}
	})
}

func (d *dispute) recordJustification(check *protocol.JustificationCheck) {
	dealer := check.Justification.Receipt.Dealer
	state := &d.dealers[dealer-1]
	isCurrent := state.justification == check // A repeated request may have replaced it.
	if isCurrent && check.Err == nil {
		state.stage = stageJustified
	} else if isCurrent {
		state.justification = nil
	}
	if check.Err != nil && !check.Justification.IsSigned() {
		d.runner.signingEndTimes[d.session.GetDealer(dealer).SigningKey] = d.runner.config.Loop.Now() + signingDuration
		if isCurrent {
			d.requestJustification(dealer, state.recipients)
		}
	} else if errors.Is(check.Err, protocol.ErrInvalidJustification) {
		evidence := d.session.NewDealingEvidence(check.Dealing.Dealing)
		evidence.Justification = check.Justification
		d.convictDealer(evidence)
	}
}
