package message

import "github.com/fuller-keyforge/keyforge/internal/wire"

// MaxInventoryCount limits the entries of an Inventory. In a pool of 300 it covers 40 hours at 4,000 keys per hour.
const MaxInventoryCount = 1 << 14

// InventoryRequest asks an operator which of its shares stem from ledger index StartIndex or later.
type InventoryRequest struct {
	StartIndex uint64
}

// Transcode implements wire.Value.
func (m *InventoryRequest) Transcode(c *wire.Codec) { wire.Uint(c, &m.StartIndex) }

// InventoryEntry names one generation of a key.
type InventoryEntry struct {
	// PublicKey holds the bytes of the RFC 9591 encoding.
	PublicKey   string
	Generation  uint32
	LedgerIndex uint64
}

// Transcode implements wire.Value.
func (e *InventoryEntry) Transcode(c *wire.Codec) {
	c.String(&e.PublicKey, maxPublicKeySize)
	wire.Uint(c, &e.Generation)
	wire.Uint(c, &e.LedgerIndex)
}

// Inventory responds to an InventoryRequest. It is truncated if it has MaxInventoryCount entries.
type Inventory struct {
	Request InventoryRequest
	// Entries is in ascending order of public keys.
	Entries []InventoryEntry
}

// Transcode implements wire.Value.
func (m *Inventory) Transcode(c *wire.Codec) {
	m.Request.Transcode(c)
	wire.List(c, &m.Entries, MaxInventoryCount)
}
