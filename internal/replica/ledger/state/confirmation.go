package state

import (
	"errors"
	"math"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// unconfirmedRow exists for each current generation from a reshare that t members have not confirmed.
type unconfirmedRow struct {
	openIndex uint64
	// retainedEpochs are those of the key's earlier generations, back to the last confirmed one.
	retainedEpochs []record.EpochID
}

func (r *unconfirmedRow) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.openIndex)
	wire.List(c, &r.retainedEpochs, math.MaxInt32)
}

// prepareEpochRetention returns the part of a reshare's issue that keeps the previous members' epochs from erasure.
func prepareEpochRetention(view *View, session *closingSession) (mutation, error) {
	if session.Generation == 0 || !view.Rules.ErasesEpochs {
		return func(*transaction) {}, nil
	}
	row, previousKey := new(unconfirmedRow), table.Unconfirmed.NewIndexKey(session.Previous.OpenIndex)
	hasPrevious, err := view.Rows.FindRow(previousKey, row)
	row.openIndex = session.OpenIndex
	for _, member := range session.previous.Members {
		if !slices.Contains(row.retainedEpochs, member) {
			row.retainedEpochs = append(row.retainedEpochs, member)
		}
	}
	return func(t *transaction) {
		if hasPrevious {
			t.writer.Delete(previousKey)
			// An earlier backup ends with a generation that was never confirmed, so it does not cover these epochs.
			for _, id := range row.retainedEpochs {
				if view.Registry.Operators[id.Operator].FindEpoch(id.Epoch) == nil {
					t.writeRow(newRetirementKey(id), (*table.IndexRow)(&t.index))
				}
			}
		}
		t.writeRow(table.Unconfirmed.NewIndexKey(row.openIndex), row)
	}, err
}

// CollectRequiredRecipients returns the members whose signatures release the recovery data of keyRecord.
func (r *Registry) CollectRequiredRecipients(
	members []record.EpochID, keyRecord *protocol.KeyRecord,
) (required protocol.IndexSet) {
	if keyRecord.Dispute == nil {
		return 0
	}
	for recipient := range (keyRecord.GetEncryptionRecipients() & protocol.NewIndexRange(len(members))).All() {
		if !r.Operators[members[recipient-1].Operator].IsRemoved() {
			required.Add(recipient)
		}
	}
	return required
}

func prepareConfirmShares(view *View, r *record.ConfirmShares, command *Command) (mutation, error) {
	if err := requireErasureRules(view, r); err != nil {
		return nil, err
	}
	var mutations []mutation
	var signatures signature.Batch
	for index := range r.Confirmations {
		if index > 0 && r.Confirmations[index].OpenIndex <= r.Confirmations[index-1].OpenIndex {
			return nil, newRejection(ErrInvalid, "confirmation %d is not in ascending order of open indices", index)
		}
		apply, err := prepareConfirmation(view, &r.Confirmations[index], &signatures, command)
		if err != nil {
			return nil, err
		}
		if apply != nil {
			mutations = append(mutations, apply)
		}
	}
	// A replay accepts a confirmation without an effect, as every release has.
	if len(mutations) == 0 && !command.isReplay {
		return nil, newRejection(ErrAlreadyApplied, "none of the %d confirmations has an effect", len(r.Confirmations))
	}
	if !signatures.Equal(command.precomputed.validSignatures) && !signatures.Verify() {
		return nil, newRejection(ErrInvalid, "a confirmation has an invalid signature")
	}
	command.precomputed.validSignatures = &signatures
	return func(t *transaction) {
		for _, apply := range mutations {
			apply(t)
		}
		if view.Rules.PrunesEntries {
			t.markPrunable(t.index)
		}
	}, nil
}

// prepareConfirmation adds the confirmation's signatures to signatures. It returns nil if there is no effect.
func prepareConfirmation(
	view *View, c *record.Confirmation, signatures *signature.Batch, command *Command,
) (mutation, error) {
	session, err := view.GetSession(c.OpenIndex)
	if errors.Is(err, table.ErrNotFound) || err == nil && !session.State.IsIssued() {
		return nil, newRejection(ErrUnknownTarget, "no session that opened at ledger index %d has issued a key", c.OpenIndex)
	} else if err != nil {
		return nil, err
	}
	if err := view.rejectObsoleteSession(session); err != nil {
		return nil, err
	}
	if !command.precomputed.isPruned {
		if err := command.waivePrunedCheck(checkConfirmation(view, c, session, signatures)); err != nil {
			return nil, err
		}
	}
	if c.ReleasesRecoveryData {
		return view.prepareRecoveryDataRelease(session.CloseIndex)
	}
	key := table.Unconfirmed.NewIndexKey(c.OpenIndex)
	if row, err := view.Rows.FindValue(key); row == nil {
		return nil, err
	}
	superseded, err := view.listSupersededEntries(session)
	return func(t *transaction) {
		t.writer.Delete(key)
		t.markPrunable(superseded...)
	}, err
}

// checkConfirmation requires enough signers, and adds their signatures to signatures.
func checkConfirmation(view *View, c *record.Confirmation, session *Session, signatures *signature.Batch) error {
	keyRecord, err := view.GetKeyRecord(session.CloseIndex)
	if err != nil {
		return err
	}
	digest := record.ComputeConfirmationDigest(view.Genesis.ClusterID, session.ID, keyRecord.Commitments,
		c.ReleasesRecoveryData)
	var signers protocol.IndexSet
	for _, approval := range c.Approvals {
		if int(approval.Signer) >= len(session.Members) {
			return newRejection(ErrInvalid, "signer %d is not a member of session %s", approval.Signer, session.ID)
		}
		signers.Add(protocol.Index(approval.Signer + 1))
		signatures.Add(view.Registry.Operators[session.Members[approval.Signer].Operator].SigningKey, digest,
			approval.Signature)
	}
	switch missing := view.Registry.CollectRequiredRecipients(session.Members, keyRecord) &^ signers; {
	case c.ReleasesRecoveryData && missing != 0:
		return newRejection(ErrInvalid, "recipients %v of session %s have not signed", missing.ListIndices(), session.ID)
	case !c.ReleasesRecoveryData && signers.Count() < int(view.Genesis.Threshold):
		return newRejection(ErrInvalid, "%d members confirm session %s, expected at least %d", signers.Count(),
			session.ID, view.Genesis.Threshold)
	}
	return nil
}
