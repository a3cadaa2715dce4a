package client

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ExportGrant lets the holders of a pinned key run `keyforge share export --grant`, which needs no referee.
type ExportGrant struct {
	Expiry time.Time `json:"expiry"`
	Grant  Hex       `json:"grant,omitempty"`
}

// GrantOptions holds the optional parameters of GrantExport.
type GrantOptions struct {
	// PublicKey names the vault's key, for a referee that is down or has lost it. Nothing is recorded then, and a client
	// that has seen its trusted chain active makes no request at all.
	PublicKey []byte
}

// GrantExport is AuthorizeExport for a tenant with a credential chain. recoveryKey signs once, and may be an
// *OfflineSigner. A threshold of exported shares is the private key, and nothing revokes them or the grant.
func (c *Client) GrantExport(
	ctx context.Context, vaultID string, recoveryKey crypto.Signer, options GrantOptions,
) (*ExportGrant, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return nil, newArgumentError(err)
	}
	chain, err := c.loadChain(ctx, recoveryKey, vaultID, options.PublicKey)
	if err != nil {
		return nil, err
	}
	authorization := protocol.Authorization{Purpose: protocol.PurposeExport, PublicKey: options.PublicKey}
	if len(options.PublicKey) == 0 {
		key, err := c.getAnyGeneration(ctx, vaultID)
		if err != nil {
			return nil, err
		}
		authorization.PublicKey = key.PublicKey
	}
	rand.Read(authorization.RequestID[:])
	expiry := computeExpiry(recoveryKey, authorizationLifetime)
	authorization.Expiry = uint64(expiry)
	if authorization.Signature, err = c.signStatement(ctx, recoveryKey, &exportStatement{authorization}); err != nil {
		return nil, err
	}
	if len(options.PublicKey) == 0 {
		request := &keyforgev1.AuthorizeExportRequest{Authorization: convertAuthorization(authorization)}
		_, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.AuthorizeExportResponse, error) {
			return service.AuthorizeExport(ctx, request)
		})
		if err != nil {
			return nil, c.checkRefusal(ctx, err)
		}
	}
	return &ExportGrant{Expiry: expiry.ToTime(),
		Grant: wire.Encode(&protocol.Grant{Authorization: authorization, Opening: chain.newOpening(vaultID)})}, nil
}

// loadChain returns the chain with recoveryKey. It asks the referee unless that is the client's trusted chain. If
// publicKey is set, it also takes a chain that was stored under an earlier certificate, and fails if a reachable
// referee shows that a pending chain was superseded.
func (c *Client) loadChain(
	ctx context.Context, recoveryKey crypto.Signer, vaultID string, publicKey []byte,
) (*TrustedChain, error) {
	key, err := protocol.NewSpendingKey(recoveryKey.Public())
	if err != nil {
		return nil, newArgumentError(err)
	}
	chain, isOffline := c.GetTrustedChain(), len(publicKey) > 0
	if chain == nil && isOffline {
		chain = c.chains.findOnlyChain(key)
	}
	isOwn := chain != nil && bytes.Equal(chain.RecoveryKey, key)
	if isOwn && (!isOffline || !chain.IsPending) {
		return chain, nil
	}
	if isOwn {
		timeout := confirmationTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/2)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	status, err := c.readSpendingKey(ctx)
	if isOwn && status.GetRecoveryKey() == "" { // The referee is down, or may have lost the activation.
		return chain, nil
	} else if err != nil {
		return nil, err
	}
	if isOwn && chain.WasActive && !c.hasRefusedPin(ctx, vaultID, publicKey) { // A lost key pins the lost chain.
		return chain, nil
	}
	return c.selectChain(status, key)
}

// hasRefusedPin reports whether the ledger has publicKey, and the key of vaultID fails against the trusted chain.
func (c *Client) hasRefusedPin(ctx context.Context, vaultID string, publicKey Hex) bool {
	if _, err := c.readVaultStatus(ctx, &keyforgev1.GetVaultRequest{PublicKey: publicKey.String()}); err != nil {
		return false
	}
	_, err := c.GetKey(ctx, vaultID)
	return errors.Is(err, ErrVerification)
}
