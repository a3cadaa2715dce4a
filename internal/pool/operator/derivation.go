package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

var errMissingEpoch = errors.New("the key file lacks the secret of its epoch")

// derivation is what one outcome means for the operator.
type derivation struct {
	outcome *protocol.Outcome
	// entryDigest is that of a validity.Outcome, or zero.
	entryDigest protocol.Digest
	// entry is nil unless the session issued a key to a committee that includes the operator.
	entry    *sharestore.Entry
	keyring  *protocol.Keyring
	receiver *protocol.Receiver
	// Either share or err is set if entry is.
	share group.Scalar
	err   error
	// evidence convicts dealers that gave the operator an invalid share while it was absent.
	evidence []*protocol.Evidence
	// lacksProofs is set if the outcome omits an exchange proof that further evidence needs.
	lacksProofs bool
}

// deriveShare derives the ordinary share of the operator with signingKey. It is safe outside the loop.
// The receiver is that of the outcome's session, or nil.
func deriveShare(
	outcome *validity.Outcome, receiver *protocol.Receiver, signingKey signature.PublicKey, epochs epochSet,
) *derivation {
	d := deriveStoredShare(outcome.GetOutcome(), receiver, signingKey, epochs)
	d.entryDigest = outcome.GetEntryDigest()
	return d
}

// deriveStoredShare is deriveShare for an outcome that was certified before the share store received it.
func deriveStoredShare(
	outcome *protocol.Outcome, receiver *protocol.Receiver, signingKey signature.PublicKey, epochs epochSet,
) *derivation {
	d := &derivation{outcome: outcome, receiver: receiver}
	descriptor, record := &outcome.Descriptor, outcome.Record
	index := protocol.FindIndex(descriptor.Members, signingKey)
	if record == nil || index == 0 {
		return d
	}
	d.entry = &sharestore.Entry{
		PublicKey: record.PublicKey, Curve: descriptor.Curve, Generation: descriptor.Generation,
		SessionID: descriptor.SessionID, Pin: descriptor.Pin,
		LedgerIndex: outcome.LedgerIndex, Index: index, Epoch: descriptor.Members[index-1].Epoch, State: sharestore.StateLost,
	}
	d.err = d.createReceiver(epochs)
	if d.err != nil {
		return d
	}
	evidence, isComplete := d.receiver.AuditReceipts(record, outcome.ExchangeProofs)
	d.evidence, d.lacksProofs = evidence, !isComplete
	d.share, d.err = d.receiver.DeriveShare(record)
	switch {
	case d.err == nil:
		d.entry.CanConfirm = isComplete && record.GetEncryptionRecipients().Contains(index)
	case errors.Is(d.err, protocol.ErrShareNeedsRecoveryData):
		d.entry.State = sharestore.StateRecovering
	}
	return d
}

// getExchangeKey returns the operator's Diffie-Hellman key in the descriptor. It requires d.entry.
func (d *derivation) getExchangeKey() (key [32]byte) {
	copy(key[:], d.outcome.Descriptor.Members[d.entry.Index-1].ExchangeKey)
	return key
}

func (d *derivation) createReceiver(epochs epochSet) error {
	if !epochs.hasEpoch(d.entry.Epoch, d.getExchangeKey()) {
		return fmt.Errorf("%w, %d", errMissingEpoch, d.entry.Epoch)
	}
	d.keyring = epochs.findKeyring(d.entry.Epoch)
	if d.receiver != nil {
		return nil
	}
	session, err := protocol.NewSession(&d.outcome.Descriptor)
	if err == nil {
		d.receiver, err = d.keyring.NewReceiver(session)
	}
	return err
}

// recoverShare decrypts the justifications if the ordinary share is invalid. It can take about a minute.
func (d *derivation) recoverShare(ctx context.Context) {
	if d.entry.State != sharestore.StateRecovering {
		return
	}
	d.entry.State = sharestore.StateLost
	// Pads bind an ordinary share to its descriptor, and so to its pin. A justification decrypts under any descriptor.
	d.err = d.receiver.Session.VerifyKeyOrigin(d.outcome.Record)
	if d.err == nil {
		d.share, d.err = d.receiver.RecoverShare(ctx, d.outcome.Record, d.outcome.RecoveryData)
	}
}

// storeDerivation adds the effect of an outcome to transaction.
func (n *Node) storeDerivation(transaction *sharestore.Transaction, d *derivation) error {
	if d.outcome.Record == nil {
		return nil
	}
	n.rememberCommittee(d.outcome)
	if err := transaction.PinEarlierGenerations(d.outcome.Record.PublicKey, &d.outcome.Descriptor); err != nil {
		return err
	}
	if generation := d.outcome.Descriptor.Generation; generation > 0 {
		publicKey := d.outcome.Record.PublicKey
		successor := sharestore.Successor{LedgerIndex: d.outcome.LedgerIndex, EntryDigest: d.entryDigest}
		if err := cmp.Or(transaction.KeepSuperseded(publicKey, generation, successor, n.retention.backup.Size),
			transaction.DeleteIfReshared(publicKey, d.outcome.LedgerIndex)); err != nil {
			return err
		}
	}
	switch {
	case d.entry == nil:
		return transaction.DeleteSuperseded(d.outcome.Record.PublicKey, d.outcome.Descriptor.Generation)
	case d.err == nil:
		if err := transaction.InheritPin(d.entry, d.outcome.Descriptor.VaultHash); err != nil {
			return err
		}
		if err := cmp.Or(d.entry.SealShare(d.keyring, d.share, n.options.Random),
			n.deleteDerivedCopy(transaction, d)); err != nil {
			return err
		}
	case errors.Is(d.err, errMissingEpoch):
		// Not logged: a replay also meets every superseded share of an erased epoch.
		if usage := transaction.GetEpochUsage(d.entry.Epoch); usage.MissingSince == 0 ||
			d.entry.LedgerIndex < usage.MissingSince {
			usage.MissingKey, usage.MissingSince = d.getExchangeKey(), d.entry.LedgerIndex
		}
	case d.entry.State == sharestore.StateLost:
		n.logger.Warn("cannot derive a share", "public_key", fmt.Sprintf("%x", d.entry.PublicKey), "generation",
			d.entry.Generation, "error", d.err)
	}
	return transaction.PutEntry(d.entry, d.outcome)
}
