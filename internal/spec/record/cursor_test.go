package record_test

import (
	"math"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Callers refuse an index beyond the ledger, whereas index 0 would repeat every event.
func TestCursorThatNoLedgerHasIssuedStaysBeyondTheLedger(t *testing.T) {
	const maxLedgerSize, unixMilliseconds = 1 << 39, 1_799_600_000_000
	for branch, cursors := range map[record.Branch][]uint64{
		{}:                     {1 << 40, unixMilliseconds, math.MaxInt64, math.MaxUint64},
		{ID: 7, CommonSize: 5}: {math.MaxInt64 + 1, math.MaxUint64},
	} {
		for _, cursor := range cursors {
			for _, index := range []uint64{branch.FindStartIndex(cursor), branch.FindAfterIndex(cursor)} {
				if index < maxLedgerSize || index == math.MaxUint64 {
					t.Errorf("cursor %d has index %d on branch %+v, expected one that callers refuse", cursor, index, branch)
				}
			}
		}
	}
	if index := (record.Branch{ID: 7}).FindStartIndex(record.Branch{ID: 6}.NewCursor(9)); index != 0 {
		t.Errorf("the cursor of an earlier recovery has index %d, expected 0", index)
	}
}
