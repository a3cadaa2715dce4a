package ledger

import (
	"encoding/binary"
	"slices"
)

const (
	tableReleases       table = 'j' // Ledger index of a release, issue index: the issue index.
	tableKeptRecoveries table = 'k' // Issue index: protocol.Recovery that is released.
)

// maxDeletedRecoveryCount bounds the work of one record.Backup. Later ones delete the rest.
const maxDeletedRecoveryCount = 1 << 14

// keepReleasedRecovery keeps encoded recovery data for archives, which may end before the entry that releases it.
// No rule reads these rows, so replicas may differ in them.
func (t *transaction) keepReleasedRecovery(issueIndex uint64, encoded []byte) {
	if t.view.HasVersion5Rules() {
		t.writer.Set(tableKeptRecoveries.newIndexKey(issueIndex), encoded)
		t.writeRow(binary.BigEndian.AppendUint64(tableReleases.newIndexKey(t.index), issueIndex), (*indexRow)(&issueIndex))
	}
}

// findArchivedRecovery is FindEncodedRecovery, but also returns released data that is still kept.
func (v *View) findArchivedRecovery(issueIndex uint64) ([]byte, error) {
	if encoded, err := v.FindEncodedRecovery(issueIndex); encoded != nil || err != nil {
		return encoded, err
	}
	return v.findValue(tableKeptRecoveries.newIndexKey(issueIndex))
}

// prepareRecoveryDeletion returns the deletion of the data that the first backupSize entries have released.
func (v *View) prepareRecoveryDeletion(backupSize uint64) (mutation, error) {
	var keys [][]byte
	start, end := tableReleases.newKey(nil), tableReleases.newIndexKey(backupSize)
	err := v.reader.Scan(start, end, func(key, value []byte) (bool, error) {
		var issueIndex indexRow
		err := decodeRow(key, value, &issueIndex)
		keys = append(keys, slices.Clone(key), tableKeptRecoveries.newIndexKey(uint64(issueIndex)))
		return len(keys) < 2*maxDeletedRecoveryCount, err
	})
	return func(t *transaction) {
		for _, key := range keys {
			t.writer.Delete(key)
		}
	}, err
}
