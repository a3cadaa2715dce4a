package replication

import "github.com/fuller-keyforge/keyforge/internal/storage/kv"

// detachedEntryID marks a complete state that belongs to no Raft log, because it was rebuilt from the state machine's
// own records. No log contains term 0, so the replica continues only by a state transfer or a recovery.
var detachedEntryID = EntryID{Term: 0, Index: 1}

// MarkRestored completes and syncs a state that was rebuilt in otherwise empty storage. The replica counts as wiped,
// and adopts its peers' state if that holds every record of its own.
func MarkRestored(storage Storage, genesisDigest [32]byte) error {
	batch := storage.State.NewBatch()
	writeStateMarker(batch, genesisDigest, detachedEntryID)
	return batch.Commit(kv.Sync)
}
