package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"errors"
	"iter"
	"runtime"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// CreateOptions holds the optional parameters of CreateKey.
type CreateOptions struct {
	// Curve is Ed25519 or Secp256k1. The default is the first, or the second for ECDSA.
	Curve string
	// Scheme is Schnorr (the default) or ECDSA. ECDSA needs a tenant with an active recovery key.
	Scheme string
	// LowPriority makes the referee admit other requests first. Use it for bulk creation.
	LowPriority bool
}

// CreateKey waits until the vault has a key, and returns it. A vault has one key forever: repeated and
// concurrent calls return the same key, and a call with another curve or scheme fails with ErrConflict. Only a vault
// whose key a disaster recovery has lost can get another (docs/disaster-recovery.md).
func (c *Client) CreateKey(ctx context.Context, vaultID string, options CreateOptions) (*Key, error) {
	keyType, err := protocol.ParseKeyType(options.Curve, options.Scheme)
	if err != nil {
		return nil, newArgumentError(err)
	}
	key, err := c.waitForKey(ctx, vaultID, func(service serviceClient, query *keyforgev1.KeyQuery,
		pin *keyforgev1.Pin) (keyResponse, error) {
		return service.CreateKey(ctx, &keyforgev1.CreateKeyRequest{
			VaultId: vaultID, Curve: keyType.Curve.String(), Scheme: options.Scheme, LowPriority: options.LowPriority,
			Query: query, Pin: pin,
		})
	})
	if err == nil && (key.Curve != keyType.Curve.String() || key.Scheme != keyType.Scheme.String()) {
		return nil, newVerificationError("requested curve %s and scheme %s for vault %q, received %s and %s",
			keyType.Curve, keyType.Scheme, vaultID, key.Curve, key.Scheme)
	}
	return key, err
}

// GetKey returns the vault's key with its current committee, or ErrNotFound. The read is linearizable.
// ErrNotFound needs two replicas, if there are two endpoints. So do the generation and the state, if two accept a
// connection. Concurrent calls share requests.
func (c *Client) GetKey(ctx context.Context, vaultID string) (*Key, error) {
	if c.GetEndpointCount() == 1 {
		return c.getKeyFromOneReplica(ctx, vaultID)
	}
	var waitForVersion versionWaiter
	if cached, isCached := c.keys.Peek(vaultID); isCached {
		waitForVersion = c.startVersionRead(vaultID, cached.LedgerIndex)
	}
	key, err := c.getKeyFromOneReplica(ctx, vaultID)
	if err != nil {
		return nil, err
	} else if waitForVersion == nil {
		waitForVersion = c.startVersionRead(vaultID, key.LedgerIndex)
	}
	version, err := waitWhileTwoAreConnected(ctx, c, waitForVersion)
	if err == nil && version.index > key.LedgerIndex {
		key, err = c.readKey(context.WithValue(ctx, agreedIndexKey{}, version.index), vaultID, choosePreferred)
	}
	if err != nil {
		return nil, err
	}
	key.State = cmp.Or(version.state, key.State)
	return key, nil
}

// getKeyFromOneReplica is GetKey, except that a compromised replica can return an earlier generation or a false state.
func (c *Client) getKeyFromOneReplica(ctx context.Context, vaultID string) (*Key, error) {
	return c.getKeyFrom(ctx, vaultID, choosePreferred)
}

// getKeyFrom is getKeyFromOneReplica, whose direct requests go to the replica that choose returns.
func (c *Client) getKeyFrom(ctx context.Context, vaultID string, choose replicaChooser) (key *Key, _ error) {
	err := c.confirmMissingVault(ctx, vaultID, func(ctx context.Context) (err error) {
		key, err = c.readKey(ctx, vaultID, choose)
		return err
	})
	return key, err
}

func (c *Client) readKey(ctx context.Context, vaultID string, choose replicaChooser) (*Key, error) {
	isDirect := c.readCount.Add(1) <= maxDirectCallCount
	defer c.readCount.Add(-1)
	if !isDirect && getAgreedIndex(ctx) == 0 {
		// A request of its own moves to another replica after an invalid key, and shares no other vault's error.
		key, err := c.readKeyInBatch(ctx, vaultID)
		if !errors.Is(err, ErrVerification) && !errors.Is(err, errBatchIncomplete) && !isInternalError(err) {
			return key, err
		}
	}
	return c.requestKey(ctx, vaultID, choose,
		func(service serviceClient, query *keyforgev1.KeyQuery, pin *keyforgev1.Pin) (keyResponse, error) {
			return service.GetKey(ctx, &keyforgev1.GetKeyRequest{VaultId: vaultID, Query: query, Pin: pin})
		})
}

