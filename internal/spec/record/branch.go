package record

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ChooseBranch resolves a Fork in protocol versions 3 to 5. Only a ledger that extends the checkpoint of Size and Root
// accepts it.
type ChooseBranch struct {
	Size uint64
	Root protocol.Digest
}

// Transcode implements wire.Value.
func (b *ChooseBranch) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.Size)
	c.Fixed(b.Root[:])
}

// Describe implements Action.
func (b *ChooseBranch) Describe() string {
	return fmt.Sprintf("chose the ledger branch whose first %d entries have the root %s", b.Size, b.Root)
}

// GetAddress returns the address that action sets, or nil, and its proposal time, or 0.
func GetAddress(action Action) (*SetAddress, Timestamp) {
	switch action := action.(type) {
	case *SetAddress:
		return action, 0
	case *MoveNode:
		return &action.SetAddress, action.ProposalTime
	}
	return nil, 0
}
