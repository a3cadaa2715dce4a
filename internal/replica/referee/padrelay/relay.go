// Package padrelay passes dealers' orders for signed pads to their recipients, and the signed batches back. It reports
// the recipients that do not answer, so that refusing pads is no cheaper than being offline. It keeps no durable state.
package padrelay

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// roundInterval separates the messages to one operator. Timeouts count rounds, so a pause of the replica ends none.
const roundInterval = 250 * time.Millisecond

var (
	relayedPadsMetric   = machine.NewMetric("referee_relayed_pads_total", "Signed pads that recipients have supplied.")
	refusedOrdersMetric = machine.NewMetric("referee_refused_pad_orders_total",
		"Dealers' orders for pads that exceeded a limit.")
	padReceiptsMetric = machine.NewMetric("referee_pad_justifications_total",
		"Qualified dealers' justifications that used signed pads.")
	encryptionReceiptsMetric = machine.NewMetric("referee_encrypted_justifications_total",
		"Qualified dealers' justifications that needed a verifiable encryption.")
)

type relay struct {
	*Context
	credits credits
	list    recipientList
	// round counts the rounds, which run only while there is work.
	round            int
	isRoundScheduled bool
	lastRequestID    uint64
	// recipients holds the operators with queued orders or unanswered requests, and roundOrder their IDs.
	recipients map[protocol.OperatorID]*recipient
	roundOrder []protocol.OperatorID
	// deliveries holds the batches for the next round, by the dealer's operator ID.
	deliveries [][]protocol.PadBatch
}

// Start starts the machine that every replica runs.
func Start(c *Context) {
	r := &relay{Context: c, recipients: make(map[protocol.OperatorID]*recipient),
		credits: credits{Context: c, accounts: make(map[protocol.OperatorID]account)},
		list:    recipientList{candidates: make(map[protocol.OperatorID]*candidate)}}
	machine.HandleEvent(c, r.recordSessions)
	machine.HandleEvent(c, r.repeatRequests)
	machine.HandleMessage(c, machine.RoleOperator, r.handleQuery)
	machine.HandleMessage(c, machine.RoleOperator, r.handleOrders)
	machine.HandleMessage(c, machine.RoleOperator, r.handleResponse)
}

func (r *relay) recordSessions(event machine.Committed) {
	for index := range event.Results {
		result := &event.Results[index]
		if result.ClosedSession == nil {
			continue
		}
		r.credits.recordSession()
		if issue, isIssue := result.Command.Body.(*record.Issue); isIssue && issue.Key.Dispute != nil {
			r.countReceipts(issue.Key.Dispute.Receipts)
		}
	}
}

func (r *relay) countReceipts(receipts []protocol.Receipt) {
	padCount := 0
	for index := range receipts {
		if receipts[index].UsesPads() {
			padCount++
		}
	}
	r.RecordMetric(padReceiptsMetric, padCount)
	r.RecordMetric(encryptionReceiptsMetric, len(receipts)-padCount)
}

// newMember returns the keys that signed pads depend on.
func newMember(operator *state.Operator, epoch *state.Epoch) protocol.Member {
	return protocol.Member{Operator: operator.ID, SigningKey: operator.SigningKey, Epoch: epoch.Keys.Epoch,
		ExchangeKey: epoch.Keys.GetExchangeKey()}
}

// findDrawnEpoch returns the epoch with this number if new committees can name it, or nil. operator may be nil.
func findDrawnEpoch(operator *state.Operator, number uint32) *state.Epoch {
	if operator == nil || !operator.IsDrawable() || operator.GetCurrentEpoch().Keys.Epoch != number {
		return nil
	}
	return operator.GetCurrentEpoch()
}