func (c *Client) readKeyInBatch(ctx context.Context, vaultID string) (*Key, error) {
	request, err := c.newKeyRequest(vaultID)
	if err != nil {
		return nil, err
	}
	result, checkpoint, err := c.reads.readKey(ctx, &keyforgev1.KeyLookup{VaultId: vaultID, Query: request.query})
	switch {
	case err != nil:
		return nil, err
	case result.GetNotFound():
		return nil, &Error{Reason: keyforgev1.Reason_REASON_NOT_FOUND,
			Message: refusal.NewMissingVault(c.pin.tenant.getName(), vaultID).Message}
	}
	return c.acceptResult(ctx, request, result, checkpoint)
}

// ReshareKey moves the vault's key to a new committee, and returns the new generation. The public key does not change.
// A tenant with a recovery key calls ReshareKeyWithSigner instead.
func (c *Client) ReshareKey(ctx context.Context, vaultID string) (*Key, error) {
	return c.ReshareKeyWithSigner(ctx, vaultID, nil)
}

// ReshareKeyWithSigner is ReshareKey with one signature by the tenant's spending key, unless that is nil.
func (c *Client) ReshareKeyWithSigner(ctx context.Context, vaultID string, spendingKey crypto.Signer) (*Key, error) {
	previous, err := c.GetKey(ctx, vaultID)
	if err != nil {
		return nil, err
	}
	redraw, err := c.signRedraw(ctx, previous, spendingKey)
	if err != nil {
		return nil, err
	}
	key, err := c.waitForKey(ctx, vaultID, func(service serviceClient, query *keyforgev1.KeyQuery,
		pin *keyforgev1.Pin) (keyResponse, error) {
		return service.ReshareKey(ctx, &keyforgev1.ReshareKeyRequest{VaultId: vaultID, Generation: previous.Generation,
			Redraw: redraw, Query: query, Pin: pin})
	})
	if err == nil && (key.Generation <= previous.Generation || !bytes.Equal(key.PublicKey, previous.PublicKey)) {
		return nil,
			newVerificationError(
				"the reshare of vault %q returned generation %d with public key %s, expected a generation above %d with %s",
				vaultID, key.Generation, key.PublicKey, previous.Generation, previous.PublicKey)
	}
	return key, err
}

// ListKeys iterates over the tenant's keys in byte order of their vault IDs, starting after afterVaultID,
// which may be empty. It includes every key that was issued before the call. Two replicas must confirm each page, if
// there are two endpoints, so that one cannot hide a key or a reshare. An error ends the iteration.
func (c *Client) ListKeys(ctx context.Context, afterVaultID string) iter.Seq2[*Key, error] {
	return func(yield func(*Key, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for next := c.startKeyPage(ctx, afterVaultID, minKeyPageSize); next != nil; {
			page := <-next
			next = nil
			if page.err != nil {
				yield(nil, page.err)
			} else if page.hasMore { // The next page is read and verified while the caller handles this one.
				next = c.startKeyPage(ctx, page.keys[len(page.keys)-1].VaultID, page.nextSize)
			}
			for _, key := range page.keys {
				if !yield(key, nil) {
					return
				}
			}
		}
	}
}

type keyPage struct {
	keys     []*Key
	hasMore  bool
	nextSize uint32
	err      error
}

func (c *Client) startKeyPage(ctx context.Context, afterVaultID string, pageSize uint32) <-chan keyPage {
	result := make(chan keyPage, 1)
	go func() {
		startTime := time.Now()
		keys, hasMore, err := c.readKeyPage(ctx, afterVaultID, &pageSize)
		result <- keyPage{keys, hasMore, scalePageSize(pageSize, time.Since(startTime)), err}
	}()
	return result
}

// readKeyPage lowers pageSize after a failed attempt, because the link or the replica may carry only smaller pages.
func (c *Client) readKeyPage(
	ctx context.Context, afterVaultID string, pageSize *uint32,
) (keys []*Key, hasMore bool, err error) {
	if len(afterVaultID) > protocol.MaxVaultIDSize || !utf8.ValidString(afterVaultID) {
		return nil, false, newArgumentError(protocol.ValidateVaultID(afterVaultID))
	}
	var summaries *keySummaries
	if c.GetEndpointCount() > 1 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if summaries, err = repeatUntilConfirmed(ctx, c, "keys", func() *keySummaries {
			return c.readKeySummaries(ctx, afterVaultID, *pageSize)
		}, func() (*keySummaries, error) {
			_, _, err := c.requestKeyPage(ctx, afterVaultID, pageSize, nil)
			return nil, err
		}); err != nil {
			return nil, false, err
		}
	}
	if keys, hasMore, err = c.requestKeyPage(ctx, afterVaultID, pageSize, summaries); err == nil && summaries != nil {
		err = c.confirmStates(ctx, keys, summaries)
	}
	return keys, hasMore, err
}

