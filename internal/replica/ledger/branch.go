package ledger

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func prepareChooseBranch(view *View, b *record.ChooseBranch) (mutation, error) {
	if !view.HasVersion3Rules() {
		return nil, newRejection(ErrInvalid, "choosing a branch needs protocol version 3")
	}
	checkpoint, err := view.ComputePrefixCheckpoint(b.Size)
	if errors.Is(err, ErrNotFound) || err == nil && checkpoint.Root != b.Root {
		return nil, newRejection(ErrInvalid, "this ledger does not extend the checkpoint of size %d with root %s; "+
			"submit to a replica of that branch", b.Size, b.Root)
	}
	return func(*transaction) {}, err
}

// ListActionIndices returns the ledger indices of all SignedAction records, in ascending order.
func (v *View) ListActionIndices() (indices []uint64, err error) {
	err = scanTable(v, tableActions, func(index *indexRow) {
		if uint64(*index) < v.Size {
			indices = append(indices, uint64(*index))
		}
	})
	slices.Sort(indices)
	return indices, err
}
