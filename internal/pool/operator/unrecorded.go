package operator

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
)

// reviewUnrecorded asks the referee about each key with an unrecorded reshare. The ledger may hold an earlier
// generation whose committee, and therefore whose outcome stream, does not include the operator.
func (n *Node) reviewUnrecorded() {
	var publicKeys [][]byte
	if err := n.shares.ScanUnrecorded(nil, func(entry *sharestore.Entry) error {
		if entry.Generation > 0 {
			publicKeys = append(publicKeys, entry.PublicKey)
		}
		return nil
	}); err != nil {
		n.stopOnError(err)
		return
	}
	n.reviewKeys(publicKeys)
}

// reviewAfterReplay starts a review when the outcome stream first catches up after a last resort or a restart. The
// replay itself drops no unrecorded share, although the ledger may have reshared the key since the recovery.
func (n *Node) reviewAfterReplay() {
	if n.stream.isCaughtUp && !n.erasure.hasReviewedReplay {
		n.erasure.hasReviewedReplay = true
		n.reviewUnrecorded()
	}
}

// reviewBeforeLastErasure starts a review if the operator has left the pool, and every stored epoch is certified as
// erasable. Unrecorded shares then block the last erasure, so the review that follows an erasure would never run.
func (n *Node) reviewBeforeLastErasure() {
	isRetained := func(e *epoch) bool { return e.getNumber() > n.erasure.erasableEpoch }
	if n.hasLeftPool() && !slices.ContainsFunc(n.epochs.set, isRetained) && n.isShareStoreCurrent() &&
		!n.erasure.isReviewing {
		n.reviewUnrecorded()
	}
}

func (n *Node) reviewKeys(publicKeys [][]byte) {
	n.erasure.isReviewing = len(publicKeys) > 0
	if !n.erasure.isReviewing {
		return
	}
	l := &lookup{publicKey: publicKeys[0], requiredCount: confirmationQuorum, pin: n.stream.getPin().Checkpoint}
	l.done = func() {
		if !l.isComplete() {
			n.loop.Schedule(fetchTimeout, func() { n.reviewKeys(publicKeys) })
		} else if l.outcome == nil || n.updateShares(func(t *sharestore.Transaction) error {
			// One replica can serve an outcome of the lost branch, and both can after a fork.
			return cmp.Or(n.shares.DeleteEarlierUnrecorded(t, l.publicKey, min(l.minLedgerIndex, l.pinnedLedgerIndex)),
				t.SetRecordedIndex(l.publicKey, l.minLedgerIndex))
		}) {
			n.reviewKeys(publicKeys[1:])
		}
	}
	n.startLookup(l)
}

// listUnrecorded returns the key's unrecorded shares that the key file decrypts, by ascending generation.
// includesSuperseded adds the superseded ones.
func (n *Node) listUnrecorded(publicKey []byte, includesSuperseded bool) (shares []*Share) {
	addShare := func(entry *sharestore.Entry) error {
		if share := n.epochs.set.openShare(entry); share != nil {
			share.IsUnconfirmed = true
			shares = append(shares, share)
		}
		return nil
	}
	err := n.shares.ScanUnrecorded(publicKey, addShare)
	if err == nil && includesSuperseded {
		err = n.shares.ScanSuperseded(publicKey, addShare)
	}
	if err != nil {
		n.stopOnError(err)
	}
	slices.SortStableFunc(shares, func(a, b *Share) int { return cmp.Compare(a.Generation, b.Generation) })
	return shares
}

// resealUnrecorded encrypts the unrecorded shares of the erased epochs under the latest epoch, unless that is erased
// too.
func (n *Node) resealUnrecorded(erased []uint32) error {
	epochs := n.epochs.set
	if len(erased) == 0 || len(erased) == len(epochs) {
		return nil
	}
	latest := epochs[len(epochs)-1]
	return n.shares.ResealUnrecorded(func(entry *sharestore.Entry) (bool, error) {
		share := epochs.openShare(entry)
		if share == nil || !slices.Contains(erased, entry.Epoch) {
			return false, nil
		}
		entry.Epoch = latest.getNumber()
		return true, entry.SealShare(latest.keyring, share.Value, n.options.Random)
	})
}
