package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/vaultfile"
)

// checkPublicKeys fails unless each vault with a PublicKey has that key already.
func checkPublicKeys(
	ctx context.Context, connection *client.Client, vaults []vaultfile.Vault, concurrency int, timer *progressTimer,
) error {
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(concurrency)
	for _, vault := range vaults {
		if vault.PublicKey == nil || workerContext.Err() != nil {
			continue
		}
		workers.Go(func() error {
			if err := checkPublicKey(workerContext, connection, vault); err != nil {
				return fmt.Errorf("line %d: %w", vault.Line, err)
			}
			timer.restartTimeout()
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func checkPublicKey(ctx context.Context, connection *client.Client, vault vaultfile.Vault) error {
	const hint = "no key can be imported, so empty that cell for a new key, or correct the row or the profile"
	switch key, err := connection.GetKey(ctx, vault.ID); {
	case errors.Is(err, client.ErrNotFound):
		return fmt.Errorf("the row has a public_key, but vault %q has no key; %s", vault.ID, hint)
	case err != nil:
		return err
	case !bytes.Equal(key.PublicKey, vault.PublicKey):
		return fmt.Errorf("the row's public_key is not the key of vault %q, which is %s", vault.ID, key.PublicKey)
	}
	return nil
}
