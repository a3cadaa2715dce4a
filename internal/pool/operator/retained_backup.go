package operator

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// retainedBackupBranchKey holds the backupBranch of the record under retainedBackupKey.
const retainedBackupBranchKey = "Retention/backup-branch"

// backupBranch is the restart term of the operator's last recovery if a backup record follows that, and otherwise 0.
type backupBranch uint64

func (b *backupBranch) Transcode(c *wire.Codec) { wire.Uint(c, b) }

// storeBackup replaces the retained backup record with entry, unless that is earlier by its branch and ledger index.
// After a restore, the copy repeats earlier records. Their times are leaders' claims, and order nothing.
func (r *retention) storeBackup(batch kv.Batch, entry *record.CertifiedEntry) (isLatest bool, _ error) {
	var stored record.CertifiedEntry
	var branch, storedBranch backupBranch
	for key, value := range map[string]wire.Value{retainedBackupKey: &stored, retainedBackupBranchKey: &storedBranch} {
		encoded, err := batch.Get([]byte(key))
		if err == nil {
			err = wire.Decode(encoded, value)
		}
		if err != nil && !errors.Is(err, kv.ErrNotFound) {
			return false, err
		}
	}
	if entry.Index >= r.restoredSize {
		branch = backupBranch(r.restartTerm)
	}
	if cmp.Or(cmp.Compare(branch, storedBranch), cmp.Compare(entry.Index, stored.Index)) < 0 {
		return false, nil
	}
	batch.Set([]byte(retainedBackupKey), wire.Encode(entry))
	batch.Set([]byte(retainedBackupBranchKey), wire.Encode(&branch))
	return true, nil
}

// deleteCoveredClosings deletes the certified closings that precede both backupSize and backupTime. The index alone
// proves nothing, because a restored ledger can supply the backup record of another branch. Holders keep the rows under
// retainedClosingPrefix, for the restore of a shorter backup.
func deleteCoveredClosings(batch kv.Batch, backupSize uint64, backupTime record.Timestamp) error {
	var keys [][]byte
	end := buildRetentionKey(certifiedClosingPrefix, backupSize, nil)
	err := batch.Scan([]byte(certifiedClosingPrefix), end, func(key, value []byte) (bool, error) {
		closing, err := decodeRetainedRecord(value)
		if err == nil && closing.Time <= backupTime {
			keys = append(keys, bytes.Clone(key))
		}
		return true, err
	})
	for _, key := range keys {
		batch.Delete(key)
	}
	return err
}

// decodeRetainedRecord returns the record of an encoded record.CertifiedEntry.
func decodeRetainedRecord(value []byte) (decoded record.Record, err error) {
	var entry record.CertifiedEntry
	if err = wire.Decode(value, &entry); err == nil {
		err = wire.Decode(entry.Entry, &decoded)
	}
	return decoded, err
}
