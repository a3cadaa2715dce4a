package sharestore

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A detached recovery is the outcome of an entry that was in StateRecovering at SwitchBranch. The ledger may lack that
// outcome, so its decryption continues, and yields an unrecorded share. It is dropped whenever that share would be.

func buildDetachedKey(entry *Entry) []byte { return buildCopyKey(prefixDetachedRecovery, entry) }

// detachRecovery must precede deleteEntry.
func (t *Transaction) detachRecovery(entry *Entry) error {
	outcome, err := t.batch.Get(buildKey(prefixRecovery, entry.PublicKey))
	if err == nil {
		t.batch.Set(buildDetachedKey(entry), outcome)
		t.tables.hasUnrecorded, t.tables.hasDetachedRecoveries = true, true
	}
	return err
}

// HasDetachedRecoveries reports whether an unrecorded share still needs its epoch's secret for a decryption. It also
// returns true after a read error.
func (s *Store) HasDetachedRecoveries() bool {
	if !s.tables.hasDetachedRecoveries {
		return false
	}
	found, err := hasRows(s.database, prefixDetachedRecovery)
	s.tables.hasDetachedRecoveries = found || err != nil
	return s.tables.hasDetachedRecoveries
}

// TakeDetachedRecovery deletes the detached recovery of entry, and reports whether that existed with outcome.
func (t *Transaction) TakeDetachedRecovery(entry *Entry, outcome *protocol.Outcome) (bool, error) {
	if !t.tables.hasDetachedRecoveries {
		return false, nil
	}
	found, err := hasOutcome(t.batch, buildDetachedKey(entry), outcome)
	if found {
		t.batch.Delete(buildDetachedKey(entry))
	}
	return found, err
}
