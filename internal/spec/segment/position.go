package segment

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Position orders ledger indices across recoveries, of which a last resort can shorten the ledger.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders positions by Term, and then by Index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Transcode implements wire.Value.
func (p *Position) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Term)
	wire.Uint(c, &p.Index)
}
