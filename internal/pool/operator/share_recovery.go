package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
)

// startRecovery decrypts the justifications of one stored outcome whose ordinary share is invalid,
// unless a decryption is running. The outcome stays in the store until the share replaces it, so
// a restart repeats the work.
func (n *Node) startRecovery() {
	if n.isRecovering || n.countEntries().recovering == 0 && !n.shares.HasDetachedRecoveries() {
		return
	}
	outcome, err := n.shares.FindRecovery()
	if err == nil && outcome == nil {
		err = errors.New("an outcome that awaits recovery is missing")
	}
	if err != nil {
		n.stopOnError(fmt.Errorf("read the share store: %w", err))
		return
	}
	var d *derivation
	epochs := n.epochs.set
	n.isRecovering = true
	n.loop.Offload(func() {
		d = deriveStoredShare(outcome, nil, n.signingKey, epochs)
		n.options.RunSlowTask(func() { d.recoverShare(n.ctx) })
	}, func() {
		n.isRecovering = false
		if n.ctx.Err() == nil && n.updateShares(func(t *sharestore.Transaction) error { return n.storeRecovery(t, d) }) {
			n.startRecovery()
		}
	})
}

// storeRecovery stores the result of a recovery, unless another outcome has replaced its own meanwhile.
func (n *Node) storeRecovery(transaction *sharestore.Transaction, d *derivation) error {
	isAwaited, err := n.shares.HasRecovery(d.outcome)
	if err != nil {
		return err
	} else if isAwaited {
		return n.storeDerivation(transaction, d)
	}
	return n.storeDetachedRecovery(transaction, d)
}

// storeDetachedRecovery stores an unrecorded share, if a reset has detached the outcome of d.
func (n *Node) storeDetachedRecovery(transaction *sharestore.Transaction, d *derivation) error {
	if isAwaited, err := transaction.TakeDetachedRecovery(d.entry, d.outcome); !isAwaited {
		return err
	} else if d.err != nil {
		n.logger.Warn("cannot derive an unrecorded share", "public_key", fmt.Sprintf("%x", d.entry.PublicKey),
			"generation", d.entry.Generation, "error", d.err)
		return nil
	}
	if err := transaction.InheritPin(d.entry, d.outcome.Descriptor.VaultHash); err != nil {
		return err
	}
	if err := d.entry.SealShare(d.keyring, d.share, n.options.Random); err != nil {
		return err
	}
	n.erasure.sweptEpoch, n.erasure.hasReviewedReplay = 0, false // Both passes may have preceded this share.
	return transaction.AddUnrecorded(d.entry)
}
