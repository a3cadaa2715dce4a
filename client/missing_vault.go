package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// A key proves itself, but nothing proves that a vault has none, no later generation, or no closing.
// See journal/two-replica-reads.md.

// agreedIndexKey is the context key of the ledger index at which two replicas have reported the key of a read's vault.
type agreedIndexKey struct{}

// getAgreedIndex returns 0 if ctx has no agreedIndexKey.
func getAgreedIndex(ctx context.Context) uint64 {
	index, _ := ctx.Value(agreedIndexKey{}).(uint64)
	return index
}

func isNotFoundRefusal(err error) bool { return errors.Is(unwrapRefusal(err), ErrNotFound) }

// checkNotFound returns err, or an ErrVerification if that denies a key which is known to exist.
func checkNotFound(ctx context.Context, err error) error {
	if getAgreedIndex(ctx) != 0 && isNotFoundRefusal(err) {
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
	version, confirmationErr := c.startVersionRead(vaultID, 0)(ctx)
	if confirmationErr != nil || version.index == 0 {
		return cmp.Or(confirmationErr, err)
	}
	return read(context.WithValue(ctx, agreedIndexKey{}, version.index))
}

// keyVersion holds what a key's certificate does not prove. The zero value stands for a vault without a key.
type keyVersion struct {
	// index is the ledger index of the current generation.
	index uint64
	state string
}

// getKeyVersion returns what a response to query reports. A replica omits a cached key only if its vault is open.
func getKeyVersion(query *keyforgev1.KeyQuery, key *keyforgev1.Key, isMissing bool) keyVersion {
	if isMissing {
		return keyVersion{}
	}
	return keyVersion{cmp.Or(key.GetLedgerIndex(), query.GetCachedLedgerIndex()), cmp.Or(key.GetState(), StateOpen)}
}

// versionWaiter returns the version on which two replicas agree.
type versionWaiter func(context.Context) (keyVersion, error)

// secondConnectionTimeout is how long a found key waits for a second endpoint to accept a connection.
const secondConnectionTimeout = time.Second

var errOneConnection = errors.New("only one endpoint accepts a connection")

// waitWhileTwoAreConnected returns the zero value instead of waiting for a replica that is down or cut off, so that a
// profile with two endpoints still reads keys then. A replica that is up accepts connections, even if another one
// stalls it.
func waitWhileTwoAreConnected[T any](
	ctx context.Context, c *Client, readConfirmed func(context.Context) (T, error),
) (zero T, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(remainingCallDelay, func() {
		for c.countConnectedEndpoints(ctx) > 1 {
			if !eventloop.SleepUnlessDone(ctx, secondConnectionTimeout) {
				return
			}
		}
		cancel(errOneConnection)
	})
	defer timer.Stop()
	result, err := readConfirmed(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errOneConnection) {
		return zero, nil
	}
	return result, err
}

func (c *Client) countConnectedEndpoints(ctx context.Context) int32 {
	ctx, cancel := context.WithTimeout(ctx, secondConnectionTimeout)
	defer cancel()
	var count atomic.Int32
	var dials sync.WaitGroup
	for _, link := range c.replicas.links[:c.GetEndpointCount()] {
		dials.Go(func() {
			if link.Connect(ctx) == nil {
				count.Add(1)
			}
		})
	}
	dials.Wait()
	return count.Load()
}

// startVersionRead asks the replicas, which send no key for knownIndex. Concurrent calls share their first attempt.
func (c *Client) startVersionRead(vaultID string, knownIndex uint64) versionWaiter {
	query := &keyforgev1.KeyQuery{CachedLedgerIndex: knownIndex}
	batch, position := c.existenceReads.addLookup(&keyforgev1.KeyLookup{VaultId: vaultID, Query: query})
	return func(ctx context.Context) (keyVersion, error) {
		select {
		case <-batch.done:
			if result := batch.results[position]; result != nil {
				return getKeyVersion(query, result.GetKey(), result.GetNotFound()), nil
			}
		case <-ctx.Done():
			return keyVersion{}, fmt.Errorf(
				"%w: no second replica confirms whether vault %q has a key, and which generation (%w)",
				ErrUnavailable, vaultID, ctx.Err())
		}
		// A request of its own shares no other vault's refusal.
		version, err := readAgreed(ctx, c, fmt.Sprintf("generation of vault %q", vaultID),
			func(ctx context.Context, service serviceClient) (*keyVersion, error) {
				response, err := service.GetKey(ctx, &keyforgev1.GetKeyRequest{VaultId: vaultID, Query: query,
					Pin: c.pin.newPin(c.pin.latest.Load())})
				if isNotFoundRefusal(err) {
					return new(keyVersion), nil
				}
				return new(getKeyVersion(query, response.GetKey(), false)), err
			}, func(a, b *keyVersion) bool { return *a == *b })
		if err != nil {
			return keyVersion{}, err
		}
		return *version, nil
	}
}

// readExistence asks each endpoint at most once. Each result of batch is nil unless two replicas agree on its
// getKeyVersion, which is all that a caller may use.
func (c *Client) readExistence(ctx context.Context, batch *readBatch) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	batch.results = make([]*keyforgev1.KeyResult, len(batch.lookups))
	request := &keyforgev1.GetKeysRequest{Lookups: batch.lookups, Pin: c.pin.newPin(c.pin.latest.Load())}
	round := &endpointRound[keyforgev1.GetKeysResponse]{needsTwoResults: true,
		read: func(ctx context.Context, service serviceClient) (*keyforgev1.GetKeysResponse, error) {
			return service.GetKeys(ctx, request)
		}}
	callRemaining := func() {}
	if len(batch.lookups) > maxDirectCallCount {
		callRemaining = round.preferTwoFollowers(ctx, c)
	}
	var received [][]*keyforgev1.KeyResult
	agreedCount := 0
	for response := range round.startCalls(ctx, c) {
		results := response.result.GetResults()
		if response.err != nil || len(results) != len(batch.lookups) {
			callRemaining()
			continue
		}
		for _, other := range received {
			for index, result := range results {
				if query := batch.lookups[index].GetQuery(); batch.results[index] == nil &&
					getKeyVersion(query, result.GetKey(), result.GetNotFound()) ==
						getKeyVersion(query, other[index].GetKey(), other[index].GetNotFound()) {
					batch.results[index] = result
					agreedCount++
				}
			}
		}
		if received = append(received, results); agreedCount == len(results) {
			return
		} else if len(received) > 1 {
			callRemaining()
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
