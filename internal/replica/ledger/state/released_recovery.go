package state

import (
	"encoding/binary"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
)

// maxDeletedRecoveryCount bounds the work of one record.Backup. Later ones delete the rest.
const maxDeletedRecoveryCount = 1 << 14

// keepReleasedRecoveryData keeps encoded recovery data for archives, which may end before the entry that releases it.
// No rule reads these rows, so replicas may differ in them.
func (t *transaction) keepReleasedRecoveryData(issueIndex uint64, encoded []byte) {
	if t.view.Rules.KeepsReleasedRecoveryData {
		t.writer.Set(table.KeptRecoveryData.NewIndexKey(issueIndex), encoded)
		t.writeRow(binary.BigEndian.AppendUint64(table.Releases.NewIndexKey(t.index), issueIndex),
			(*table.IndexRow)(&issueIndex))
	}
}

// prepareRecoveryDataDeletion returns the deletion of the data that the first backupSize entries have released.
func (v *View) prepareRecoveryDataDeletion(backupSize uint64) (mutation, error) {
	var keys [][]byte
	start, end := table.Releases.NewKey(nil), table.Releases.NewIndexKey(backupSize)
	err := v.Rows.Scan(start, end, func(key, value []byte) (bool, error) {
		var issueIndex table.IndexRow
		err := table.DecodeRow(key, value, &issueIndex)
		keys = append(keys, slices.Clone(key), table.KeptRecoveryData.NewIndexKey(uint64(issueIndex)))
		return len(keys) < 2*maxDeletedRecoveryCount, err
	})
	return func(t *transaction) {
		for _, key := range keys {
			t.writer.Delete(key)
		}
	}, err
}
