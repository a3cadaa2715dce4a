package client

import (
	"context"
	"errors"
)

// readRestoredChain returns the client's active chain as a restored ledger has it: pending, if that ledger has lost the
// activation, or with the index of a later one. It returns nil if nothing differs. It never changes link 0.
func (c *Client) readRestoredChain(ctx context.Context) (*TrustedChain, error) {
	if err := c.reloadChains(); err != nil || len(*c.chains.chains.Load()) == 0 {
		return nil, err
	}
	status, err := c.readSpendingKey(ctx)
	if errors.Is(err, ErrAccessDenied) { // The client is no tenant, and shares the file of one.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	trusted := c.chains.findChain(status.GetTenant())
	claimed, err := convertChain(status)
	if err != nil || trusted == nil || trusted.IsPending {
		return nil, err
	}
	restored := *trusted
	switch {
	case claimed == nil || claimed.IsPending || !claimed.hasSameRoot(trusted):
		restored.IsPending, restored.WasActive = true, true
	case claimed.StartIndex != trusted.StartIndex:
		restored.StartIndex = claimed.StartIndex
	default:
		return nil, nil
	}
	return &restored, nil
}

// acceptRestoredChain saves the result of readRestoredChain. Only the tenant may decide that, since replicas could
// otherwise claim a loss in order to issue keys without a pin.
func (c *Client) acceptRestoredChain(ctx context.Context) error {
	restored, err := c.readRestoredChain(ctx)
	if restored == nil {
		return err
	}
	defer c.chains.restored.Store(nil)
	previous := c.chains.chains.Load()
	if err = c.chains.saveChain(restored); err != nil {
		c.chains.chains.Store(previous) // A repeated call must save it again.
	}
	return err
}

// checkLostChain refuses to enroll expected in place of a chain that was active, unless status has it as pending. The
// holders keep the pins of lost reshares, and the referee opens only the ledger's chain.
func (c *Client) checkLostChain(status *SpendingKeyStatus, expected *TrustedChain) error {
	lost := c.chains.findChain(expected.Tenant)
	if lost == nil || !lost.wasSeenActive() || lost.hasSameRoot(expected) {
		return nil
	}
	if pending, err := convertChain(status); err != nil || pending != nil && pending.hasSameRoot(expected) {
		return err
	}
	return newConflictError("the ledger has lost the activation of spending key %s with recovery key %s; enroll those "+
		"again, and replace the spending key once they are active; --abandon-lost-chain (SDK: AbandonLostChain) enrolls "+
		"other keys, but a key that was reshared since that activation can then only be exported; a first enrollment "+
		"with approvers has discarded its spending key, so its repetition needs that option",
		lost.FirstSpendingKey, lost.RecoveryKey)
}
