package message

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// LedgerStateQuery asks another replica for a LedgerState. It needs no leader.
type LedgerStateQuery struct{ QueryID uint64 }

// Transcode implements wire.Value.
func (m *LedgerStateQuery) Transcode(c *wire.Codec) { wire.Uint(c, &m.QueryID) }

// LedgerState has the size and the root of the entries that the sender has applied. It is not signed.
type LedgerState struct {
	QueryID, Size uint64
	Root          protocol.Digest
}

// Transcode implements wire.Value.
func (m *LedgerState) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.QueryID)
	wire.Uint(c, &m.Size)
	c.Fixed(m.Root[:])
}
