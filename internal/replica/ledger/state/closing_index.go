package state

import (
	"bytes"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// table.Closings keeps a row for every closed vault. So that nothing reads all of them, the first record of protocol
// version 6 copies the pending ones to table.PendingClosings, and counts the closed keys without a pin.

// closingSummary is what one pass over table.Closings yields.
type closingSummary struct {
	// pendingRows holds the closings in VaultClosing.
	pendingRows         []closingRow
	closedUnpinnedCount uint64
}

type closingRow struct {
	vaultHash protocol.Digest
	closing   *Closing
}

func (v *View) summarizeClosings() (summary closingSummary, err error) {
	err = v.Rows.Scan(table.Closings.NewKey(nil), (table.Closings + 1).NewKey(nil), func(key, value []byte) (bool, error) {
		row := closingRow{protocol.Digest(key[2:]), new(Closing)}
		err := table.DecodeRow(key, bytes.Clone(value), row.closing)
		switch {
		case err != nil:
		case row.closing.State == VaultClosing:
			summary.pendingRows = append(summary.pendingRows, row)
		case row.closing.State == VaultClosed && row.closing.ChangeIndex < v.Size:
			var vault Vault
			if err = v.Rows.ReadRow(table.Vaults.NewKey(key[2:]), &vault); !vault.IsPinned() {
				summary.closedUnpinnedCount++
			}
		}
		return true, err
	})
	return summary, err
}

// createClosingIndex precedes the record's mutation.
func (t *transaction) createClosingIndex() error {
	summary, err := t.view.summarizeClosings()
	if errors.Is(err, table.ErrRow) { // No rule depends on the index. The queries that read this row report the error.
		return nil
	} else if err != nil {
		return err
	}
	t.view.hasClosingIndex, t.view.closedUnpinnedCount = true, summary.closedUnpinnedCount
	for _, row := range summary.pendingRows {
		t.indexClosing(row)
	}
	return nil
}

func (t *transaction) indexClosing(row closingRow) {
	if key := table.PendingClosings.NewKey(row.vaultHash[:]); row.closing.State == VaultClosing {
		t.writeRow(key, row.closing)
	} else {
		t.writer.Delete(key)
	}
}

// CountUnpinnedKeys returns the number of keys that lack a pin and are not closed. With an error, it is an upper bound.
func (v *View) CountUnpinnedKeys() (keyCount uint64, err error) {
	summary := closingSummary{closedUnpinnedCount: v.closedUnpinnedCount}
	if !v.hasClosingIndex {
		summary, err = v.summarizeClosings()
	}
	keyCount = v.Counters.Keys - v.Counters.PinnedKeys
	return keyCount - min(summary.closedUnpinnedCount, keyCount), err
}
