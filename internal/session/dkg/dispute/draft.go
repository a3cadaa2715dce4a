package dispute

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// draft is a key that the dispute may issue, and the state of its verification.
type draft struct {
	*protocol.KeyDraft
	inputs      *protocol.DisputeInputs
	isVerifying bool
	// err is set if the verification has failed.
	err error
}

// newDraft returns the draft of a key from at least t qualified dealers, or nils if no t of them fit the size limit.
func (d *dispute) newDraft(qualified protocol.IndexSet) (*protocol.KeyDraft, *protocol.DisputeInputs) {
	s := d.session
	qualified, receipts := d.trimDealers(qualified)
	if !s.IsReshare() && !s.FitsRecoveryDataLimit(receipts) {
		return nil, nil
	}
	inputs, record := new(protocol.DisputeInputs), &protocol.DisputeRecord{Ejected: d.ejectedMembers,
		ExcludedHeaders: d.listHeaders(s.GetAllIndices() &^ qualified), Receipts: receipts}
	for member := range d.acknowledged.All() {
		record.Acknowledgements = append(record.Acknowledgements, *d.members[member-1].acknowledgement)
	}
	inputs.Combination = d.combination
	for dealer := range (qualified | d.firstServed).All() {
		inputs.Dealings[dealer-1] = d.dealers[dealer-1].dealing
	}
	for _, receipt := range receipts {
		inputs.Justifications[receipt.Dealer-1] = d.dealers[receipt.Dealer-1].justification
	}
	return &protocol.KeyDraft{Dispute: record, Qualified: qualified}, inputs
}

// trimDealers returns the dealers to record, and the receipts that some member still depends on. While more than t
// dealers remain, it drops justified ones: in a reshare always, since that stores each justification separately, and
// otherwise until the receipts fit the size limit.
func (d *dispute) trimDealers(qualified protocol.IndexSet) (protocol.IndexSet, []protocol.Receipt) {
	s := d.session
	var receipts []protocol.Receipt
	var recipients protocol.IndexSet
	dealerCounts := make(map[protocol.IndexSet]int) // By recipient set.
	for dealer := range qualified.All() {
		if state := &d.dealers[dealer-1]; d.findUnserved(state) != 0 {
			receipts = append(receipts, state.justification.Justification.Receipt)
			dealerCounts[state.recipients]++
			if !state.hasOwnRecipients { // A dealer can name honest members.
				recipients |= state.recipients
			}
		}
	}
	// Dealers that need a justification themselves go first, then those that did when it was requested, and then rare
	// recipient sets, which add recovery groups.
	unserved := d.collectUnserved(qualified)
	computeRank := func(receipt protocol.Receipt) int {
		if member := d.findMemberIndex(receipt.Dealer); unserved.Contains(member) {
			return -1
		} else if recipients.Contains(member) {
			return 0
		}
		return dealerCounts[receipt.Recipients]
	}
	for qualified.Count() > int(s.Threshold) && len(receipts) > 0 &&
		(s.IsReshare() || !s.FitsRecoveryDataLimit(receipts)) {
		dropped := slices.MinFunc(receipts, func(a, b protocol.Receipt) int {
			return cmp.Compare(computeRank(a), computeRank(b))
		}).Dealer
		qualified.Remove(dropped)
		receipts = slices.DeleteFunc(receipts, func(receipt protocol.Receipt) bool { return receipt.Dealer == dropped })
	}
	return qualified, receipts
}

// updateDraft makes the dispute's draft one from these dealers, and reports false if they yield none. It keeps the
// draft if the inputs are the same, so that a late acknowledgement repeats no verification. It also does so if only a
// late dealer's header is new, unless time remains: members report that header after the closing.
func (d *dispute) updateDraft(dealers protocol.IndexSet) bool {
	isQueued := func(check *protocol.JustificationCheck) bool {
		dealer := check.Dealing.Header.Dealer
		return dealers.Contains(dealer) && d.findUnserved(&d.dealers[dealer-1]) != 0
	}
	if dealers.Count() < int(d.session.Threshold) || slices.ContainsFunc(d.unverified, isQueued) {
		return false
	}
	content, inputs := d.newDraft(dealers)
	if content == nil {
		return false
	}
	d.trimmed |= dealers &^ content.Qualified
	if d.isDraftSufficient(dealers, content) {
		return true
	}
	isNew := d.draft == nil || *d.draft.inputs != *inputs ||
		len(d.draft.Dispute.ExcludedHeaders) != len(content.Dispute.ExcludedHeaders) && d.now < d.getProofCutoff()
	if isNew {
		d.draft = &draft{KeyDraft: content, inputs: inputs}
	}
	if !slices.ContainsFunc(content.Dispute.Receipts, func(receipt protocol.Receipt) bool {
		return d.dealers[receipt.Dealer-1].stage != stageJustified
	}) {
		d.verifyDraft(d.draft)
	} else if isNew {
		d.runner.config.Verifier.PrepareKey(d.session.Session, content, inputs)
	}
	return true
}

// isDraftSufficient reports whether the draft that is being signed is still valid, and better than starting again with
// content. Otherwise faulty members could cause a new draft with each dealer that they accept, up to the deadline.
func (d *dispute) isDraftSufficient(dealers protocol.IndexSet, content *protocol.KeyDraft) bool {
	current := d.draft
	if current == nil || !current.isVerifying || current.Qualified&^dealers != 0 || len(content.Dispute.Receipts) == 0 {
		return false
	}
	added := content.Qualified &^ (current.Qualified | d.trimmed)
	if d.selectExtended(added&^d.lateDealers) != 0 {
		return false
	}
	for dealer := range added.All() {
		readyTime := cmp.Or(d.dealers[dealer-1].answerTime, d.now)
		if d.lateDealers.Contains(dealer) { // Its complaint windows may have ended only now.
			readyTime = d.now
		}
		if readyTime <= d.computeAnswerDeadline(dealer) {
			return false
		}
	}
	return d.now > d.proofDeadline || current.Qualified == content.Qualified &&
		len(current.Dispute.ExcludedHeaders) == len(content.Dispute.ExcludedHeaders)
}

// streamJustifications lets an idle verifier work on the justifications while others are still awaited.
func (d *dispute) streamJustifications() {
	if d.draft != nil {
		return
	}
	inputs := new(protocol.DisputeInputs)
	for dealer := range d.served.All() {
		state := &d.dealers[dealer-1]
		inputs.Dealings[dealer-1], inputs.Justifications[dealer-1] = state.dealing, state.justification
	}
	d.runner.config.Verifier.PrepareKey(d.session.Session, nil, inputs)
}

// verifyDraft has the key built and signed, usually before the deadline. The replica keeps the key until the draft is
// final.
func (d *dispute) verifyDraft(current *draft) {
	if current.isVerifying {
		return
	}
	current.isVerifying = true
	d.runner.config.Verifier.VerifyKey(d.session.Session, current.KeyDraft, current.inputs, func(err error) {
		if current.err = err; err != nil && d.draft == current {
			d.runner.sendFinalDraft(d)
		}
	})
}
