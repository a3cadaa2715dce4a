package state

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// PrecedesPoolRotation reports whether a RotatePool has required the epoch's operator to replace it.
func (v *View) PrecedesPoolRotation(id record.EpochID) (bool, error) {
	progress, err := v.readEpochProgress(id.Operator)
	return id.Epoch < progress.requiredEpoch, err
}
