package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// RequestIDSize is the size of Signature.RequestID, in bytes.
	RequestIDSize = len(protocol.RequestID{})
	// SaltSize is the size of Signature.Salt, in bytes.
	SaltSize = len(protocol.Digest{})

	// authorizationLifetime tolerates clocks that differ by five minutes in either direction.
	authorizationLifetime = protocol.MaxAuthorizationLifetime / 2
)

// SignOptions holds the optional parameters of Sign.
type SignOptions struct {
	// Path selects a non-hardened BIP 32 child of the vault's secp256k1 key, such as "m/0/5". The ledger hides it.
	Path string
	// Taproot signs under the BIP 341 output key whose internal key is the vault's secp256k1 key, or its child.
	Taproot bool
	// MerkleRoot is the 32-byte root of that output's script tree. Empty selects an output without scripts (BIP 86).
	MerkleRoot []byte
	// RequestID has RequestIDSize bytes, and is random if empty. For five minutes after its first use, any of the tenant's
	// hosts can repeat it with the same message, which returns a signature and adds no record. Any other use fails with
	// ErrConflict.
	RequestID []byte
	// OnStart, if set, receives the vault's verified key before the first signature is requested. A caller can then
	// extend its timeout, because the first signature of an ECDSA key can take minutes on a slow cluster.
	OnStart func(*Key)
}

// Signature is a verified signature: RFC 8032 on Ed25519, and BIP 340 or ECDSA on secp256k1.
type Signature struct {
	// Signature has 64 bytes. For ECDSA they are r and s.
	Signature Hex `json:"signature"`
	// ECDSAValues is nil for a Schnorr signature.
	*ECDSAValues
	// PublicKey verifies it, and includes all tweaks. It has 32 bytes, x-only for BIP 340, or 33 for ECDSA.
	PublicKey Hex `json:"public_key"`
	// Curve and Scheme are those of the vault's key.
	Curve  string `json:"curve"`
	Scheme string `json:"scheme"`
	// RequestID and LedgerIndex identify the record of the authorization.
	RequestID   Hex    `json:"request_id"`
	LedgerIndex uint64 `json:"ledger_index"`
	// Salt proves which message that record authorized: see AuditEvent.
	Salt Hex `json:"salt"`
}

// Sign has the holders of the vault's Schnorr key sign message, which has at most 16 KiB. credential is the tenant's
// enrolled Ed25519 or P-256 spending key. It signs one 32-byte digest, and the ledger gains at most one record, however
// often the request is retried. The retries end with ctx, or after five minutes.
func (c *Client) Sign(
	ctx context.Context, vaultID string, message []byte, credential crypto.Signer, options SignOptions,
) (*Signature, error) {
	if err := protocol.ValidateMessage(message); err != nil {
		return nil, newArgumentError(err)
	}
	return c.signInput(ctx, vaultID, signingInput{message: message}, credential, options)
}

// signInput completes input, which has only a message and a scheme, with options.
func (c *Client) signInput(
	ctx context.Context, vaultID string, input signingInput, credential crypto.Signer, options SignOptions,
) (*Signature, error) {
	requestID, err := selectRequestID(options.RequestID)
	if err != nil {
		return nil, err
	}
	path, err := bip32.ParsePath(options.Path)
	if err != nil {
		return nil, newArgumentError(err)
	}
	ctx, cancel := context.WithTimeout(ctx, authorizationLifetime)
	defer cancel()
	if cached, isCached := c.keys.Get(vaultID); isCached && cmp.Or(cached.Scheme, Schnorr) != input.scheme.String() {
		// Only a fresh read justifies the refusal, since a recovery may have lost the cached key.
		if _, err := c.getKeyFromOneReplica(ctx, vaultID); err != nil {
			return nil, err
		}
	}
	parent, err := c.getSigningKey(ctx, vaultID, len(path) > 0)
	if err != nil {
		return nil, err
	}
	input.path, input.isTaproot, input.merkleRoot = path, options.Taproot, options.MerkleRoot
	job, err := newSigningJob(parent, input)
	if err != nil {
		return nil, newArgumentError(fmt.Errorf("vault %q: %w", vaultID, err))
	}
	job.authorization.RequestID = requestID
	salt, err := c.deriveMessageSalt(ctx, requestID)
	if err != nil {
		return nil, err
	}
	job.setSalt(salt)
	job.reportStart(options.OnStart)
	signed, err := c.runSigningJob(ctx, job, credential)
	return signed, addRetryAdvice(ctx, err, requestID)
}

// getSigningKey is getAnyGeneration. The chain code is zero unless needsChainCode is set.
func (c *Client) getSigningKey(ctx context.Context, vaultID string, needsChainCode bool) (*ExtendedKey, error) {
	key, err := c.getAnyGeneration(ctx, vaultID)
	if err != nil || !needsChainCode {
		return &ExtendedKey{Key: key}, err
	}
	return c.ExtendKey(ctx, key)
}

