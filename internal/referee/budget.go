package referee

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// budgetClass groups the messages that cost the referee much more than their size suggests.
// Messages of a dispute have their own budget in dispute.Arbiter, and outcome streams are paced instead.
type budgetClass uint8

const (
	budgetHeartbeat budgetClass = iota
	budgetEvidence
	budgetLateHeader
	budgetEpoch
	budgetQuery
	budgetConfirmation
	budgetClassCount
)

var droppedMessagesMetric = machine.NewMetric("referee_dropped_messages_total", "Messages beyond a peer's budget.")

// budgetRates holds each class's limits per peer.
var budgetRates = [budgetClassCount]budgetRate{
	budgetHeartbeat:    {perSecond: 20, burst: 40},
	budgetEvidence:     {perSecond: 10, burst: 100},
	budgetLateHeader:   {perSecond: 200, burst: 2000},
	budgetEpoch:        {perSecond: 1, burst: 10},
	budgetQuery:        {perSecond: 500, burst: 1000},
	budgetConfirmation: {perSecond: 2000, burst: 10_000},
}

// removedQueryTokenCount is the cost of a query by an ejected or retired operator.
const removedQueryTokenCount = 100

// peerBudgets holds a peer's token bucket for each class that it has used.
type peerBudgets [budgetClassCount]*rate.Limiter

// chargeBudget reports whether the peer may have the message handled now. Budgets survive a reconnection.
func (n *Node) chargeBudget(peer signature.PublicKey, received message.Message) bool {
	class, tokenCount := n.classifyMessage(peer, received)
	if tokenCount == 0 {
		return true
	}
	budgets := n.budgets[peer]
	if budgets == nil {
		budgets = new(peerBudgets)
		n.budgets[peer] = budgets
	}
	if budgets[class] == nil {
		budgets[class] = rate.NewLimiter(budgetRates[class].perSecond, budgetRates[class].burst)
	}
	if !budgets[class].AllowN(time.Unix(0, int64(n.options.Loop.Now())), tokenCount) {
		n.metrics.RecordValue(droppedMessagesMetric, 1)
		return false
	}
	return true
}

func (n *Node) classifyMessage(peer signature.PublicKey, received message.Message) (class budgetClass, tokenCount int) {
	switch received := received.(type) {
	case *message.Heartbeat:
		return budgetHeartbeat, 1
	case *message.EvidenceSubmission:
		if n.GetView().Registry.IsEjected(received.Culprit) {
			break
		}
		query := &machine.EvidenceAllowanceQuery{From: peer, Submission: received}
		if n.router.DeliverEvent(query); !query.IsExempt {
			return budgetEvidence, 1
		}
	case *message.LateHeader:
		return budgetLateHeader, 1
	case *message.EpochRegistration:
		return budgetEpoch, 1
	case *message.SigningEvidenceSubmission:
		return budgetEvidence, 1
	case *message.SessionQuery, *message.OutcomeQuery, *message.CertifiedOutcomeQuery, *message.StatementQuery,
		*message.ExportQuery, *message.ClosedKeyQuery:
		if operator := n.GetView().Registry.FindOperatorByKey(peer); operator != nil && operator.IsRemoved() {
			return budgetQuery, removedQueryTokenCount
		}
		return budgetQuery, 1
	case *message.ShareConfirmation:
		return budgetConfirmation, len(received.Sessions)
	}
	return 0, 0
}

// budgetRate is the refill rate and the capacity of a token bucket.
type budgetRate struct {
	perSecond rate.Limit
	burst     int
}
