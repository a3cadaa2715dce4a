package status

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// UnappliedEntry is a ledger entry that would result from a replica's Raft log. It may be uncommitted.
type UnappliedEntry struct {
	// InventoryEntry has no PublicKey unless the entry issues a generation or closes a vault.
	message.InventoryEntry
	Time record.Timestamp
	// Root is that of the ledger that ends with the entry.
	Root protocol.Digest
}
