package status

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// MissingKey is a generation, or the closing of a vault, that operators hold and the ledger lacks.
type MissingKey struct {
	message.InventoryEntry
	HolderCount uint32
	// IsReshare is set if the ledger holds an earlier generation of the key.
	IsReshare bool
	// IsAbandoned is set if a recovery that the ledger records has lost it, so that LedgerIndex is of another branch.
	IsAbandoned bool
}

// MissingRecord is a record that operators have retained and the ledger lacks.
type MissingRecord struct {
	// LedgerIndex is that of the lost ledger.
	LedgerIndex uint64
	Time        record.Timestamp
	Description string
	// IsAbandoned is that of MissingKey.
	IsAbandoned bool
}

// MissingKeys is the result of an inventory of the operators.
type MissingKeys struct {
	// Keys, Closings and Records are in the order of the lost ledger.
	Keys, Closings []MissingKey
	Records        []MissingRecord
	// OperatorCount counts the responding and the silent operators.
	OperatorCount, RespondingOperatorCount uint32
	// SilentOperators names those that did not respond and were not told to leave, including returned admissions.
	SilentOperators []string
	// UnconfirmedKeyCount counts the missing keys that too few operators report to rule out a lie, and the sessions
	// whose offset the replica has not proved, although their key may be lost.
	UnconfirmedKeyCount uint32
	IsTruncated         bool
	// IsServing is set if the replica follows a leader, and no recovery is pending.
	IsServing bool
	// MissingBackupSize is the entry count of the latest recorded backup if the ledger does not extend that, or 0.
	MissingBackupSize uint64
	// LatestRestartTerm is the highest one of any recovery that the replica or an operator knows, or 0.
	LatestRestartTerm uint64
	// SeenLedgerSize is a size of the ledger's branch that an honest operator has seen certified, or 0.
	SeenLedgerSize uint64
	// MayOmitOperators is set if admissions from before protocol version 4 may be lost, which no operator returns.
	MayOmitOperators bool
}

// IsComplete reports whether nothing suggests that more is missing.
func (m *MissingKeys) IsComplete() bool {
	return len(m.SilentOperators) == 0 && m.UnconfirmedKeyCount == 0 && !m.IsTruncated && !m.MayOmitOperators
}
