// Package inventory finds the keys that operators hold and the ledger lacks, after a restore.
package inventory

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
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
	// IsQuorumRejoining reports whether the referee is stopped, rather than out of this replica's reach.
	IsQuorumRejoining func() bool
}

type generation struct {
	publicKey string
	number    uint32
}

// collector merges the operators' inventories. It awaits none while done is nil.
type collector struct {
	*machine.Context
	request message.InventoryRequest
	awaited map[protocol.OperatorID]bool
	// holderCounts counts the operators that report each generation, by the ledger index that they report.
	holderCounts map[generation]map[uint64]uint32
	// proving holds the operators whose offsets are being computed.
	proving map[protocol.OperatorID]bool
	// faultLimit is the most operators that may report one key falsely.
	faultLimit uint32
	result     *status.MissingKeys
	timer      eventloop.Timer
	done       func(*status.MissingKeys, error)

	isQuorumRejoining func() bool
}

// Start starts the machine of every replica.
func Start(c *machine.Context) {
	state := &collector{Context: c}
	machine.HandleEvent(c, state.startCollection)
	machine.HandleMessage(c, machine.RoleOperator, state.addResponse)
	machine.HandleMessage(c, machine.RoleOperator, state.proveOffsets)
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
		awaited:    make(map[protocol.OperatorID]bool), holderCounts: make(map[generation]map[uint64]uint32),
		proving: make(map[protocol.OperatorID]bool), isQuorumRejoining: request.IsQuorumRejoining,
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
	isCounted := make(map[generation]bool)
	for _, entry := range inventory.Entries {
		reported := generation{entry.PublicKey, entry.Generation}
		if isCounted[reported] {
			continue
		}
		if isCounted[reported] = true; c.holderCounts[reported] == nil {
			c.holderCounts[reported] = make(map[uint64]uint32)
		}
		c.holderCounts[reported][entry.LedgerIndex]++
	}
	if len(c.awaited) == 0 {
		c.finishCollection()
	}
}

func (c *collector) finishCollection() {
	c.timer.Stop()
	finished := *c
	*c = collector{Context: c.Context}
	c.OffloadRead(finished.listMissingKeys, func() { c.Defer(func() { finished.done(finished.result, nil) }) })
}

// listMissingKeys completes the result. A key whose outcome reached no operator has ledger index 0, and is listed last.
func (c *collector) listMissingKeys(view *ledger.View) error {
	var keys []status.MissingKey
	for reported, counts := range c.holderCounts {
		key := status.MissingKey{InventoryEntry: message.InventoryEntry{PublicKey: reported.publicKey,
			Generation: reported.number}}
		for _, ledgerIndex := range slices.Sorted(maps.Keys(counts)) {
			if key.HolderCount += counts[ledgerIndex]; key.LedgerIndex == 0 || counts[ledgerIndex] > counts[key.LedgerIndex] {
				key.LedgerIndex = ledgerIndex
			}
		}
		if key.HolderCount <= c.faultLimit {
			continue
		}
		vault, err := view.FindVaultByPublicKey([]byte(reported.publicKey))
		if errors.Is(err, ledger.ErrNotFound) || err == nil && len(vault.Generations) <= int(reported.number) {
			keys = append(keys, key)
		} else if err != nil {
			return err
		}
	}
	slices.SortFunc(keys, func(a, b status.MissingKey) int {
		return cmp.Or(cmp.Compare(a.LedgerIndex-1, b.LedgerIndex-1), cmp.Compare(a.PublicKey, b.PublicKey),
			cmp.Compare(a.Generation, b.Generation))
	})
	c.result.Keys = keys[:min(len(keys), maxMissingKeyCount)]
	c.result.IsTruncated = c.result.IsTruncated || len(keys) > maxMissingKeyCount
	return nil
}
