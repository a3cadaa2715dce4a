package operator

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
)

// An unrecorded share is deleted only on evidence from the pinned ledger: that has reshared the key since the switch,
// yields the same share, or contains the record that has replaced the share. See journal/unrecorded-shares.md.

// reviewItem is the subject of one lookup of a review.
type reviewItem struct {
	publicKey []byte
	successor sharestore.Successor
}

// deleteDerivedCopy deletes the unrecorded copy of d.share, which the transaction stores as an entry.
func (n *Node) deleteDerivedCopy(t *sharestore.Transaction, d *derivation) error {
	_, err := t.TakeDetachedRecovery(d.entry, d.outcome)
	return cmp.Or(err, n.shares.DeleteUnrecorded(t, d.entry.PublicKey, func(entry *sharestore.Entry) bool {
		share := n.epochs.set.openShare(entry)
		return share != nil && share.Value.Equal(d.share)
	}))
}

// reviewUnrecorded asks the referee about each unrecorded share. The outcome stream lacks pruned reshares, and those
// of committees without the operator.
func (n *Node) reviewUnrecorded() {
	var items []reviewItem
	if err := n.shares.ScanUnrecorded(nil, func(entry *sharestore.Entry) error {
		successor, err := n.shares.GetSuccessor(entry)
		items = append(items, reviewItem{entry.PublicKey, successor})
		return err
	}); err != nil {
		n.stopOnError(err)
		return
	}
	n.reviewItems(items)
}

// reviewAfterReplay starts a review when the outcome stream first catches up after a last resort or a restart.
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

func (n *Node) reviewItems(items []reviewItem) {
	n.erasure.isReviewing = len(items) > 0
	if !n.erasure.isReviewing {
		return
	}
	l := &lookup{publicKey: items[0].publicKey, requiredCount: confirmationQuorum, pin: n.stream.getPin().Checkpoint,
		successor: items[0].successor}
	l.done = func() {
		switch {
		case !n.followsPin(l): // Another review follows the end of the halt.
		case !l.isComplete():
			n.loop.Schedule(fetchTimeout, func() {
				if n.followsPin(l) {
					n.reviewItems(items)
				}
			})
		case l.outcome == nil || n.updateShares(func(t *sharestore.Transaction) error { return n.applyReview(t, l) }):
			n.reviewItems(items[1:])
		}
	}
	n.startLookup(l)
}

// applyReview requires l.outcome.
func (n *Node) applyReview(t *sharestore.Transaction, l *lookup) error {
	err := t.SetBaseline(l.publicKey, l.outcome.GetOutcome().LedgerIndex)
	if outcome := l.pinnedOutcome; outcome != nil && outcome.Descriptor.Generation > 0 {
		err = cmp.Or(err, t.DeleteIfReshared(l.publicKey, outcome.LedgerIndex))
	}
	if l.isSuccessorPinned {
		err = cmp.Or(err, n.shares.DeleteUnrecorded(t, l.publicKey, func(entry *sharestore.Entry) bool {
			successor, readErr := n.shares.GetSuccessor(entry)
			return readErr == nil && successor == l.successor
		}))
	}
	return err
}

// listUnrecorded returns the key's unrecorded shares that the key file decrypts, by ascending generation.
// includesSuperseded adds the superseded ones.
func (n *Node) listUnrecorded(publicKey []byte, includesSuperseded bool) (shares []*Share) {
	addShare := func(entry *sharestore.Entry) error {
		if share := n.epochs.set.openShare(entry); share != nil {
			share.IsUnconfirmed = true
			if share.LedgerIndex > 0 { // Its suffix is no digest of a transcript.
				share.TranscriptDigest = nil
			}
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
