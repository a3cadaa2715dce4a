package query

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
)

// FindEncodedRecovery returns the encoded protocol.Recovery of the Issue at issueIndex, or nil if none is stored.
func (v *View) FindEncodedRecovery(issueIndex uint64) ([]byte, error) {
	return FindStoredRecovery(v.Rows, issueIndex)
}

// FindStoredRecovery is View.FindEncodedRecovery for a store.
func FindStoredRecovery(rows table.Reader, issueIndex uint64) ([]byte, error) {
	return table.Rows{Reader: rows}.FindValue(table.Recoveries.NewIndexKey(issueIndex))
}

// ListMissingRecoveries returns at most limit (1 or more) issue indices, from startIndex on, whose recovery data
// a rebuild or a replay has not received and no entry has released.
func (v *View) ListMissingRecoveries(startIndex uint64, limit int) (indices []uint64, err error) {
	start, end := table.MissingRecoveries.NewIndexKey(min(startIndex, v.Size)), table.MissingRecoveries.NewIndexKey(v.Size)
	err = table.ScanRows(v.Rows, start, end, func(index *table.IndexRow) bool {
		indices = append(indices, uint64(*index))
		return len(indices) < limit
	})
	return indices, err
}

// ListRecoveryIndices returns at most limit issue indices, from startIndex on, whose recovery data is still stored.
func (v *View) ListRecoveryIndices(startIndex uint64, limit int) (indices []uint64, err error) {
	err = v.Rows.Scan(table.Recoveries.NewIndexKey(min(startIndex, v.Size)), table.Recoveries.NewIndexKey(v.Size),
		func(key, _ []byte) (bool, error) {
			if len(indices) >= limit {
				return false, nil
			}
			indices = append(indices, table.ParseIndexKey(key))
			return true, nil
		})
	return indices, err
}

// ScanRecoveryDataAt visits the encoded recovery data that none of the first size entries has released. The rows must
// be a snapshot. encoded is valid only during the call.
func (v *View) ScanRecoveryDataAt(size uint64, visit func(issueIndex uint64, encoded []byte) error) error {
	if err := v.Rows.Scan(table.Recoveries.NewKey(nil), table.Recoveries.NewIndexKey(size),
		func(key, encoded []byte) (bool, error) { return true, visit(table.ParseIndexKey(key), encoded) }); err != nil {
		return err
	}
	var visitErr error
	err := table.ScanRows(v.Rows, table.Releases.NewIndexKey(size), (table.Releases + 1).NewKey(nil),
		func(released *table.IndexRow) bool {
			if issueIndex := uint64(*released); issueIndex < size {
				var encoded []byte
				if encoded, visitErr = findArchivedRecovery(v.Rows, issueIndex); encoded != nil {
					visitErr = visit(issueIndex, encoded)
				}
			}
			return visitErr == nil
		})
	return cmp.Or(err, visitErr)
}
