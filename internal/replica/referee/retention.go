package referee

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/inventory"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// CheckRetention returns a retryable refusal until a quorum of operators has synced the retained records before ledger
// index endIndex. From then on, a restore from an earlier backup reinstates those records.
func (n *Node) CheckRetention(endIndex uint64) error {
	if n.isStopped {
		return refusal.New(refusal.NoQuorum, "the replica is stopping")
	}
	query := &inventory.RetentionQuery{EndIndex: endIndex}
	n.router.DeliverEvent(query)
	if query.IsConfirmed {
		return nil
	}
	remedy := "repeat the request once more are connected"
	if query.OmitsAdmissions {
		remedy = "later admissions count only once `keyforge referee backup` has recorded them; " + remedy
	}
	return refusal.New(refusal.TooFewOperators, "the latest change is in effect, but a restore could still undo it: %d "+
		"of the required %d operators have stored it; %s", query.ConfirmedCount, query.RequiredCount, remedy)
}
