package verify

import (
	"context"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
)

// VerifyStore is VerifyEntries for a replica's store, and calls visitResult with the replayed ledger.
// Only the referee has such a store.
func (c *Checker) VerifyStore(
	ctx context.Context, stored *ledger.View, scratchDirectory string, visitResult func(replayed *ledger.View) error,
) (*LedgerReport, error) {
	var readCount uint64
	return c.verifyEntries(ctx, func() ([]byte, error) {
		if readCount++; readCount > stored.Size {
			return nil, io.EOF
		}
		return stored.GetEntry(readCount - 1)
	}, stored.ComputeCheckpoint().Root, scratchDirectory, visitResult)
}