// requestKeyPage compares the page with summaries, unless that is nil.
func (c *Client) requestKeyPage(
	ctx context.Context, afterVaultID string, pageSize *uint32, summaries *keySummaries,
) (keys []*Key, hasMore bool, err error) {
	keys, err = invokeCertified(ctx, c, choosePreferred,
		func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ListKeysResponse, error) {
			page, err := service.ListKeys(ctx, &keyforgev1.ListKeysRequest{AfterVaultId: afterVaultID, PageSize: *pageSize,
				Certificate: c.verifier != nil, Pin: pin})
			if err != nil {
				*pageSize = max(*pageSize/maxPageGrowth, minKeyPageSize)
			}
			return page, err
		}, func(page *keyforgev1.ListKeysResponse, checkpoint *validity.CertifiedCheckpoint) ([]*Key, error) {
			keys, err := c.acceptKeyPage(ctx, afterVaultID, page, checkpoint)
			if hasMore = page.GetHasMore() && len(keys) > 0; err == nil && summaries != nil {
				err = summaries.confirmPage(keys, hasMore)
			}
			return keys, err
		})
	if err != nil {
		return nil, false, err
	}
	return keys, hasMore, nil
}

func (c *Client) acceptKeyPage(
	ctx context.Context, afterVaultID string, page *keyforgev1.ListKeysResponse, checkpoint *validity.CertifiedCheckpoint,
) (keys []*Key, err error) {
	keys = make([]*Key, max(len(page.GetKeys()), len(page.GetCertificates())))
	acceptKey := func(ctx context.Context, index int) (err error) {
		keys[index], err = c.acceptKey(ctx, getElement(page.GetKeys(), index), getElement(page.GetCertificates(), index),
			checkpoint)
		return err
	}
	startIndex := 0
	// With an empty cache, every worker would fetch the credentials that the committees have in common.
	if len(keys) > 0 && c.verifier != nil && c.verifier.credentials.Len() == 0 {
		if err := acceptKey(ctx, 0); err != nil {
			return nil, err
		}
		startIndex = 1
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := startIndex; index < len(keys); index++ {
		workers.Go(func() error { return acceptKey(ctx, index) })
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	for index, key := range keys {
		if key.VaultID <= afterVaultID {
			return nil, newVerificationError("the listing has vault %q after vault %q", key.VaultID, afterVaultID)
		}
		keys[index], afterVaultID = cloneKey(key), key.VaultID
	}
	return keys, nil
}

// getElement returns nil for an index beyond the list.
func getElement[T any](list []*T, index int) *T {
	if index >= len(list) {
		return nil
	}
	return list[index]
}

type keyResult interface {
	GetKey() *keyforgev1.Key
	GetCertificate() *keyforgev1.KeyCertificate
}

type keyResponse interface {
	pinnedResponse
	keyResult
}

type keyCall func(serviceClient, *keyforgev1.KeyQuery, *keyforgev1.Pin) (keyResponse, error)

// waitForKey is requestKey for a call that waits for a session.
func (c *Client) waitForKey(ctx context.Context, vaultID string, call keyCall) (*Key, error) {
	choose := chooseNearest
	if c.createCount.Add(1) > maxDirectCallCount {
		choose = chooseFollower
	}
	defer c.createCount.Add(-1)
	return c.requestKey(ctx, vaultID, choose, call)
}

// requestKey makes call, which returns the key of vaultID or confirms the cached one.
func (c *Client) requestKey(ctx context.Context, vaultID string, choose replicaChooser, call keyCall) (*Key, error) {
	request, err := c.newKeyRequest(vaultID)
	if err != nil {
		return nil, err
	}
	return invokeCertified(ctx, c, choose, func(service serviceClient, pin *keyforgev1.Pin) (keyResponse, error) {
		return call(service, request.query, pin)
	}, func(response keyResponse, checkpoint *validity.CertifiedCheckpoint) (*Key, error) {
		key, err := c.acceptResult(ctx, request, response, checkpoint)
		if err == nil && key.LedgerIndex < getAgreedIndex(ctx) {
			return nil, newVerificationError("two replicas have the key of vault %q at ledger index %d, and another returns "+
				"that of %d", vaultID, getAgreedIndex(ctx), key.LedgerIndex)
		}
		return key, err
	})
}

type keyRequest struct {
	vaultID string
	query   *keyforgev1.KeyQuery
	// cached is the key that query names, or nil.
	cached *Key
}

func (c *Client) newKeyRequest(vaultID string) (keyRequest, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return keyRequest{}, newArgumentError(err)
	}
	if err := c.reloadChains(); err != nil {
		return keyRequest{}, err
	}
	query := &keyforgev1.KeyQuery{Certificate: c.verifier != nil, Credentials: c.verifier != nil &&
		c.verifier.isCacheCold()}
	cached, isCached := c.keys.Get(vaultID)
	if isCached {
		query.CachedLedgerIndex = cached.LedgerIndex
	}
	return keyRequest{vaultID, query, cached}, nil
}

func (c *Client) acceptResult(
	ctx context.Context, request keyRequest, result keyResult, checkpoint *validity.CertifiedCheckpoint,
) (*Key, error) {
	if request.cached != nil && result.GetKey() == nil && result.GetCertificate() == nil {
		return cloneKey(request.cached), nil
	}
	key, err := c.acceptKey(ctx, result.GetKey(), result.GetCertificate(), checkpoint)
	if err != nil {
		return nil, err
	}
	if key.VaultID != request.vaultID {
		return nil, newVerificationError("requested vault %q, received the key of vault %q", request.vaultID, key.VaultID)
	}
	return cloneKey(key), nil
}

// acceptKey returns the verified key with the reported state. The result shares memory with the cache.
func (c *Client) acceptKey(
	ctx context.Context, message *keyforgev1.Key, certificate *keyforgev1.KeyCertificate,
	checkpoint *validity.CertifiedCheckpoint,
) (*Key, error) {
	key, err := c.cacheKey(ctx, message, certificate, checkpoint)
	switch state := cmp.Or(message.GetState(), certificate.GetState(), StateOpen); {
	case err != nil || state == StateOpen:
	case state == StateClosing || state == StateClosed:
		key = new(*key)
		key.State = state
	default:
		return nil, newVerificationError("vault %q has the unknown state %q", key.VaultID, state)
	}
	return key, err
}

// cacheKey verifies a key unless the cache already holds it, and returns the cache's instance, which has StateOpen.
func (c *Client) cacheKey(
	ctx context.Context, message *keyforgev1.Key, certificate *keyforgev1.KeyCertificate,
	checkpoint *validity.CertifiedCheckpoint,
) (key *Key, err error) {
	if err := c.updateChains(ctx, certificate, checkpoint); err != nil {
		return nil, err
	}
	chains := c.chains.chains.Load()
	if c.verifier == nil {
		key, err = convertKey(message)
	} else if cached, found := c.keys.Peek(certificate.GetVaultId()); found &&
		cached.LedgerIndex == certificate.GetLedgerIndex() {
		return cached, nil
	} else {
		key, err = c.verifier.verifyCertificate(ctx, certificate, checkpoint)
	}
	if err != nil {
		return nil, err
	}
	key.State = StateOpen
	cached, found := c.keys.Peek(key.VaultID)
	if found && !bytes.Equal(cached.PublicKey, key.PublicKey) {
		return nil, newVerificationError("the public key of vault %q changed from %s to %s", key.VaultID, cached.PublicKey,
			key.PublicKey)
	}
	if !found || cached.LedgerIndex < key.LedgerIndex {
		c.keys.Add(key.VaultID, key)
	}
	if c.chains.chains.Load() != chains { // reloadChains may have emptied the cache during the verification.
		c.keys.Remove(key.VaultID)
	}
	return key, nil
}
