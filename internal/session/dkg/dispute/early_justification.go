package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// earlyRequest is a request for a justification that precedes the t acceptances of its dealing. The zero value means
// that there is none.
type earlyRequest struct {
	recipients protocol.IndexSet
	// answer is nil until it arrives. It is not verified before the ordinary request is due.
	answer *protocol.Justification
}

// requestEarlyJustifications asks each of dealers that f members have rejected. No other member can then be a
// recipient, so the dealer need not wait for the slowest one's acknowledgement.
func (d *dispute) requestEarlyJustifications(dealers protocol.IndexSet) {
	if d.status.Approval == nil || d.isClosing {
		return
	}
	for dealer := range (dealers &^ d.ejectedDealers).All() {
		state := &d.dealers[dealer-1]
		recipients := state.rejectedBy & d.findUnserved(state)
		if d.members[dealer-1].rejected != 0 && d.selectHabitual(dealers).Contains(dealer) {
			continue // See selectUnasked.
		}
		if state.stage < stageRequested && state.early.recipients == 0 && recipients.Count() == d.session.GetFaultLimit() &&
			recipients != 0 && (d.recipients == 0 || d.recipients == recipients) {
			state.early.recipients, d.recipients = recipients, recipients
			d.sendJustificationRequest(dealer, recipients)
		}
	}
}

// findPossibleRecipients is findUnserved, plus the recipients of an early request. The dealer may have no room for any
// other, so their later acceptances must not make a slow member a recipient.
func (d *dispute) findPossibleRecipients(state *dealerState) protocol.IndexSet {
	return d.findUnserved(state) | state.early.recipients
}
