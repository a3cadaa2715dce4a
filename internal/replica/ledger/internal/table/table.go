// Package table defines the keys of the ledger's rows, and reads rows from a store.
package table

import (
	"encoding/binary"
)

// KeyPrefix is the first byte of every key that the ledger stores.
const KeyPrefix = 'l'

// Table is the second byte of a key. Large values are keyed by ledger index, so they are written in key order.
type Table byte

// The tables. Each comment gives the rest of the key, and the value.
const (
	LatestPrune         Table = '0' // Ledger index of the last record.Prune.
	UsedApprovals       Table = '1' // Digest of one signature's approvals: ledger index. From protocol version 7.
	Actions             Table = 'A' // Action digest: ledger index.
	Backup              Table = 'B' // The size of the largest recorded backup.
	BackupClaims        Table = 'C' // Signer: its latest record.Backup, from protocol version 5.
	Addresses           Table = 'D' // Node name: SetAddress.
	Epochs              Table = 'E' // Operator ID, epoch: epochRow.
	Restarts            Table = 'F' // Ledger index: the Recovery of a record.RecoverLedger.
	AuthorityChanges    Table = 'G' // Authority number: ledger index.
	Head                Table = 'H' // headRow.
	Observers           Table = 'I' // Identity key: Observer, which is an auditor or an archivist.
	AuditIndex          Table = 'J' // Scope, ledger index: the record's time.
	EpochKeys           Table = 'K' // Canonical epoch key: ledger index.
	Retained            Table = 'L' // Ledger index: RetainedEntry.
	MoveTimes           Table = 'M' // Node name: proposal time of its address. Absent before protocol version 3.
	Retention           Table = 'N' // retentionState.
	Operators           Table = 'O' // Operator ID: Operator. Absent for an unchanged genesis operator.
	PoolRotation        Table = 'P' // Action digest of the latest RotatePool, from protocol version 6.
	Tickets             Table = 'Q' // Operator ID: its ticket. Absent for an admission before protocol version 3.
	Retirements         Table = 'R' // Operator ID, epoch: ledger index of the RetireEpoch.
	Summary             Table = 'S' // summary.
	Tenants             Table = 'T' // Identity key: Tenant. Absent for an unchanged genesis tenant.
	Unconfirmed         Table = 'U' // Open index: unconfirmedRow.
	Suspensions         Table = 'V' // Tenant name: Suspension.
	EpochProgress       Table = 'W' // Operator ID: epochProgress.
	WitnessSets         Table = 'X' // Start index: WitnessSet. Absent for that of the genesis.
	MissingRecoveryData Table = 'Y' // Issue index: the same index. Written only by a Rebuilder.
	Departures          Table = 'Z' // Operator ID: Departure, from protocol version 6.
	SessionIDs          Table = 'a' // Session ID: open index.
	LateHeaders         Table = 'b' // Open index, dealer: protocol.Header.
	Owners              Table = 'c' // Tenant, 0, vault ID: vault hash.
	PublicKeys          Table = 'd' // Public key: open index of generation 0.
	Vaults              Table = 'e' // Vault hash: Vault.
	UnprovedStubs       Table = 'f' // Ledger index: record.PrunedEntry. Written only by a replay.
	Closings            Table = 'g' // Vault hash: Closing.
	PendingClosings     Table = 'h' // Vault hash: Closing in VaultClosing, from protocol version 6.
	RedrawDigests       Table = 'i' // Request digest: ledger index. Those before protocol version 6 are in Actions.
	Releases            Table = 'j' // Ledger index of a release, issue index: the issue index.
	KeptRecoveryData    Table = 'k' // Issue index: protocol.RecoveryData that is released.
	PendingLists        Table = 'l' // Ledger index of a record.PruneList whose entries are stored: the same index.
	Prunable            Table = 'o' // Ledger index of an entry that may be listed: the same index.
	Enrollments         Table = 'p' // Tenant name: Enrollment.
	RequestIDs          Table = 'q' // Request ID, tenant name: ledger index.
	ExportRequests      Table = 'r' // Public key: ledger index of its latest export request.
	Redraws             Table = 'm' // Vault hash: redrawRow.
	Exemptions          Table = 'n' // Issue index: the same index.
	KeySummaries        Table = 's' // Issue index: record.KeySummary, from its listing until its successor is pruned.
	Listings            Table = 't' // Ledger index of an entry that a record.PruneList names: log.Listing.
	CurrentKeys         Table = 'u' // Issue index: CurrentKey, from protocol version 6.
	ClosedSessions      Table = 'v' // Close index: ClosedSession.
	Hashes              Table = 'w' // Ledger index: the Merkle hashes that the entry completes, from the leaf up.
	Sessions            Table = 'x' // Open index: Session.
	RecoveryData        Table = 'y' // Issue index: protocol.RecoveryData.
	Entries             Table = 'z' // Ledger index: Record. Absent for index 0, and once pruned.
)

// NewKey returns the key of the row with suffix.
func (t Table) NewKey(suffix []byte) []byte {
	return append(append(make([]byte, 0, 2+len(suffix)), KeyPrefix, byte(t)), suffix...)
}

// NewIndexKey returns the key of the row with index. Such keys sort by index.
func (t Table) NewIndexKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 11), KeyPrefix, byte(t)), index)
}

// ParseIndexKey is the inverse of NewIndexKey.
func ParseIndexKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[2:]) }
