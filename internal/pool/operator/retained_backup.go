package operator

import (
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

// retainedBackup describes the record under retainedBackupKey. It is zero without one.
type retainedBackup struct {
	entry  record.CertifiedEntry
	prefix record.BackupPrefix
	branch backupBranch
}

func readRetainedBackup(reader kv.Reader) (stored retainedBackup, _ error) {
	for key, value := range map[string]wire.Value{
		retainedBackupKey: &stored.entry, retainedBackupBranchKey: &stored.branch,
	} {
		encoded, err := reader.Get([]byte(key))
		if err == nil {
			err = wire.Decode(encoded, value)
		}
		if err != nil && !errors.Is(err, kv.ErrNotFound) {
			return stored, err
		}
	}
	if len(stored.entry.Entry) == 0 {
		return stored, nil
	}
	var err error
	stored.prefix, err = decodeRecordedPrefix(&stored.entry)
	return stored, err
}

func decodeRecordedPrefix(entry *record.CertifiedEntry) (prefix record.BackupPrefix, _ error) {
	var decoded record.Record
	err := wire.Decode(entry.Entry, &decoded)
	if backup, isBackup := decoded.Body.(*record.Backup); isBackup {
		prefix = backup.GetRecordedPrefix()
	}
	return prefix, err
}

// storeBackup replaces the retained backup record with entry, unless that is earlier by its branch and ledger index.
// After a restore, the copy repeats earlier records. Their times are leaders' claims, and order nothing.
func (r *retention) storeBackup(batch kv.Batch, entry *record.CertifiedEntry) (isLatest bool, _ error) {
	stored, readErr := readRetainedBackup(batch)
	prefix, err := decodeRecordedPrefix(entry)
	if err := errors.Join(readErr, err); err != nil {
		return false, err
	}
	var branch backupBranch
	if entry.Index >= r.restoredSize {
		branch = backupBranch(r.restartTerm)
	}
	if cmp.Or(cmp.Compare(branch, stored.branch), cmp.Compare(entry.Index, stored.entry.Index)) < 0 {
		return false, nil
	}
	// A restored ledger can lack the records that made the stored prefix count, although secrets were erased for it. So
	// the size decreases only for a prefix that extends into a later branch.
	if prefix.Size < stored.prefix.Size && (branch == stored.branch || prefix.Size <= r.restoredSize) {
		return false, nil
	}
	batch.Set([]byte(retainedBackupKey), wire.Encode(entry))
	batch.Set([]byte(retainedBackupBranchKey), wire.Encode(&branch))
	return true, nil
}

// decodeRetainedRecord decodes a record.CertifiedEntry, and its record.
func decodeRetainedRecord(value []byte) (entry record.CertifiedEntry, decoded record.Record, err error) {
	if err = wire.Decode(value, &entry); err == nil {
		err = wire.Decode(entry.Entry, &decoded)
	}
	return entry, decoded, err
}
