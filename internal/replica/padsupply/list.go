package padsupply

import (
	"slices"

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
func (r *Relay) recordOrder(dealer protocol.OperatorID, recipient record.EpochID) {
	c := r.list.openCandidate(recipient)
	if c.isListed || slices.Contains(c.dealers, dealer) {
		return
	}
	c.dealers = append(c.dealers, dealer)
	genesis, pool := r.config.Genesis, r.config.GetPool()
	if len(c.dealers) > max(int(genesis.CommitteeSize-genesis.Threshold), pool.getSize()/listingDivisor) {
		r.list.addEntry(recipient)
	}
	if r.list.isPoolAdded || 2*len(r.list.entries) <= pool.getSize() {
		return
	}
	r.list.isPoolAdded = true
	for id := range protocol.OperatorID(len(pool.Operators)) {
		if epoch, isDrawable := pool.findDrawnEpoch(id); isDrawable {
			r.list.addEntry(record.EpochID{Operator: id, Epoch: epoch})
		}
	}
}

// handleQuery charges a pad of credit for each entry that it reads.
func (r *Relay) handleQuery(dealer protocol.OperatorID, query *message.PadRecipientQuery) {
	start := query.StartIndex
	if start > uint64(len(r.list.entries)) { // An earlier process gave the cursor.
		start = 0
	}
	entries := r.list.entries[start:]
	entries = entries[:min(len(entries), message.MaxPadRecipientCount)]
	if !r.spendCredit(dealer, len(entries)) {
		return
	}
	list := &message.PadRecipientList{
		Next: message.PadRecipientQuery{Scope: query.Scope, StartIndex: start + uint64(len(entries))}}
	pool := r.config.GetPool()
	for _, id := range entries {
		if member, isDrawn := pool.findDrawnMember(id.Operator, id.Epoch); isDrawn {
			list.Recipients = append(list.Recipients, member)
		}
	}
	r.config.Sender.Send(pool.Operators[dealer].SigningKey, list)
}
