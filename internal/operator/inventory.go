package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

var errInventoryFull = errors.New("the inventory has reached its limit")

// handleInventoryRequest tells a restored replica which keys its ledger lacks. It scans the whole
// share store, so it ignores requests that arrive meanwhile.
func (n *Node) handleInventoryRequest(replica signature.PublicKey, request *message.InventoryRequest) {
	if n.isListingShares {
		return
	}
	n.isListingShares = true
	inventory := &message.Inventory{Request: *request}
	var err error
	n.loop.Offload(func() {
		err = n.shares.ScanEntries(func(entry *sharestore.Entry) error {
			if entry.LedgerIndex >= request.StartIndex {
				inventory.Entries = append(inventory.Entries,
					message.InventoryEntry{PublicKey: string(entry.PublicKey), Generation: entry.Generation,
						LedgerIndex: entry.LedgerIndex})
			}
			if len(inventory.Entries) == message.MaxInventoryCount {
				return errInventoryFull
			}
			return n.ctx.Err()
		})
	}, func() {
		n.isListingShares = false
		if err == nil || errors.Is(err, errInventoryFull) {
			n.options.Sender.Send(replica, inventory)
		} else if n.ctx.Err() == nil {
			n.stopOnError(fmt.Errorf("read the share store: %w", err))
		}
	})
}
