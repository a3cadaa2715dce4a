package client

import (
	"context"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const resetTimeout = 30 * time.Second

// ResetCheckpoint is ResetCheckpointWithContext with a timeout of 30 s.
func (c *Client) ResetCheckpoint() error {
	ctx, cancel := context.WithTimeout(context.Background(), resetTimeout)
	defer cancel()
	return c.ResetCheckpointWithContext(ctx)
}

// ResetCheckpointWithContext accepts the ledger after a recovery with a loss: it replaces the pinned checkpoint, and
// that in Config.CheckpointFile, with the ledger's current one. With Config.IgnoreCheckpoint, that ledger must extend
// the one that the client has read. Repeat the call if it fails.
// It also drops the authority changes that three replicas lack, and makes the trusted chain pending again if the ledger
// has lost its activation. Repeat EnrollCredentials in that case.
// The tenant stays suspended until AcceptLoss.
// Call it while no request of this client runs, once you know which of your keys that ledger lacks.
func (c *Client) ResetCheckpointWithContext(ctx context.Context) error {
	file, accepted := c.pin.file, new(record.Checkpoint)
	if c.ignoredFile != nil {
		file, accepted = c.ignoredFile, c.pin.latest.Load()
	}
	for _, link := range c.replicas.links { // Every replica may have refused the lost checkpoint.
		link.updateHealth(func(h *linkHealth) { h.distrustEnd = time.Time{} })
	}
	if err := c.dropLostAuthorityChanges(ctx, file.getBasePath()); err != nil {
		return fmt.Errorf("reset the authority changes: %w", err)
	}
	accepted, err := c.fetchExtension(ctx, accepted)
	if err == nil {
		err = c.acceptRestoredChain(ctx)
	}
	if err == nil {
		err = c.replacePin(ctx, file, accepted)
	}
	if err != nil {
		return fmt.Errorf("reset the pinned checkpoint: %w", err)
	}
	return nil
}

// fetchExtension returns the current checkpoint of a ledger that extends prefix. It pins nothing.
func (c *Client) fetchExtension(ctx context.Context, prefix *record.Checkpoint) (*record.Checkpoint, error) {
	return invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*record.Checkpoint, error) {
		current, err := c.pin.fetchCheckpoint(ctx, service, getPrefix(prefix), false)
		if err != nil {
			return nil, err
		}
		return current.GetSigned(), nil
	})
}

// replacePin pins the ledger that extends accepted, in the client and in file. See journal/checkpoint-file.md.
func (c *Client) replacePin(ctx context.Context, file *checkpointFile, accepted *record.Checkpoint) error {
	p := c.pin
	p.saveMutex.Lock()
	defer p.saveMutex.Unlock()
	written, err := file.replaceCheckpoint(func() (*record.Checkpoint, error) { return c.fetchExtension(ctx, accepted) })
	if err != nil {
		return err
	}
	p.restartFrom(&written.Checkpoint, written.ResetID)
	// A restored ledger repeats the ledger indices and operator IDs that identify cached keys and credentials.
	c.keys.Purge()
	c.chains.pendingSize.Store(0)
	if c.verifier != nil {
		c.verifier.credentials.Purge()
	}
	if file.state == nil {
		return nil
	}
	// A process whose call has returned just before the write cannot save over the new ResetID.
	current, err := c.fetchExtension(ctx, &written.Checkpoint)
	if err != nil {
		return err
	}
	return file.advanceCheckpoint(current, written.ResetID, p.isConfirmed)
}
