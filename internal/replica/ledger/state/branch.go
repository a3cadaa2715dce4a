package state

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func prepareChooseBranch(view *View, b *record.ChooseBranch) (mutation, error) {
	if !view.Rules.ChoosesBranches {
		return nil, newRejection(ErrInvalid, "choosing a branch needs protocol version 3, 4 or 5")
	}
	return func(*transaction) {}, view.requirePrefix(b.Size, b.Root, "submit to a replica of that branch")
}

// requirePrefix returns a rejection with advice unless the first size entries have root.
func (v *View) requirePrefix(size uint64, root protocol.Digest, advice string) error {
	checkpoint, err := v.ComputePrefixCheckpoint(size)
	if errors.Is(err, table.ErrNotFound) || err == nil && checkpoint.Root != root {
		return newRejection(ErrInvalid, "this ledger does not extend the checkpoint of size %d with root %s; %s", size,
			root, advice)
	}
	return err
}

// ListActionIndices returns the ledger indices of all SignedAction records, in ascending order.
func (v *View) ListActionIndices() (indices []uint64, err error) {
	err = table.ScanTable(v.Rows, table.Actions, func(index *table.IndexRow) {
		if uint64(*index) < v.Size {
			indices = append(indices, uint64(*index))
		}
	})
	slices.Sort(indices)
	return indices, err
}
