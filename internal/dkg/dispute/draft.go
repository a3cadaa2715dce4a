package dispute

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// newDraft returns the draft of a key from at least t qualified dealers, or nils if no t of them fit the size limit.
func (d *dispute) newDraft(qualified protocol.IndexSet) (*protocol.KeyDraft, *protocol.DisputeInputs) {
	s := d.session
	qualified, receipts := d.trimDealers(qualified)
	if !s.IsReshare() && !s.FitsRecoveryLimit(receipts) {
		return nil, nil
	}
	inputs, record := new(protocol.DisputeInputs), &protocol.DisputeRecord{Ejected: d.ejectedMembers,
		ExcludedHeaders: d.listHeaders(s.GetAllIndices() &^ qualified), Receipts: receipts}
	for member := range d.acknowledged.All() {
		record.Acknowledgements = append(record.Acknowledgements, *d.members[member-1].acknowledgement)
	}
	for dealer := range qualified.All() {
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
	dealerCounts := make(map[protocol.IndexSet]int) // By recipient set.
	for dealer := range qualified.All() {
		if state := &d.dealers[dealer-1]; d.findUnserved(state) != 0 {
			receipts = append(receipts, state.justification.Justification.Receipt)
			dealerCounts[state.recipients]++
		}
	}
	// Dealers that need a justification themselves go first, and then rare recipient sets, which add recovery groups.
	unserved := d.collectUnserved(qualified)
	computeRank := func(receipt protocol.Receipt) int {
		if unserved.Contains(protocol.FindIndex(s.Members, s.GetDealer(receipt.Dealer).SigningKey)) {
			return 0
		}
		return dealerCounts[receipt.Recipients]
	}
	for qualified.Count() > int(s.Threshold) && len(receipts) > 0 && (s.IsReshare() || !s.FitsRecoveryLimit(receipts)) {
		dropped := slices.MinFunc(receipts, func(a, b protocol.Receipt) int {
			return cmp.Compare(computeRank(a), computeRank(b))
		}).Dealer
		qualified.Remove(dropped)
		receipts = slices.DeleteFunc(receipts, func(receipt protocol.Receipt) bool { return receipt.Dealer == dropped })
	}
	return qualified, receipts
}

// prepareKey has the key that the dispute is likely to issue verified while its deadlines run. It does so once per
// set of dealers and of acknowledging members, so faulty members can cause only 2f repetitions.
func (d *dispute) prepareKey(answered protocol.IndexSet) {
	state := [2]protocol.IndexSet{answered, d.acknowledged}
	isInDraft := func(check *protocol.JustificationCheck) bool { return answered.Contains(check.Dealing.Header.Dealer) }
	if answered.Count() < int(d.session.Threshold) || slices.ContainsFunc(d.unverified, isInDraft) ||
		state == d.preparedState {
		return
	}
	d.preparedState = state
	if draft, inputs := d.newDraft(answered); draft != nil {
		d.runner.config.Verifier.PrepareKey(d.session.Session, draft, inputs)
	}
}
