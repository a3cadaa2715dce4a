package record

import "math"

const (
	// cursorIndexBits is the number of low bits of a cursor that hold its ledger index.
	cursorIndexBits = 40
	// MaxBranchID keeps a cursor within an int64.
	MaxBranchID = 1<<(63-cursorIndexBits) - 1
)

// Branch gives a meaning to cursors across lossy recoveries, which reuse ledger indices. A cursor is a ledger index
// with ID in its high bits. The zero value describes a ledger without a recovery. See journal/cursors.md.
type Branch struct {
	// ID identifies the ledger's latest recovery.
	ID uint64
	// CommonSize is a number of entries that no recovery has replaced.
	CommonSize uint64
}

// NewCursor returns the cursor of a ledger index.
func (b Branch) NewCursor(index uint64) uint64 { return b.ID<<cursorIndexBits | index }

// GetCursorIndex returns the ledger index in cursor.
func GetCursorIndex(cursor uint64) uint64 { return cursor & (1<<cursorIndexBits - 1) }

// FindStartIndex returns the ledger index from which a reader misses nothing, if it has read all before cursor. For a
// value that cannot be a cursor, the result is beyond every ledger and below math.MaxUint64.
func (b Branch) FindStartIndex(cursor uint64) uint64 {
	switch id := cursor >> cursorIndexBits; {
	case id == b.ID:
		return GetCursorIndex(cursor)
	case id == 0:
		return min(cursor, b.CommonSize)
	case b.ID == 0 || id > MaxBranchID: // A ledger that has lost a recovery holds a later one.
		return min(cursor, math.MaxUint64-1)
	default:
		return 0
	}
}

// FindAfterIndex is FindStartIndex for a reader that has also read the entry at cursor, and reads after the result.
func (b Branch) FindAfterIndex(cursor uint64) uint64 {
	return max(b.FindStartIndex(max(cursor+1, cursor)), 1) - 1
}
