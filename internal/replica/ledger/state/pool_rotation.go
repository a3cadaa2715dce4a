package state

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

type rotationRow struct{ id protocol.Digest }

func (r *rotationRow) Transcode(c *wire.Codec) { c.Fixed(r.id[:]) }

// GetRotationID returns the record.RotationClaim.RotationID of the latest RotatePool. It may reflect later entries.
func (v *View) GetRotationID() (protocol.Digest, error) {
	var row rotationRow
	_, err := v.Rows.FindRow(table.PoolRotation.NewKey(nil), &row)
	return row.id, err
}

// PrecedesPoolRotation reports whether a RotatePool has required the epoch's operator to replace it.
func (v *View) PrecedesPoolRotation(id record.EpochID) (bool, error) {
	progress, err := v.readEpochProgress(id.Operator)
	return id.Epoch < progress.requiredEpoch, err
}

// getEpochNumber returns that of the current epoch, or 0 if there is none.
func (o *Operator) getEpochNumber() uint32 {
	if current := o.GetCurrentEpoch(); current != nil {
		return current.Keys.Epoch
	}
	return 0
}

func prepareRotatePool(view *View, signed *record.SignedAction) (mutation, error) {
	if err := requireErasureRules(view, signed.Action); err != nil {
		return nil, err
	}
	operators := slices.DeleteFunc(slices.Clone(view.Registry.Operators), func(o *Operator) bool {
		return o.Status != StatusActive || len(o.Epochs) == 0 && !view.Rules.BindsEpochsToRotation
	})
	rows := make([]epochProgress, len(operators))
	for index, operator := range operators {
		var err error
		if rows[index], err = view.readEpochProgress(operator.ID); err != nil {
			return nil, err
		}
		rows[index].requiredEpoch = operator.getEpochNumber() + 1
	}
	return func(t *transaction) {
		for index, operator := range operators {
			t.writeRow(table.EpochProgress.NewIndexKey(uint64(operator.ID)), &rows[index])
		}
		if view.Rules.BindsEpochsToRotation {
			t.writeRow(table.PoolRotation.NewKey(nil), &rotationRow{signed.ComputeDigest(view.Genesis.ClusterID)})
		}
	}, nil
}

// prepareRotationProgress admits only a secret from after the latest RotatePool while the operator has not satisfied
// that. An epoch's number does not show its age, because a secret can exist long before its registration.
func prepareRotationProgress(view *View, r *record.RegisterEpoch, operator *Operator) (mutation, error) {
	if err := verifyRotationClaim(view, r, operator); err != nil {
		return nil, err
	}
	progress, progressErr := view.readEpochProgress(operator.ID)
	rotationID, err := view.GetRotationID()
	switch err := cmp.Or(progressErr, err); {
	case err != nil:
		return nil, err
	case !view.Rules.BindsEpochsToRotation || operator.getEpochNumber() >= progress.requiredEpoch:
	case len(operator.Epochs) == 0:
		// Followers rely on a first epoch's staying valid once they have verified it, so it is admitted, and replaced.
		progress.requiredEpoch = r.Keys.Epoch + 1
		return func(t *transaction) { t.writeRow(table.EpochProgress.NewIndexKey(uint64(operator.ID)), &progress) }, nil
	case r.Rotation == nil || r.Rotation.RotationID != rotationID:
		return nil, newRejection(ErrStale, "the secret of epoch %d of operator %s may precede the latest rotation of the "+
			"pool", r.Keys.Epoch, operator.Name)
	}
	return func(*transaction) {}, nil
}

func verifyRotationClaim(view *View, r *record.RegisterEpoch, operator *Operator) error {
	switch claim := r.Rotation; {
	case claim == nil:
	case !view.Rules.BindsEpochsToRotation:
		return newRejection(ErrInvalid, "a rotation claim needs protocol version 6, and the cluster is at version %d",
			view.ProtocolVersion)
	case !signature.Verify(operator.SigningKey, claim.ComputeDigest(view.Genesis.ClusterID, &r.Keys), claim.Signature):
		return newRejection(ErrInvalid, "operator %s has not signed the rotation claim of epoch %d", operator.Name,
			r.Keys.Epoch)
	}
	return nil
}
