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
	"github.com/fuller-keyforge/keyforge/internal/frost"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/vss"
)

// authorizationLifetime tolerates clocks that differ by five minutes in either direction.
const authorizationLifetime = protocol.MaxAuthorizationLifetime / 2

// SignOptions holds the optional parameters of Sign.
type SignOptions struct {
	// Taproot signs under the BIP 341 output key whose internal key is the vault's secp256k1 key.
	Taproot bool
	// MerkleRoot is the 32-byte root of that output's script tree. Empty selects an output without scripts (BIP 86).
	MerkleRoot []byte
}

// Signature is a verified signature: RFC 8032 on Ed25519, and BIP 340 on secp256k1. Keyforge has no ECDSA, so it
// cannot spend from an Ethereum or pre-Taproot Bitcoin address.
type Signature struct {
	// Signature has 64 bytes.
	Signature Hex `json:"signature"`
	// PublicKey has the 32 bytes that verify it. On secp256k1 it is x-only, and includes the Taproot tweak.
	PublicKey Hex `json:"public_key"`
}

// Sign has the holders of the vault's key sign message, which has at most 16 KiB. credential is the tenant's enrolled
// Ed25519 or P-256 spending key. It signs a 32-byte digest for each attempt, and the ledger logs each.
func (c *Client) Sign(
	ctx context.Context, vaultID string, message []byte, credential crypto.Signer, options SignOptions,
) (*Signature, error) {
	if err := protocol.ValidateMessage(message); err != nil {
		return nil, newArgumentError(err)
	}
	key, err := c.getAnyGeneration(ctx, vaultID)
	if err != nil {
		return nil, err
	}
	var salt protocol.Digest
	rand.Read(salt[:])
	authorization := protocol.Authorization{Purpose: protocol.PurposeSign, PublicKey: key.PublicKey,
		MessageDigest: protocol.ComputeMessageDigest(salt, message)}
	g, signed := group.Ed25519Group, new(Signature)
	if key.Curve == Secp256k1 {
		g = group.Secp256k1Group
	}
	if signed.PublicKey, authorization.Tweaks, err = options.tweakKey(g, key.PublicKey); err != nil {
		return nil, newArgumentError(fmt.Errorf("vault %q: %w", vaultID, err))
	}
	return invokeAuthorized(ctx, c, credential, &authorization,
		func(service serviceClient, encoded *keyforgev1.Authorization) (*Signature, error) {
			response, err := service.Sign(ctx, &keyforgev1.SignRequest{Authorization: encoded, Message: message, Salt: salt[:]})
			if err != nil {
				return nil, err
			}
			signed.Signature = response.GetSignature()
			if !frost.VerifySignature(g, signed.PublicKey, message, signed.Signature) {
				return nil, newVerificationError("the signature for vault %q is invalid", vaultID)
			}
			return signed, nil
		})
}

func (o *SignOptions) tweakKey(g group.Group, publicKey []byte) (tweaked []byte, tweaks []frost.Tweak, err error) {
	point, err := g.DecodePublicPoint(publicKey)
	switch {
	case err != nil:
		return nil, nil, err
	case len(o.MerkleRoot) > 0 && (!o.Taproot || len(o.MerkleRoot) != len(protocol.Digest{})):
		return nil, nil, fmt.Errorf("MerkleRoot has %d bytes, expected none, or 32 with Taproot", len(o.MerkleRoot))
	case o.Taproot && g.GetID() != group.Secp256k1:
		return nil, nil, fmt.Errorf("a Taproot signature needs a secp256k1 key, and this key is on %s", g.GetID())
	case o.Taproot:
		tweaks = []frost.Tweak{frost.ComputeTaprootTweak(point, o.MerkleRoot)}
	}
	key, err := frost.NewKey(g, vss.Commitments{point}, tweaks...)
	if err != nil {
		return nil, nil, err
	}
	return key.GetPublicKey(), tweaks, nil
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
	_, err = invokeAuthorized(ctx, c, credential, &authorization,
		func(service serviceClient, encoded *keyforgev1.Authorization) (*keyforgev1.AuthorizeExportResponse, error) {
			return service.AuthorizeExport(ctx, &keyforgev1.AuthorizeExportRequest{Authorization: encoded})
		})
	return time.UnixMilli(int64(authorization.Expiry)), err
}

// getAnyGeneration returns a key that the caller must not modify. Only its curve and public key are current.
func (c *Client) getAnyGeneration(ctx context.Context, vaultID string) (*Key, error) {
	if key, isCached := c.keys.Get(vaultID); isCached {
		return key, nil
	}
	return c.GetKey(ctx, vaultID)
}

// invokeAuthorized is invokeWithRetry with a new request ID, expiry and signature in authorization for each attempt.
func invokeAuthorized[Response any](
	ctx context.Context, c *Client, credential crypto.Signer, authorization *protocol.Authorization,
	call func(serviceClient, *keyforgev1.Authorization) (Response, error),
) (Response, error) {
	var credentialErr error // Kept from the retry loop, which would take a KMS's network error for a replica's.
	attempt := func(service serviceClient) (response Response, err error) {
		rand.Read(authorization.RequestID[:])
		authorization.Expiry = uint64(time.Now().Add(authorizationLifetime).UnixMilli())
		digest := authorization.ComputeDigest(c.authority.GetAuthority().Genesis.ClusterID)
		if authorization.Signature, credentialErr = protocol.NewSpendingSignature(credential, digest); credentialErr == nil {
			response, err = call(service, convertAuthorization(*authorization))
		}
		return response, err
	}
	response, err := invokeWithRetry(ctx, c.replicas, attempt)
	if errors.Is(err, ErrConflict) { // The ledger refuses a hedged copy of a request as a replay. Other refusals recur.
		response, err = invokeWithRetry(ctx, c.replicas, attempt)
	}
	return response, cmp.Or(credentialErr, err)
}

func convertAuthorization(authorization protocol.Authorization) *keyforgev1.Authorization {
	converted := &keyforgev1.Authorization{PublicKey: authorization.PublicKey, RequestId: authorization.RequestID[:],
		ExpiryMs: authorization.Expiry, Signature: convertSpendingSignature(authorization.Signature)}
	for _, tweak := range authorization.Tweaks {
		converted.Tweaks = append(converted.Tweaks, &keyforgev1.Tweak{Value: tweak.Value[:], XOnly: tweak.IsXOnly})
	}
	return converted
}

func convertSpendingSignature(signed protocol.SpendingSignature) *keyforgev1.SpendingSignature {
	return &keyforgev1.SpendingSignature{Key: signed.Key, Value: signed.Value}
}
