package padrelay

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// listingDivisor lists an operator once a sixteenth of the pool has missed its pads. Those encryptions have then cost
// about as much as pads for the whole pool, which an operator that was slow once would never need.
const listingDivisor = 16

// recipientList names the epochs whose pads many dealers have ordered, so that the others order before they need any.
type recipientList struct {
	// entries only grows, so a position in it is a cursor.
	entries     []record.EpochID
	candidates  map[protocol.OperatorID]*candidate
	isPoolAdded bool
}

// candidate is the latest epoch of an operator that any dealer has ordered pads of.
type candidate struct {
	epoch    uint32
	dealers  []protocol.OperatorID
	isListed bool
}

// openCandidate takes an operator's current epoch.
func (l *recipientList) openCandidate(id record.EpochID) *candidate {
	if known := l.candidates[id.Operator]; known == nil || known.epoch != id.Epoch {
		l.candidates[id.Operator] = &candidate{epoch: id.Epoch}
	}
	return l.candidates[id.Operator]
}

func (l *recipientList) addEntry(id record.EpochID) {
	if c := l.openCandidate(id); !c.isListed {
		c.dealers, c.isListed, l.entries = nil, true, append(l.entries, id)
	}
}

// recordOrder lists the whole pool once half of it is listed. Otherwise each dealer would miss a pad for each of the
// last to be listed.
func (r *relay) recordOrder(dealer protocol.OperatorID, recipient record.EpochID) {
	c := r.list.openCandidate(recipient)
	if c.isListed || slices.Contains(c.dealers, dealer) {
		return
	}
	c.dealers = append(c.dealers, dealer)
	if len(c.dealers) > max(int(r.Genesis.CommitteeSize-r.Genesis.Threshold), r.credits.countOperators()/listingDivisor) {
		r.list.addEntry(recipient)
	}
	if r.list.isPoolAdded || 2*len(r.list.entries) <= r.credits.countOperators() {
		return
	}
	r.list.isPoolAdded = true
	for _, operator := range r.GetView().GetRegistry().Operators {
		if operator.IsDrawable() {
			r.list.addEntry(record.EpochID{Operator: operator.ID, Epoch: operator.GetCurrentEpoch().Keys.Epoch})
		}
	}
}

// handleQuery charges a pad of credit for each entry that it reads.
func (r *relay) handleQuery(from machine.Peer, query *message.PadRecipientQuery) {
	start := query.StartIndex
	if start > uint64(len(r.list.entries)) { // An earlier process gave the cursor.
		start = 0
	}
	entries := r.list.entries[start:]
	entries = entries[:min(len(entries), message.MaxPadRecipientCount)]
	if !r.credits.spendCredit(from.Operator.ID, len(entries)) {
		return
	}
	list := &message.PadRecipientList{
		Next: message.PadRecipientQuery{Scope: query.Scope, StartIndex: start + uint64(len(entries))}}
	registry := r.GetView().GetRegistry()
	for _, id := range entries {
		operator := registry.FindOperator(id.Operator)
		if epoch := findDrawnEpoch(operator, id.Epoch); epoch != nil {
			list.Recipients = append(list.Recipients, newMember(operator, epoch))
		}
	}
	r.Send(from.Key, list)
}