// deriveMessageSalt returns the same salt on all of the tenant's hosts.
func (c *Client) deriveMessageSalt(ctx context.Context, id protocol.RequestID) (salt protocol.Digest, err error) {
	tenantSalt := c.tenantSalt.Load()
	if chain := c.chains.findChain(""); chain != nil && len(chain.Salt) == len(salt) {
		tenantSalt = &chain.Salt
	}
	if tenantSalt == nil {
		tenantSalt, err = invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*Hex, error) {
			status, err := service.GetSpendingKey(ctx, new(keyforgev1.GetSpendingKeyRequest))
			if err != nil {
				return nil, err
			}
			decoded := make(Hex, SaltSize)
			if err := wire.DecodeHex(decoded, []byte(status.GetTenantSalt()), "tenant_salt"); err != nil {
				return nil, newVerificationError("the spending key's status: %w", err)
			}
			return &decoded, nil
		})
		if err != nil {
			return salt, err
		}
		c.tenantSalt.Store(tenantSalt)
	}
	return protocol.ComputeDigest("message-salt", *tenantSalt, id[:]), nil
}

// verifyRequestRecord returns the ledger index of a certified record that authorizes the same as expected.
func (c *Client) verifyRequestRecord(encoded []byte, expected protocol.Authorization) (uint64, error) {
	var claim record.CertifiedEntry
	if err := wire.Decode(encoded, &claim); err != nil {
		return 0, err
	}
	certified, err := validity.VerifyCertified[*record.SpendingRequest](c.authority, &claim, record.CertificationQuorum)
	if err != nil {
		return 0, err
	}
	if !certified.GetBody().Authorization.HasSameRequest(expected) {
		return 0, fmt.Errorf("ledger index %d holds another request", claim.Index)
	}
	return claim.Index, nil
}

// AuthorizeExport lets each holder of the vault's key run `keyforge share export` until the returned time.
// A threshold of exported shares is the private key, and nothing revokes them. credential is the tenant's recovery key
// if it has one, and otherwise its spending key.
func (c *Client) AuthorizeExport(ctx context.Context, vaultID string, credential crypto.Signer) (time.Time, error) {
	key, err := c.getAnyGeneration(ctx, vaultID)
	if err != nil {
		return time.Time{}, err
	}
	authorization := protocol.Authorization{Purpose: protocol.PurposeExport, PublicKey: key.PublicKey}
	rand.Read(authorization.RequestID[:])
	_, err = invokeAuthorized(ctx, c, credential, &authorization,
		func(ctx context.Context, encoded *keyforgev1.Authorization) (any, error) {
			return invokeWithRetry(ctx, c.replicas, func(service serviceClient) (any, error) {
				return service.AuthorizeExport(ctx, &keyforgev1.AuthorizeExportRequest{Authorization: encoded})
			})
		})
	return time.UnixMilli(int64(authorization.Expiry)), err
}

// getAnyGeneration returns a key that the caller must not modify. Only its type and public key are current.
func (c *Client) getAnyGeneration(ctx context.Context, vaultID string) (*Key, error) {
	if err := c.reloadChains(); err != nil {
		return nil, err
	}
	if key, isCached := c.keys.Get(vaultID); isCached {
		return key, nil
	}
	return c.getKeyFromOneReplica(ctx, vaultID)
}

// invokeAuthorized has credential sign authorization, and passes it to invoke, whose context ends when it expires.
// It keeps an Expiry that is set, if that is earlier than its own.
func invokeAuthorized[Response any](
	ctx context.Context, c *Client, credential crypto.Signer, authorization *protocol.Authorization,
	invoke func(context.Context, *keyforgev1.Authorization) (Response, error),
) (response Response, err error) {
	expiry := time.Now().Add(authorizationLifetime)
	if authorization.Expiry != 0 && authorization.Expiry < uint64(expiry.UnixMilli()) {
		expiry = time.UnixMilli(int64(authorization.Expiry))
	}
	authorization.Expiry = uint64(expiry.UnixMilli())
	ctx, cancel := context.WithDeadline(ctx, expiry)
	defer cancel()
	digest := authorization.ComputeDigest(c.getClusterID())
	authorization.Signature, err = protocol.NewSpendingSignature(bindSigner(ctx, credential), digest)
	if errors.Is(err, context.DeadlineExceeded) && time.Until(expiry) < authorizationLifetime/2 {
		return response, fmt.Errorf("%w; a spending key must sign within %v, whatever the timeout, so make a slower "+
			"signer an approver", err, authorizationLifetime)
	} else if err != nil {
		return response, err
	}
	response, err = invoke(ctx, convertAuthorization(*authorization))
	return response, c.checkRefusal(ctx, err)
}

func convertAuthorization(authorization protocol.Authorization) *keyforgev1.Authorization {
	return &keyforgev1.Authorization{PublicKey: authorization.PublicKey, RequestId: authorization.RequestID[:],
		ExpiryMs: authorization.Expiry, Signature: convertSpendingSignature(authorization.Signature),
		Tweaks: convertTweaks(authorization.Tweaks)}
}

func convertSpendingSignature(signed protocol.SpendingSignature) *keyforgev1.SpendingSignature {
	return &keyforgev1.SpendingSignature{Key: signed.Key, Value: signed.Value}
}
