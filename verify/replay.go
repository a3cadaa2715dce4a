package verify

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// VerifyStore is VerifyEntries for a replica's store, and calls visitResult with the replayed ledger.
// Only the referee has such a store. Invalid records from before protocol version 3 are in the report, not an error.
func (c *Checker) VerifyStore(
	ctx context.Context, stored *ledger.View, scratchDirectory string, visitResult func(replayed *ledger.View) error,
) (*LedgerReport, error) {
	var readCount uint64
	return c.verifyEntries(ctx, func() ([]byte, error) {
		if readCount++; readCount > stored.Size {
			return nil, io.EOF
		}
		return stored.GetEntry(readCount - 1)
	}, stored.ComputeCheckpoint().Root, scratchDirectory, visitResult, true)
}

// InvalidRecord is a record that fails verification. Before protocol version 3, one faulty replica could commit it.
type InvalidRecord struct {
	LedgerIndex uint64
	Cause       error
}

func (r *replay) addInvalidRecord(index uint64, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position, _ := slices.BinarySearchFunc(r.report.InvalidRecords, index, func(other InvalidRecord, index uint64) int {
		return cmp.Compare(other.LedgerIndex, index)
	})
	r.report.InvalidRecords = slices.Insert(r.report.InvalidRecords, position, InvalidRecord{index, cause})
}
