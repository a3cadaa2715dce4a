package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// A key proves itself, but nothing proves that a vault has none. See journal/two-replica-reads.md.

// existingVaultKey marks the context of a read of a vault whose key two replicas have reported.
type existingVaultKey struct{}

func isNotFoundRefusal(err error) bool { return errors.Is(unwrapRefusal(err), ErrNotFound) }

// checkNotFound returns err, or an ErrVerification if that denies a key which is known to exist.
func checkNotFound(ctx context.Context, err error) error {
	if ctx.Value(existingVaultKey{}) != nil && isNotFoundRefusal(err) {
		return newVerificationError("two replicas have the key, and another reports: %v", unwrapRefusal(err))
	}
	return err
}

// confirmMissingVault returns the error of read. If there are two endpoints, that is ErrNotFound only once two replicas
// have reported that the vault has no key.
func (c *Client) confirmMissingVault(ctx context.Context, vaultID string, read func(context.Context) error) error {
	err := read(ctx)
	if !errors.Is(err, ErrNotFound) || c.GetEndpointCount() == 1 {
		return err
	}
	isMissing, confirmationErr := c.isVaultMissing(ctx, vaultID)
	if confirmationErr != nil || isMissing {
		return cmp.Or(confirmationErr, err)
	}
	return read(context.WithValue(ctx, existingVaultKey{}, true))
}

// isVaultMissing returns the answer of two replicas. Concurrent calls share their first attempt.
func (c *Client) isVaultMissing(ctx context.Context, vaultID string) (bool, error) {
	batch, index := c.existenceReads.addLookup(&keyforgev1.KeyLookup{VaultId: vaultID})
	select {
	case <-batch.done:
		if result := batch.results[index]; result != nil {
			return result.GetNotFound(), nil
		}
	case <-ctx.Done():
		return false, fmt.Errorf("%w: no second replica confirms that vault %q has no key (%w)", ErrUnavailable, vaultID,
			ctx.Err())
	}
	// A request of its own shares no other vault's refusal.
	isMissing, err := readAgreed(ctx, c, fmt.Sprintf("existence of vault %q", vaultID),
		func(ctx context.Context, service serviceClient) (*bool, error) {
			_, err := service.GetKey(ctx, &keyforgev1.GetKeyRequest{VaultId: vaultID, Pin: c.pin.newPin(c.pin.latest.Load())})
			if isNotFoundRefusal(err) {
				return new(true), nil
			}
			return new(false), err
		}, func(a, b *bool) bool { return *a == *b })
	return err == nil && *isMissing, err
}

// readExistence asks every endpoint once. Each result of batch is nil unless two replicas agree on its NotFound, which
// is the only field that a caller may use.
func (c *Client) readExistence(ctx context.Context, batch *readBatch) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	batch.results = make([]*keyforgev1.KeyResult, len(batch.lookups))
	request := &keyforgev1.GetKeysRequest{Lookups: batch.lookups, Pin: c.pin.newPin(c.pin.latest.Load())}
	var received [][]*keyforgev1.KeyResult
	agreedCount := 0
	for response := range callEndpointsForTwoResults(ctx, c,
		func(ctx context.Context, service serviceClient) (*keyforgev1.GetKeysResponse, error) {
			return service.GetKeys(ctx, request)
		}) {
		results := response.result.GetResults()
		if response.err != nil || len(results) != len(batch.lookups) {
			continue
		}
		for _, other := range received {
			for index, result := range results {
				if batch.results[index] == nil && result.GetNotFound() == other[index].GetNotFound() {
					batch.results[index] = result
					agreedCount++
				}
			}
		}
		if received = append(received, results); agreedCount == len(results) {
			return
		}
	}
}

// confirmMissingKey returns the vault that two replicas find for request, or notFoundErr if two find none.
func (c *Client) confirmMissingKey(
	ctx context.Context, request *keyforgev1.GetVaultRequest, notFoundErr error,
) (*VaultStatus, error) {
	status, err := readAgreed(ctx, c, "vault", func(ctx context.Context, service serviceClient) (*VaultStatus, error) {
		status, err := service.GetVault(ctx, request)
		if isNotFoundRefusal(err) {
			return new(VaultStatus), nil
		}
		return status, err
	}, func(a, b *VaultStatus) bool { return a.GetVaultId() == b.GetVaultId() })
	if err == nil && status.GetVaultId() == "" {
		return nil, notFoundErr
	}
	return status, err
}
