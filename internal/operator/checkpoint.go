package operator

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/sharestore"
)

// advancePosition returns the position after batch.
func (n *Node) advancePosition(batch *message.OutcomeBatch, _ bool) (sharestore.Position, error) {
	position := n.shares.GetPosition()
	if batch.Through < position.Cursor {
		return position, fmt.Errorf("a batch ends at ledger index %d, before the cursor at %d", batch.Through, position.Cursor)
	}
	position.Cursor = batch.Through
	return position, nil
}
