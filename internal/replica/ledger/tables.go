package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Reader is the part of kv.Reader that the ledger uses.
type Reader interface {
	Get(key []byte) ([]byte, error)
	Scan(start, end []byte, visit kv.Visitor) error
}

// Batch is the part of kv.ReadWriter that the ledger uses.
type Batch interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// KeyPrefix is the first byte of every key that the ledger stores.
const KeyPrefix = 'l'

// table is the second byte of a key. Large values are keyed by ledger index, so they are written in key order.
type table byte

const (
	tableActions           table = 'A' // Action digest: ledger index.
	tableBackup            table = 'B' // The size of the largest recorded backup.
	tableAddresses         table = 'D' // Node name: SetAddress.
	tableEpochs            table = 'E' // Operator ID, epoch: epochRow.
	tableAuthorityChanges  table = 'G' // Authority number: ledger index.
	tableHead              table = 'H' // head.
	tableAuditors          table = 'I' // Identity key: Observer, which is an auditor or an archivist.
	tableAuditIndex        table = 'J' // Scope, ledger index: the record's time.
	tableEpochKeys         table = 'K' // Canonical epoch key: ledger index.
	tableRetained          table = 'L' // Ledger index: RetainedEntry.
	tableMoveTimes         table = 'M' // Node name: proposal time of its address. Absent before protocol version 3.
	tableRetention         table = 'N' // retentionState.
	tableOperators         table = 'O' // Operator ID: Operator. Absent for an unchanged genesis operator.
	tableTickets           table = 'Q' // Operator ID: its ticket. Absent for an admission before protocol version 3.
	tableRetirements       table = 'R' // Operator ID, epoch: ledger index of the RetireEpoch.
	tableSummary           table = 'S' // summary.
	tableTenants           table = 'T' // Identity key: Tenant. Absent for an unchanged genesis tenant.
	tableUnconfirmed       table = 'U' // Open index: unconfirmedRow.
	tableUnacceptedLosses  table = 'V' // Tenant name: ledger index of the recovery that suspends its creates.
	tableEpochProgress     table = 'W' // Operator ID: epochProgress.
	tableMissingRecoveries table = 'Y' // Issue index: the same index. Written only by a Rebuilder.
	tableSessionIDs        table = 'a' // Session ID: open index.
	tableLateHeaders       table = 'b' // Open index, dealer: protocol.Header.
	tableOwners            table = 'c' // Tenant, 0, vault ID: vault hash.
	tablePublicKeys        table = 'd' // Public key: open index of generation 0.
	tableVaults            table = 'e' // Vault hash: Vault.
	tableClosings          table = 'g' // Vault hash: Closing.
	tableEnrollments       table = 'p' // Tenant name: Enrollment.
	tableRequestIDs        table = 'q' // Request ID, tenant name: ledger index.
	tableExportRequests    table = 'r' // Public key: ledger index of its latest export request.
	tableRedraws           table = 'm' // Vault hash: redrawRow.
	tableExemptions        table = 'n' // Issue index: the same index.
	tableClosedSessions    table = 'v' // Close index: ClosedSession.
	tableHashes            table = 'w' // Ledger index: the Merkle hashes that the entry completes, from the leaf up.
	tableSessions          table = 'x' // Open index: Session.
	tableRecoveries        table = 'y' // Issue index: protocol.Recovery.
	tableEntries           table = 'z' // Ledger index: Record. Absent for index 0.
)

func (t table) newKey(suffix []byte) []byte {
	return append(append(make([]byte, 0, 2+len(suffix)), KeyPrefix, byte(t)), suffix...)
}

func (t table) newIndexKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 11), KeyPrefix, byte(t)), index)
}

func parseIndexKey(key []byte) uint64 { return binary.BigEndian.Uint64(key[2:]) }

func newEpochKey(id record.EpochID) []byte {
	return tableEpochs.newIndexKey(uint64(id.Operator)<<32 | uint64(id.Epoch))
}

func newOwnerKey(owner Owner) []byte {
	return tableOwners.newKey([]byte(owner.Tenant + "\x00" + owner.VaultID))
}

func newLateHeaderKey(openIndex uint64, dealer protocol.Index) []byte {
	return append(tableLateHeaders.newIndexKey(openIndex), byte(dealer))
}

type indexRow uint64

func (r *indexRow) Transcode(c *wire.Codec) { wire.Uint(c, r) }

type digestRow protocol.Digest

func (r *digestRow) Transcode(c *wire.Codec) { c.Fixed(r[:]) }

type epochRow struct {
	record.RegisterEpoch
	isRetired bool
}

func (r *epochRow) Transcode(c *wire.Codec) {
	r.RegisterEpoch.Transcode(c)
	c.Bool(&r.isRetired)
}

// findValue returns nil for an absent key.
func (v *View) findValue(key []byte) ([]byte, error) {
	value, err := v.reader.Get(key)
	if err != nil && !errors.Is(err, kv.ErrNotFound) {
		return nil, fmt.Errorf("read ledger table %c: %w", key[1], err)
	}
	return value, nil
}

func (v *View) findRow(key []byte, row wire.Value) (found bool, err error) {
	value, err := v.findValue(key)
	if value == nil {
		return false, err
	}
	return true, decodeRow(key, value, row)
}

// readRow reads a row that another row refers to.
func (v *View) readRow(key []byte, row wire.Value) error {
	found, err := v.findRow(key, row)
	if !found && err == nil {
		return newMissingRowError(key)
	}
	return err
}

func newMissingRowError(key []byte) error {
	return fmt.Errorf("%w: table %c has no row %x", ErrRow, key[1], key[2:])
}

func decodeRow(key, value []byte, row wire.Value) error {
	if err := wire.Decode(value, row); err != nil {
		return fmt.Errorf("%w: a row of table %c is invalid or from a newer build: %w", ErrRow, key[1], err)
	}
	return nil
}

// scanRows decodes the rows of [start, end), which lies within one table, until visit returns false.
func scanRows[T any, P wire.Pointer[T]](v *View, start, end []byte, visit func(row P) bool) error {
	return v.reader.Scan(start, end, func(key, value []byte) (bool, error) {
		row := P(new(T))
		// Decoded rows alias their input, which is valid only during this call.
		if err := decodeRow(key, append([]byte(nil), value...), row); err != nil {
			return false, err
		}
		return visit(row), nil
	})
}

func scanTable[T any, P wire.Pointer[T]](v *View, t table, visit func(row P)) error {
	return scanRows(v, t.newKey(nil), (t + 1).newKey(nil), func(row P) bool { visit(row); return true })
}
