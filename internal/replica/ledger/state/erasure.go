package state

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// epochProgress is what protocol version 3 records about one operator's epochs.
type epochProgress struct {
	// erasedEpoch is the Epoch of the latest EraseEpoch, and eraseIndex its ledger index. Both are 0 without one.
	erasedEpoch uint32
	eraseIndex  uint64
	// requiredEpoch is the lowest epoch that satisfies the latest RotatePool.
	requiredEpoch uint32
}

func (p *epochProgress) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.erasedEpoch)
	wire.Uint(c, &p.eraseIndex)
	wire.Uint(c, &p.requiredEpoch)
}

func (v *View) readEpochProgress(operator protocol.OperatorID) (progress epochProgress, err error) {
	_, err = v.Rows.FindRow(table.EpochProgress.NewIndexKey(uint64(operator)), &progress)
	return progress, err
}

func newRetirementKey(id record.EpochID) []byte { return table.Retirements.NewKey(newEpochKey(id)[2:]) }

func requireErasureRules(view *View, body any) error {
	if !view.Rules.ErasesEpochs {
		return newRejection(ErrInvalid, "%T needs protocol version 3, and the cluster is at version %d", body,
			view.ProtocolVersion)
	}
	return nil
}

// EpochState describes the rotation and erasure of one operator's epochs. It may reflect entries beyond the view.
type EpochState struct {
	// RequiredEpoch is the lowest epoch that satisfies the latest RotatePool, or 0.
	RequiredEpoch uint32
	// RotationID is the result of View.GetRotationID, or zero if RequiredEpoch is.
	RotationID protocol.Digest
	// EraseIndex is the ledger index of the operator's latest EraseEpoch, or 0.
	EraseIndex uint64
	// NextErasedEpoch is the Epoch of the next EraseEpoch, or 0 if none is due. It can be record.FinalEpoch.
	NextErasedEpoch uint32
	// NeedsBackup is set until a recorded backup contains the retirement of that epoch or, if the operator has never had
	// one, the latest recovery.
	NeedsBackup bool
	// UnconfirmedKeyCount counts the keys that left that epoch, and whose new generation lacks t confirmations.
	UnconfirmedKeyCount uint64
}

// IsErasable reports whether the ledger accepts an EraseEpoch for NextErasedEpoch.
func (s EpochState) IsErasable() bool {
	return s.NextErasedEpoch > 0 && !s.NeedsBackup && s.UnconfirmedKeyCount == 0
}

// ListEpochStates returns the state of each of operators.
func (v *View) ListEpochStates(operators ...*Operator) ([]EpochState, error) {
	backupSize, err := v.GetBackupSize()
	if err != nil {
		return nil, err
	}
	return v.ListEpochStatesAt(backupSize, operators)
}

// ListEpochStatesAt is ListEpochStates for a backup of backupSize entries.
func (v *View) ListEpochStatesAt(backupSize uint64, operators []*Operator) ([]EpochState, error) {
	rotationID, err := v.GetRotationID()
	if err != nil {
		return nil, err
	}
	states, retired := make([]EpochState, len(operators)), make(map[record.EpochID]*EpochState)
	for index, operator := range operators {
		progress, err := v.readEpochProgress(operator.ID)
		if err != nil {
			return nil, err
		}
		state, id := &states[index], record.EpochID{Operator: operator.ID}
		state.RequiredEpoch, state.EraseIndex = progress.requiredEpoch, progress.eraseIndex
		if state.RequiredEpoch > 0 {
			state.RotationID = rotationID
		}
		if id.Epoch, state.NextErasedEpoch, err = v.findRetiredRange(operator, progress.erasedEpoch); err != nil {
			return nil, err
		} else if id.Epoch == 0 {
			if v.Rules.ErasesFinalEpoch && operator.IsRemoved() && len(operator.Epochs) == 0 &&
				progress.erasedEpoch != record.FinalEpoch {
				state.NextErasedEpoch = record.FinalEpoch
				// A lost branch may have registered an epoch, and is restorable until then.
				recoveryIndex := v.GetLatestRecovery().Index
				state.NeedsBackup = v.Rules.BacksUpLostEpochs && progress.erasedEpoch == 0 && recoveryIndex > 0 &&
					backupSize <= recoveryIndex
			}
			continue
		}
		// Absent for a retirement before protocol version 3, which every recorded backup follows.
		var retirementIndex table.IndexRow
		if _, err := v.Rows.FindRow(newRetirementKey(id), &retirementIndex); err != nil {
			return nil, err
		}
		state.NeedsBackup, retired[id] = backupSize <= uint64(retirementIndex), state
	}
	if len(retired) == 0 {
		return states, nil
	}
	return states, table.ScanTable(v.Rows, table.Unconfirmed, func(row *unconfirmedRow) {
		for _, id := range row.retainedEpochs {
			if state := retired[id]; state != nil {
				state.UnconfirmedKeyCount++
			}
		}
	})
}

