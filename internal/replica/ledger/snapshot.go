package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// SnapshotStore is the part of kv.Store that View.ReadSnapshot uses.
type SnapshotStore interface{ NewSnapshot() kv.Snapshot }

// ReadSnapshot calls read with a copy of the view whose rows no later entry changes. It holds all recovery data that
// the store had at size entries, however long read takes. The view must come from a Ledger on a SnapshotStore.
func (v *View) ReadSnapshot(size uint64, read func(*View) error) error {
	return v.ReadRowSnapshot(func(copied *View) error {
		backupSize, err := copied.GetBackupSize()
		if err != nil {
			return err
		}
		if backupSize > size { // Its record has deleted recovery data that the entries from size on had released.
			return refusal.New(refusal.NoQuorum, "a backup of %d entries was recorded before the copy of %d began; repeat it",
				backupSize, size)
		}
		return read(copied)
	})
}

// ReadRowSnapshot is ReadSnapshot for a caller that needs no recovery data. No entry is pruned during read.
func (v *View) ReadRowSnapshot(read func(*View) error) error {
	snapshot, copied := v.Rows.Reader.(SnapshotStore).NewSnapshot(), *v
	defer snapshot.Close()
	copied.Rows.Reader = snapshot
	return read(&copied)
}
