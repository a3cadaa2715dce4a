package referee

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Raft batches and segments wait for longer as the rate of sessions rises. While repairs cause that rate, the few
// records of clients end those waits, and a follower does not defer a create. See journal/repair-policy.md.
const (
	minExpeditingSessionRate = 30
	// maxExpeditedRecordRate bounds the additional batches per second. A create has two such records.
	maxExpeditedRecordRate = 16
)

// isClientRecord reports whether body belongs to a create or to a signature.
func isClientRecord(body record.Body) bool {
	switch body := body.(type) {
	case *record.Open:
		return body.Generation == 0
	case *record.Issue:
		return body.Key.OffsetProof != signature.VRFProof{}
	case *record.SpendingRequest:
		return true
	}
	return false
}

func (n *Node) isExpediting() bool {
	now := n.options.Loop.Now()
	return n.sessionRate.getRate(now) >= minExpeditingSessionRate &&
		n.clientRecordRate.getRate(now) < maxExpeditedRecordRate
}

// expediteCertification follows the event machine.Committed for results.
func (n *Node) expediteCertification(results []state.Result) {
	isClientResult := func(result *state.Result) bool { return isClientRecord(result.Command.Body) }
	n.clientRecordRate.recordResults(results, n.options.Loop.Now(), isClientResult)
	if n.isExpediting() && slices.ContainsFunc(results, func(result state.Result) bool {
		_, isOpen := result.Command.Body.(*record.Open)
		return !isOpen && isClientResult(&result)
	}) {
		n.router.DeliverEvent(machine.CertificationExpedited{Size: n.GetView().Size})
	}
}
