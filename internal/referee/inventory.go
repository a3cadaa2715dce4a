package referee

import (
	"cmp"
	"context"
	"encoding/hex"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// maxMissingKeyCount keeps a response below 3 MB.
const maxMissingKeyCount = 1 << 15

// inventoryCollector merges the operators' inventories. Its zero value awaits none.
type inventoryCollector struct {
	request      message.InventoryRequest
	awaited      map[protocol.OperatorID]bool
	holderCounts map[message.InventoryEntry]uint32
	// faultLimit is the most operators that may report one key falsely.
	faultLimit uint32
	result     *keyforgev1.ListMissingKeysResponse
	timer      eventloop.Timer
	done       func(*keyforgev1.ListMissingKeysResponse, error)
}

func (b *backend) ListMissingKeys(ctx context.Context, timeout time.Duration) (*keyforgev1.ListMissingKeysResponse, error) {
	return waitForResult(ctx, b.loop, func(done func(*keyforgev1.ListMissingKeysResponse, error)) func() {
		b.node.listMissingKeys(timeout, done)
		return nil
	})
}

// listMissingKeys calls done once every connected operator has listed its shares beyond the local ledger, or after timeout.
func (n *Node) listMissingKeys(timeout time.Duration, done func(*keyforgev1.ListMissingKeysResponse, error)) {
	c, view := &n.inventory, n.getView()
	if c.done != nil {
		done(nil, newRefusal(keyforgev1.Reason_REASON_IN_PROGRESS, unavailableRetryDelay, "an earlier request still waits for %d operators", len(c.awaited)))
		return
	}
	*c = inventoryCollector{request: message.InventoryRequest{StartIndex: view.Size}, faultLimit: uint32(n.genesis.CommitteeSize - n.genesis.Threshold),
		awaited: make(map[protocol.OperatorID]bool), holderCounts: make(map[message.InventoryEntry]uint32),
		result: new(keyforgev1.ListMissingKeysResponse), timer: n.loop.Schedule(timeout, c.finishCollection), done: done}
	for _, operator := range view.Registry.Operators {
		if operator.IsRemoved() {
			continue
		}
		if c.result.OperatorCount++; n.connected[operator.SigningKey] {
			c.awaited[operator.ID] = true
			n.sendMessage(operator.SigningKey, new(c.request))
		}
	}
	if len(c.awaited) == 0 {
		c.finishCollection()
	}
}

func (c *inventoryCollector) addResponse(operator protocol.OperatorID, inventory *message.Inventory) {
	if !c.awaited[operator] || inventory.Request != c.request {
		return
	}
	delete(c.awaited, operator)
	c.result.RespondingOperatorCount++
	c.result.Truncated = c.result.GetTruncated() || len(inventory.Entries) == message.MaxInventoryCount
	previousKey := ""
	for _, entry := range inventory.Entries {
		if entry.PublicKey > previousKey { // One operator counts once per key.
			c.holderCounts[entry]++
			previousKey = entry.PublicKey
		}
	}
	if len(c.awaited) == 0 {
		c.finishCollection()
	}
}

func (c *inventoryCollector) finishCollection() {
	c.timer.Stop()
	var keys []*keyforgev1.MissingKey
	for entry, holderCount := range c.holderCounts {
		if holderCount > c.faultLimit {
			keys = append(keys, &keyforgev1.MissingKey{PublicKey: hex.EncodeToString([]byte(entry.PublicKey)),
				Generation: entry.Generation, LedgerIndex: entry.LedgerIndex, HolderCount: holderCount})
		}
	}
	slices.SortFunc(keys, func(a, b *keyforgev1.MissingKey) int { return cmp.Compare(a.GetLedgerIndex(), b.GetLedgerIndex()) })
	result, done := c.result, c.done
	result.Keys, result.Truncated = keys[:min(len(keys), maxMissingKeyCount)], result.GetTruncated() || len(keys) > maxMissingKeyCount
	*c = inventoryCollector{}
	done(result, nil)
}
