package query

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
)

// FindEncodedRecoveryData returns the encoded protocol.RecoveryData of the Issue at issueIndex, or nil if none is
// stored.
func (v *View) FindEncodedRecoveryData(issueIndex uint64) ([]byte, error) {
	return FindStoredRecoveryData(v.Rows, issueIndex)
}

// FindStoredRecoveryData is View.FindEncodedRecoveryData for a store.
func FindStoredRecoveryData(rows table.Reader, issueIndex uint64) ([]byte, error) {
	return table.Rows{Reader: rows}.FindValue(table.RecoveryData.NewIndexKey(issueIndex))
}

// ListMissingRecoveryData returns at most limit (1 or more) issue indices, from startIndex on, whose recovery data
// a rebuild or a replay has not received and no entry has released.
func (v *View) ListMissingRecoveryData(startIndex uint64, limit int) (indices []uint64, err error) {
	start, end := table.MissingRecoveryData.NewIndexKey(min(startIndex, v.Size)),
		table.MissingRecoveryData.NewIndexKey(v.Size)
	err = table.ScanRows(v.Rows, start, end, func(index *table.IndexRow) bool {
		indices = append(indices, uint64(*index))
		return len(indices) < limit
	})
	return indices, err
}

// ListRecoveryIndices returns at most limit issue indices, from startIndex on, whose recovery data is still stored.
func (v *View) ListRecoveryIndices(startIndex uint64, limit int) (indices []uint64, err error) {
	err = v.Rows.Scan(table.RecoveryData.NewIndexKey(min(startIndex, v.Size)), table.RecoveryData.NewIndexKey(v.Size),
		func(key, _ []byte) (bool, error) {
			if len(indices) >= limit {
				return false, nil
			}
			indices = append(indices, table.ParseIndexKey(key))
			return true, nil
		})
	return indices, err
}

// ScanRecoveryDataAt visits the encoded recovery data that none of the first size entries has released, in ascending
// order on every replica. The rows must be a snapshot. encoded is valid only during the call.
func (v *View) ScanRecoveryDataAt(size uint64, visit func(issueIndex uint64, encoded []byte) error) error {
	var released []uint64
	if err := table.ScanRows(v.Rows, table.Releases.NewIndexKey(size), (table.Releases + 1).NewKey(nil),
		func(issueIndex *table.IndexRow) bool {
			released = append(released, uint64(*issueIndex))
			return true
		}); err != nil {
		return err
	}
	slices.Sort(released)
	visitReleased := func(end uint64) (err error) {
		for ; len(released) > 0 && released[0] < end && err == nil; released = released[1:] {
			var encoded []byte
			if encoded, err = findArchivedRecoveryData(v.Rows, released[0]); encoded != nil {
				err = visit(released[0], encoded)
			}
		}
		return err
	}
	if err := v.Rows.Scan(table.RecoveryData.NewKey(nil), table.RecoveryData.NewIndexKey(size),
		func(key, encoded []byte) (bool, error) {
			if err := visitReleased(table.ParseIndexKey(key)); err != nil {
				return false, err
			}
			return true, visit(table.ParseIndexKey(key), encoded)
		}); err != nil {
		return err
	}
	return visitReleased(size)
}
