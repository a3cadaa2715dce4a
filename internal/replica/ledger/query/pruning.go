package query

import (
	"cmp"
	"context"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// listIndexRows returns at most limit (1 or more) values of a table whose rows repeat their index, from [start, end).
func (v *View) listIndexRows(t table.Table, start, end uint64, limit int) (indices []uint64, err error) {
	err = table.ScanRows(v.Rows, t.NewIndexKey(min(start, end)), t.NewIndexKey(end), func(index *table.IndexRow) bool {
		indices = append(indices, uint64(*index))
		return len(indices) < limit
	})
	return indices, err
}

// PlanPrune returns the record for the first pending lists that a recorded backup contains, or nil if there are none.
func (v *View) PlanPrune() (*record.Prune, error) {
	backupSize, sizeErr := v.GetBackupSize()
	indices, err := v.listIndexRows(table.PendingLists, 0, min(backupSize, v.Size), record.MaxPrunedListCount)
	if err := cmp.Or(sizeErr, err); err != nil || len(indices) == 0 {
		return nil, err
	}
	return &record.Prune{ListIndices: indices}, nil
}

// CountPendingLists counts the lists from ledger index startIndex on whose entries are still stored, up to limit.
func (v *View) CountPendingLists(startIndex uint64, limit int) (int, error) {
	indices, err := v.listIndexRows(table.PendingLists, startIndex, v.Size, limit)
	return len(indices), err
}

// IsPruned reports whether the entry at index is deleted. It may reflect entries beyond the view.
func (v *View) IsPruned(index uint64) (bool, error) {
	if isListed, err := v.IsListed(index); !isListed {
		return false, err
	}
	entry, err := v.Rows.FindValue(table.Entries.NewIndexKey(index))
	return entry == nil && err == nil, err
}

// GetLatestPruneIndex returns the ledger index of the last record.Prune, or 0. It may be beyond the view.
func (v *View) GetLatestPruneIndex() (uint64, error) {
	var index table.IndexRow
	_, err := v.Rows.FindRow(table.LatestPrune.NewKey(nil), &index)
	return uint64(index), err
}

// prunedTables holds those with rows that pruning deletes or replaces. Each is keyed by ledger index.
var prunedTables = []table.Table{table.Entries, table.Sessions, table.ClosedSessions, table.KeySummaries,
	table.Listings, table.Prunable}

// CompactPrunedRows frees their disk space. Each step is short, so that it delays no other compaction.
func (v *View) CompactPrunedRows(ctx context.Context, store kv.Compactor) error {
	const stepSize = 1 << 20
	for _, t := range prunedTables {
		for start := uint64(0); start < v.Size; start += stepSize {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			err := store.CompactRange(ctx, t.NewIndexKey(start), t.NewIndexKey(start+stepSize))
			if err != nil {
				return err
			}
		}
	}
	return nil
}
