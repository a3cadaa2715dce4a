package padrelay

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A dealer's credit, in pads, bounds the work that it can impose on recipients.
const (
	// baseCredit and creditPerOperator add up to the largest credit, which covers the first batches of a process four
	// times.
	baseCredit, creditPerOperator = 8192, 32
	// creditRefillTime restores the largest credit without any key.
	creditRefillTime = 10 * time.Minute
	// creditPerUse is added, in equal shares per operator, for each pad that all dealers of a key would have used.
	creditPerUse = 2
)

var (
	padReceiptsMetric = machine.NewMetric("referee_pad_justifications_total",
		"Qualified dealers' justifications that used signed pads.")
	encryptionReceiptsMetric = machine.NewMetric("referee_encrypted_justifications_total",
		"Qualified dealers' justifications that needed a verifiable encryption.")
)

// demand is what the keys that this process has seen committed say about the need for pads.
type demand struct {
	*Context
	listings      map[protocol.OperatorID]listing
	hasListedPool bool
	// endIndex follows the ledger index of the last key.
	endIndex uint64
	// earnedCredit is the credit that keys have added for each operator.
	earnedCredit float64
	accounts     map[protocol.OperatorID]account
	// operatorCount is that of registry.
	registry      *state.Registry
	operatorCount int
}

// listing is the first key in which an epoch was a recipient.
type listing struct {
	epoch       uint32
	ledgerIndex uint64
}

// account holds the credit that a dealer had spent at time, when demand.earnedCredit had this value.
type account struct {
	debt, earnedCredit float64
	time               time.Duration
}

func newDemand(c *Context) demand {
	return demand{Context: c, listings: make(map[protocol.OperatorID]listing),
		accounts: make(map[protocol.OperatorID]account)}
}

func (d *demand) recordKeys(event machine.Committed) {
	for index := range event.Results {
		result := &event.Results[index]
		if result.Rejection != nil {
			continue
		}
		if issue, isIssue := result.Command.Body.(*record.Issue); isIssue && issue.Key.Dispute != nil {
			d.recordKey(result, issue.Key.Dispute)
		}
	}
}

func (d *demand) recordKey(result *state.Result, dispute *protocol.DisputeRecord) {
	members := result.Session.Members
	recipients := dispute.GetRecipients() & protocol.NewIndexRange(len(members))
	for recipient := range recipients.All() {
		member := members[recipient-1]
		if known, found := d.listings[member.Operator]; !found || known.epoch < member.Epoch {
			d.listings[member.Operator] = listing{member.Epoch, result.Index}
		}
	}
	if !d.hasListedPool && 2*len(d.listings) > d.countOperators() {
		d.listPool(result.Index)
	}
	d.endIndex = result.Index + 1
	d.earnedCredit += float64(creditPerUse*recipients.Count()*len(members)) / float64(d.countOperators())
	padCount := 0
	for index := range dispute.Receipts {
		if dispute.Receipts[index].UsesPads() {
			padCount++
		}
	}
	d.RecordMetric(padReceiptsMetric, padCount)
	d.RecordMetric(encryptionReceiptsMetric, len(dispute.Receipts)-padCount)
}

// listPool lists the other half of the pool too. Otherwise each dealer would miss a pad for each of the last ones.
func (d *demand) listPool(ledgerIndex uint64) {
	d.hasListedPool = true
	for _, operator := range d.GetView().GetRegistry().Operators {
		if _, found := d.listings[operator.ID]; !found && operator.IsDrawable() {
			d.listings[operator.ID] = listing{operator.GetCurrentEpoch().Keys.Epoch, ledgerIndex}
		}
	}
}

// countOperators returns the size of the pool, which is at least 1.
func (d *demand) countOperators() int {
	if registry := d.GetView().GetRegistry(); registry != d.registry {
		d.registry, d.operatorCount = registry, 0
		for _, operator := range registry.Operators {
			if !operator.IsRemoved() {
				d.operatorCount++
			}
		}
	}
	return max(d.operatorCount, 1)
}

// spendCredit reports whether the dealer had padCount of credit.
func (d *demand) spendCredit(dealer protocol.OperatorID, padCount int) bool {
	limit, last, now := float64(baseCredit+creditPerOperator*d.countOperators()), d.accounts[dealer], d.Now()
	refill := d.earnedCredit - last.earnedCredit + limit*(now-last.time).Seconds()/creditRefillTime.Seconds()
	debt := max(last.debt-refill, 0) + float64(padCount)
	if debt <= limit {
		d.accounts[dealer] = account{debt, d.earnedCredit, now}
	}
	return debt <= limit
}

// handleQuery charges a pad of credit for each listed recipient.
func (d *demand) handleQuery(from machine.Peer, query *message.PadRecipientQuery) {
	list := &message.PadRecipientList{Next: message.PadRecipientQuery{Scope: query.Scope, StartIndex: d.endIndex}}
	startIndex := query.StartIndex
	if startIndex > d.endIndex { // Another replica, or another branch of the ledger, gave it.
		startIndex = 0
	}
	for _, operator := range d.GetView().GetRegistry().Operators {
		known, found := d.listings[operator.ID]
		if !found || known.ledgerIndex < startIndex || len(list.Recipients) == message.MaxPadRecipientCount {
			continue
		}
		if epoch := findDrawnEpoch(operator, known.epoch); epoch != nil {
			list.Recipients = append(list.Recipients, newMember(operator, epoch))
		}
	}
	if d.spendCredit(from.Operator.ID, len(list.Recipients)) {
		d.Send(from.Key, list)
	}
}
