package operator

import (
	"bytes"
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
			unrecorded := n.listUnrecorded(publicKey, l.outcome == nil)
			if err != nil && len(unrecorded) > 0 {
				share, err = selectUnrecorded(unrecorded), nil
			}
			if err == nil {
				share.IsUnconfirmed = !l.isComplete() || l.outcome == nil || !share.matchesOutcome(l.outcome.GetOutcome())
				share.OtherGenerations = slices.DeleteFunc(unrecorded, func(other *Share) bool {
					// Without its outcome, any transcript of a reshare may be the one that enough members hold.
					return other.Generation == share.Generation &&
						(share.LedgerIndex > 0 || bytes.Equal(other.TranscriptDigest, share.TranscriptDigest))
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
