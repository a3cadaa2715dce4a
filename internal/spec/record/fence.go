package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Fence permanently stops witnesses from storing the segments of every earlier term. It is addressed to witnesses, and
// no ledger applies it. It ignores SignedAction.Expiry, so that no witness's clock can prevent a restore.
type Fence struct {
	// Term is the RestartTerm of the recovery that follows.
	Term uint64
}

// Transcode implements wire.Value.
func (f *Fence) Transcode(c *wire.Codec) { wire.Uint(c, &f.Term) }

// Describe implements Action.
func (f *Fence) Describe() string {
	return fmt.Sprintf("permanently stopped the running referee, until it recovers in term %d", f.Term)
}
