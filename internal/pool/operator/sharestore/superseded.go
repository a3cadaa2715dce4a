package sharestore

import "github.com/fuller-keyforge/keyforge/internal/spec/wire"

// A superseded share is a copy of an entry that a reshare has replaced before a recorded backup covered it. A last
// resort can lose such a key while only some members have received the reshare, and only the earlier generation then
// has a threshold of shares. An erasure needs that backup too, so the copies are never re-encrypted.

// KeepSuperseded copies the share of publicKey that generation replaces, unless its record is below backupSize.
func (t *Transaction) KeepSuperseded(publicKey []byte, generation uint32, backupSize uint64) error {
	entry, err := readEntry(t.batch, publicKey)
	if entry != nil && entry.Generation < generation && entry.State == StateStored && entry.LedgerIndex >= backupSize {
		t.batch.Set(buildCopyKey(prefixSuperseded, entry), wire.Encode(entry))
	}
	return err
}

// ScanSuperseded is ScanUnrecorded for the superseded shares.
func (s *Store) ScanSuperseded(publicKey []byte, visit func(*Entry) error) error {
	return s.scanCopies(prefixSuperseded, publicKey, visit)
}

// PruneSuperseded deletes the superseded shares that a ledger of backupSize entries yields.
func (s *Store) PruneSuperseded(t *Transaction, backupSize uint64) error {
	return s.ScanSuperseded(nil, func(entry *Entry) error {
		if entry.LedgerIndex < backupSize {
			t.batch.Delete(buildCopyKey(prefixSuperseded, entry))
		}
		return nil
	})
}

// detachSuperseded makes unrecorded shares of all superseded ones, until the replay derives them again. No index tells
// which ones the ledger lacks: after a fork or several last resorts, the branches may have parted at any.
func (s *Store) detachSuperseded(t *Transaction) error {
	return s.ScanSuperseded(nil, func(entry *Entry) error {
		t.PutUnrecorded(entry)
		t.batch.Delete(buildCopyKey(prefixSuperseded, entry))
		return nil
	})
}