// findRetiredRange returns the operator's first registered epoch after erasedEpoch if it is retired, and otherwise 0.
// The range extends over the following numbers that were never registered, as happens after a restore.
func (v *View) findRetiredRange(operator *Operator, erasedEpoch uint32) (first, last uint32, err error) {
	if len(operator.Epochs) > 0 && operator.Epochs[0].Keys.Epoch == erasedEpoch+1 {
		return 0, 0, nil
	}
	start := append(newEpochKey(record.EpochID{Operator: operator.ID, Epoch: erasedEpoch}), 0)
	err = table.ScanRows(v.Rows, start, newEpochKey(record.EpochID{Operator: operator.ID + 1}), func(row *epochRow) bool {
		if first > 0 {
			last = row.Keys.Epoch - 1
			return false
		}
		if row.isRetired {
			first, last = row.Keys.Epoch, row.Keys.Epoch
		}
		return row.isRetired
	})
	return first, last, err
}

func prepareEraseEpoch(view *View, r *record.EraseEpoch) (mutation, error) {
	if err := requireErasureRules(view, r); err != nil {
		return nil, err
	}
	operator := view.Registry.FindOperatorByKey(r.SigningKey)
	if operator == nil {
		return nil, newRejection(ErrUnknownTarget, "no operator has the signing key %s", r.SigningKey)
	}
	progress, progressErr := view.readEpochProgress(operator.ID)
	states, err := view.ListEpochStates(operator)
	if err := cmp.Or(progressErr, err); err != nil {
		return nil, err
	}
	switch state := states[0]; {
	case state.NextErasedEpoch == 0 || r.Epoch != state.NextErasedEpoch:
		return nil, newRejection(ErrStale, "epoch %d is not the next retired epoch of operator %s", r.Epoch, operator.Name)
	case state.UnconfirmedKeyCount > 0:
		return nil, newRejection(ErrEpochInUse, "%d keys that left epoch %d of operator %s are not confirmed",
			state.UnconfirmedKeyCount, r.Epoch, operator.Name)
	case state.NeedsBackup:
		return nil, newRejection(ErrEpochInUse, "no recorded backup contains the retirement of epoch %d of operator %s",
			r.Epoch, operator.Name)
	}
	return func(t *transaction) {
		progress.erasedEpoch, progress.eraseIndex = r.Epoch, t.index
		t.writeRow(table.EpochProgress.NewIndexKey(uint64(operator.ID)), &progress)
	}, nil
}

// GetBackupSize returns the number of entries of the latest recorded backup, or 0. It may reflect later entries.
func (v *View) GetBackupSize() (uint64, error) {
	var size table.IndexRow
	_, err := v.Rows.FindRow(table.Backup.NewKey(nil), &size)
	return uint64(size), err
}

func prepareBackup(view *View, b *record.Backup, command *Command) (mutation, error) {
	if err := requireErasureRules(view, b); err != nil {
		return nil, err
	}
	isPermitted := view.canRecordBackup(b.Administrator)
	if !isPermitted || !signature.Verify(b.Administrator, b.ComputeDigest(view.Genesis.ClusterID), b.Signature) {
		return nil, newRejection(ErrInvalid, "the backup lacks a valid signature of an administrator or an archivist")
	}
	if b.Size == 0 || b.Size > view.Size {
		return nil, newRejection(ErrInvalid, "the backup has %d entries, expected 1 to %d", b.Size, view.Size)
	}
	sizes, sizeErr := view.readBackupSizes(b.Administrator)
	prefix, err := view.ComputePrefixCheckpoint(b.Size)
	switch err := cmp.Or(sizeErr, err); {
	case err != nil:
		return nil, err
	case prefix.Root != b.Root:
		return nil, newRejection(ErrInvalid, "the backup's %d entries are not those of this ledger", b.Size)
	case b.Size <= sizes.covered:
		return nil, newRejection(ErrAlreadyApplied, "a backup of %d entries is recorded", sizes.covered)
	}
	recordedSize := min(b.Size, sizes.limit)
	counted, err := selectCountedPrefix(view, b, recordedSize, command)
	if err != nil {
		return nil, err
	}
	deleteRecoveries, err := view.prepareRecoveryDataDeletion(recordedSize)
	return func(t *transaction) {
		b.Counted = counted
		t.writeRow(table.Backup.NewKey(nil), (*table.IndexRow)(&recordedSize))
		if view.Rules.RequiresSecondBackup {
			t.writeRow(table.BackupClaims.NewKey(b.Administrator[:]), b)
		}
		deleteRecoveries(t)
	}, err
}