func (r *relay) handleOrders(from machine.Peer, orders *message.PadOrders) {
	if from.Operator.IsRemoved() {
		return
	}
	registry := r.GetView().GetRegistry()
	for _, order := range orders.Orders {
		operator := registry.FindOperator(order.Recipient)
		epoch, dealerEpoch := findDrawnEpoch(operator, order.RecipientEpoch), from.Operator.FindEpoch(order.Scope.Epoch)
		if epoch == nil || dealerEpoch == nil || operator.Availability != record.AvailabilityOnline {
			continue
		}
		padRange := protocol.PadRange{Dealer: newMember(from.Operator, dealerEpoch), Curve: order.Scope.Curve,
			Nonce: orders.Nonce, Start: order.Start, Count: order.Count}
		if _, err := padRange.Validate(); err != nil {
			continue
		}
		target := r.openRecipient(operator, epoch)
		if target.hasRoom(&padRange) && r.credits.spendCredit(from.Operator.ID, getCost(&padRange)) {
			target.enqueueRange(padRange, order.IsPrefetch)
			r.recordOrder(from.Operator.ID, record.EpochID{Operator: operator.ID, Epoch: order.RecipientEpoch})
		} else {
			r.RecordMetric(refusedOrdersMetric, 1)
		}
	}
}

func (r *relay) openRecipient(operator *state.Operator, epoch *state.Epoch) *recipient {
	known := r.recipients[operator.ID]
	if known == nil {
		known = new(recipient)
		r.recipients[operator.ID], r.roundOrder = known, append(r.roundOrder, operator.ID)
		r.scheduleRound()
	}
	if known.owedCounts == nil || known.member.Epoch != epoch.Keys.Epoch {
		*known = recipient{member: newMember(operator, epoch), owedCounts: make(map[protocol.OperatorID]int),
			isOverdue: known.isOverdue}
	}
	return known
}

func (r *relay) scheduleRound() {
	if !r.isRoundScheduled {
		r.isRoundScheduled = true
		r.Schedule(roundInterval, r.runRound)
	}
}

func (r *relay) runRound() {
	r.round++
	r.isRoundScheduled = false
	registry := r.GetView().GetRegistry()
	for id, batches := range r.deliveries {
		if dealer := registry.FindOperator(protocol.OperatorID(id)); len(batches) > 0 && dealer != nil {
			r.sendDeliveries(dealer, batches)
		}
	}
	clear(r.deliveries)
	r.roundOrder = slices.DeleteFunc(r.roundOrder, func(id protocol.OperatorID) bool {
		target := r.recipients[id]
		if findDrawnEpoch(registry.FindOperator(id), target.member.Epoch) == nil {
			target.queue, target.prefetchQueue, target.requests = nil, nil, nil
		}
		r.sendRequests(target)
		r.publishOverdue(target)
		if len(target.requests) > 0 {
			return false
		}
		delete(r.recipients, id)
		return true
	})
	if len(r.roundOrder) > 0 {
		r.scheduleRound()
	}
}

// sendDeliveries keeps each message below 700 KB.
func (r *relay) sendDeliveries(dealer *state.Operator, batches []protocol.PadBatch) {
	const maxCommitmentSize = 128 << 10
	for len(batches) > 0 {
		count, size := 0, 0
		for ; count < min(len(batches), message.MaxPadListLength) && size < maxCommitmentSize; count++ {
			size += len(batches[count].Commitments)
		}
		r.Send(dealer.SigningKey, &message.PadDelivery{Batches: batches[:count]})
		batches = batches[count:]
	}
}

func (r *relay) enqueueDeliveries(ranges []protocol.PadRange, batches []protocol.PadBatch) {
	for index := range ranges {
		dealer := int(ranges[index].Dealer.Operator)
		if dealer >= len(r.deliveries) {
			r.deliveries = append(r.deliveries, make([][]protocol.PadBatch, dealer+1-len(r.deliveries))...)
		}
		r.deliveries[dealer] = append(r.deliveries[dealer], batches[index])
	}
	r.RecordMetric(relayedPadsMetric, protocol.CountPads(ranges))
	r.scheduleRound()
}
