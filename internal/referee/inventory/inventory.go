// Package inventory finds the keys that operators hold and the ledger lacks, after a restore.
package inventory

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
)

// maxMissingKeyCount keeps a response below 3 MB.
const maxMissingKeyCount = 1 << 15

// Request is the event that starts an inventory. Done runs once every connected operator has listed its shares
// beyond the local ledger, or after Timeout.
type Request struct {
	Timeout time.Duration
	Done    func(*status.MissingKeys, error)
}

// collector merges the operators' inventories. It awaits none while done is nil.
type collector struct {
	*machine.Context
	request      message.InventoryRequest
	awaited      map[protocol.OperatorID]bool
	holderCounts map[message.InventoryEntry]uint32
	// faultLimit is the most operators that may report one key falsely.
	faultLimit uint32
	result     *status.MissingKeys
	timer      eventloop.Timer
	done       func(*status.MissingKeys, error)
}

// Start starts the machine of every replica.
func Start(c *machine.Context) {
	state := &collector{Context: c}
	machine.HandleEvent(c, state.startCollection)
	machine.HandleMessage(c, machine.RoleOperator, state.addResponse)
}

func (c *collector) startCollection(request Request) {
	view, done := c.GetView(), request.Done
	if c.done != nil {
		err := refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"an earlier request still waits for %d operators", len(c.awaited))
		c.Defer(func() { done(nil, err) })
		return
	}
	*c = collector{Context: c.Context, request: message.InventoryRequest{StartIndex: view.Size},
		faultLimit: uint32(c.Genesis.CommitteeSize - c.Genesis.Threshold),
		awaited:    make(map[protocol.OperatorID]bool), holderCounts: make(map[message.InventoryEntry]uint32),
		result: new(status.MissingKeys), timer: c.Schedule(request.Timeout, c.finishCollection), done: done}
	for _, operator := range view.Registry.Operators {
		if operator.IsRemoved() {
			continue
		}
		if c.result.OperatorCount++; c.IsConnected(operator.SigningKey) {
			c.awaited[operator.ID] = true
			c.Send(operator.SigningKey, new(c.request))
		}
	}
	if len(c.awaited) == 0 {
		c.finishCollection()
	}
}

func (c *collector) addResponse(from machine.Peer, inventory *message.Inventory) {
	operator := from.Operator.ID
	if !c.awaited[operator] || inventory.Request != c.request {
		return
	}
	delete(c.awaited, operator)
	c.result.RespondingOperatorCount++
	c.result.IsTruncated = c.result.IsTruncated || len(inventory.Entries) == message.MaxInventoryCount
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

func (c *collector) finishCollection() {
	c.timer.Stop()
	var keys []status.MissingKey
	for entry, holderCount := range c.holderCounts {
		if holderCount > c.faultLimit {
			keys = append(keys, status.MissingKey{InventoryEntry: entry, HolderCount: holderCount})
		}
	}
	slices.SortFunc(keys, func(a, b status.MissingKey) int { return cmp.Compare(a.LedgerIndex, b.LedgerIndex) })
	result, done := c.result, c.done
	result.Keys, result.IsTruncated = keys[:min(len(keys), maxMissingKeyCount)], result.IsTruncated ||
		len(keys) > maxMissingKeyCount
	*c = collector{Context: c.Context}
	c.Defer(func() { done(result, nil) })
}
