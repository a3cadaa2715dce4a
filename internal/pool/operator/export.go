package operator

import (
	"slices"
)

// confirmationQuorum is the number of replicas that must answer before a generation counts as current.
// A certified outcome can be stale, but one of two replicas is honest.
const confirmationQuorum = 2

// ExportShare reports the share of the current generation of a key, or else an unrecorded share: an operator cannot
// tell whether enough holders of the current one remain. If the referee does not answer, the share is unconfirmed.
func (n *Node) ExportShare(publicKey []byte, callback ShareCallback) {
	l := &lookup{publicKey: publicKey, requiredCount: confirmationQuorum,
		hasFallback: n.readShare(publicKey) != nil || len(n.listUnrecorded(publicKey, true)) > 0}
	l.done = func() {
		n.resolveLookup(l, func(share *Share, err error) {
			isHalted := n.checkBranch() != nil // Every stored share may then be of another branch than l.outcome.
			unrecorded := n.listUnrecorded(publicKey, l.outcome == nil || isHalted)
			if stored := n.readShare(publicKey); stored != nil && isHalted {
				stored.IsUnconfirmed = true
				unrecorded = append(unrecorded, stored)
			}
			if err != nil && len(unrecorded) > 0 {
				share, err = selectUnrecorded(unrecorded), nil
			}
			if err == nil {
				share.IsUnconfirmed = !l.isComplete() || l.outcome == nil || !share.matchesOutcome(l.outcome.GetOutcome())
				share.OtherGenerations = slices.DeleteFunc(unrecorded, func(other *Share) bool {
					return other.Value.Equal(share.Value) // Branches repeat generations, session IDs and ledger indices.
				})
			}
			callback(share, err)
		})
	}
	n.startLookup(l)
}

// selectUnrecorded returns the latest share whose outcome arrived, or else the earliest.
func selectUnrecorded(shares []*Share) *Share {
	for _, share := range slices.Backward(shares) {
		if share.LedgerIndex > 0 {
			return share
		}
	}
	return shares[0]
}
