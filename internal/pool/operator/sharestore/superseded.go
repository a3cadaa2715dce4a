package sharestore

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A superseded share is a copy of an entry that a reshare has replaced before a recorded backup covered it. A last
// resort can lose such a key while only some members have received the reshare, and only the earlier generation then
// has a threshold of shares. An erasure needs that backup too, so the copies are never re-encrypted.

// Successor identifies the closing record of the reshare that has replaced a share. A ledger that contains this record
// also contains the share's own, even if it has pruned both.
type Successor struct {
	LedgerIndex uint64
	EntryDigest protocol.Digest
}

// Transcode implements wire.Value.
func (s *Successor) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.LedgerIndex)
	c.Fixed(s.EntryDigest[:])
}

// KeepSuperseded copies the share of publicKey that generation replaces, unless its record is below backupSize.
func (t *Transaction) KeepSuperseded(
	publicKey []byte, generation uint32, successor Successor, backupSize uint64,
) error {
	entry, err := readEntry(t.batch, publicKey)
	if entry != nil && entry.Generation < generation && entry.State == StateStored && entry.LedgerIndex >= backupSize {
		t.batch.Set(buildCopyKey(prefixSuperseded, entry), wire.Encode(entry))
		t.batch.Set(buildCopyKey(prefixSuccessor, entry), wire.Encode(&successor))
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
			t.batch.Delete(buildCopyKey(prefixSuccessor, entry))
		}
		return nil
	})
}

// detachSuperseded makes unrecorded shares of all superseded ones. No index tells which ones the ledger lacks: after a
// fork or several last resorts, the branches may have parted at any.
//
// Earlier unrecorded shares lose their successors, whose epoch secrets the abandoned branch may have erased.
func (s *Store) detachSuperseded(t *Transaction) error {
	t.deleteTable(prefixDetachedSuccessor)
	t.deleteTable(prefixSuperseded)
	t.deleteTable(prefixSuccessor)
	return s.ScanSuperseded(nil, func(entry *Entry) error {
		successor, err := readOptional(s.database, buildCopyKey(prefixSuccessor, entry))
		err = cmp.Or(err, t.AddUnrecorded(entry))
		if successor != nil {
			t.batch.Set(buildCopyKey(prefixDetachedSuccessor, entry), successor)
		}
		return err
	})
}

// GetSuccessor returns the successor of an unrecorded share, or zero unless the last SwitchBranch has found the share
// superseded.
func (s *Store) GetSuccessor(entry *Entry) (successor Successor, err error) {
	encoded, err := readOptional(s.database, buildCopyKey(prefixDetachedSuccessor, entry))
	if encoded != nil {
		err = wire.Decode(encoded, &successor)
	}
	return successor, err
}
