package client

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ExportGrant lets the holders of a pinned key run `keyforge share export --grant`, which needs no referee.
type ExportGrant struct {
	Expiry time.Time `json:"expiry"`
	Grant  Hex       `json:"grant,omitempty"`
	// AlternativeGrants open the client's other chains with the same recovery key, since only the holders know which one
	// a lost key pins. Pass them to --grant with Grant, separated by commas. It is empty without GrantOptions.PublicKey.
	AlternativeGrants []Hex `json:"alternative_grants,omitempty"`
}

// GrantOptions holds the optional parameters of GrantExport.
type GrantOptions struct {
	// PublicKey names the vault's key, for a referee that is down or has lost it. Nothing is recorded then, and a client
	// that has only one chain with the recovery key, and has seen it active, makes no request at all.
	// It must equal Key.PublicKey, and so cannot be x-only.
	PublicKey []byte
	// IncludeUnconfirmedChains adds, with PublicKey, the chains that this host enrolled but never saw active. Holders
	// refuse their grants, unless the enrollment took effect and the referee is down or has lost it.
	IncludeUnconfirmedChains bool
}

// GrantExport is AuthorizeExport for a tenant with a credential chain. recoveryKey signs once, and may be an
// *OfflineSigner. A threshold of exported shares is the private key, and nothing revokes them or the grant.
func (c *Client) GrantExport(
	ctx context.Context, vaultID string, recoveryKey crypto.Signer, options GrantOptions,
) (*ExportGrant, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return nil, newArgumentError(err)
	}
	if len(options.PublicKey) > 0 {
		if err := validatePublicKey(options.PublicKey); err != nil {
			return nil, newArgumentError(err)
		}
	}
	chains, err := c.loadChains(ctx, recoveryKey, vaultID, options)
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
	var grants []Hex
	for _, chain := range chains {
		grant := &protocol.Grant{Authorization: authorization, Opening: chain.newOpening(vaultID)}
		grants = append(grants, wire.Encode(grant))
	}
	return &ExportGrant{Expiry: expiry.ToTime(), Grant: grants[0], AlternativeGrants: grants[1:]}, nil
}

// validatePublicKey requires the RFC 9591 encoding. Holders also accept the x-only keys that pass as Ed25519 keys.
func validatePublicKey(publicKey []byte) error {
	curve := group.Ed25519Group
	if len(publicKey) != curve.GetPointSize() {
		curve = group.Secp256k1Group
	}
	if _, err := curve.DecodePublicPoint(publicKey); err != nil {
		return fmt.Errorf("public key %.65x is neither an ed25519 key nor a compressed secp256k1 key; pass it as "+
			"`keyforge key create` printed it, not as an x-only or Taproot output key", publicKey)
	}
	return nil
}

// loadChains returns at least one chain with recoveryKey. It asks the referee unless the only one is the client's
// trusted chain. With options.PublicKey, it also takes chains that were replaced, or stored under an earlier
// certificate.
func (c *Client) loadChains(
	ctx context.Context, recoveryKey crypto.Signer, vaultID string, options GrantOptions,
) (_ []*TrustedChain, err error) {
	key, err := protocol.NewSpendingKey(recoveryKey.Public())
	if err != nil {
		return nil, newArgumentError(err)
	}
	var stored []*TrustedChain
	if trusted := c.GetTrustedChain(); len(options.PublicKey) > 0 {
		if stored, err = c.chains.listOwnChains(key); err != nil {
			slog.Warn("the Keyforge export grant omits the replaced credential chains", "error", err)
		}
	} else if trusted != nil && bytes.Equal(trusted.RecoveryKey, key) {
		return []*TrustedChain{trusted}, nil
	}
	storedCount := len(stored)
	if !options.IncludeUnconfirmedChains {
		stored = slices.DeleteFunc(stored, func(chain *TrustedChain) bool { return !chain.wasSeenActive() })
	}
	if len(stored) < storedCount {
		defer func() {
			if err != nil {
				err = fmt.Errorf("%w; this host enrolled recovery key %x, but never saw that take effect; if it did, and "+
					"the referee is down or has lost it, pass --unconfirmed-chains (SDK: IncludeUnconfirmedChains)", err, key)
			}
		}()
	}
	if len(stored) == 1 && !stored[0].IsPending && slices.Contains(*c.chains.chains.Load(), stored[0]) {
		return stored, nil
	}
	if storedCount > 0 {
		timeout := confirmationTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/2)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	status, err := c.readSpendingKey(ctx)
	if len(stored) > 0 && status.GetRecoveryKey() == "" { // The referee is down, or may have lost the activation.
		return stored, nil
	} else if err != nil {
		return nil, err
	}
	active, err := c.selectChain(status, key)
	if err == nil {
		stored = slices.DeleteFunc(stored, active.hasSameOpenings)
	}
	if len(stored) > 0 && !c.canPinLostChain(ctx, vaultID, options.PublicKey, stored) {
		stored = nil
	}
	if err == nil {
		// A chain that was never seen active may have been canceled, so it follows the ledger's.
		pending := slices.DeleteFunc(slices.Clone(stored), (*TrustedChain).wasSeenActive)
		stored = slices.DeleteFunc(stored, func(chain *TrustedChain) bool { return !chain.wasSeenActive() })
		return slices.Concat(stored, []*TrustedChain{active}, pending), nil
	} else if len(stored) == 0 {
		return nil, err
	}
	return stored, nil
}

// canPinLostChain reports whether shares of publicKey may pin one of chains, none of which is the ledger's.
func (c *Client) canPinLostChain(ctx context.Context, vaultID string, publicKey Hex, chains []*TrustedChain) bool {
	if _, err := c.readVaultStatus(ctx, &keyforgev1.GetVaultRequest{PublicKey: publicKey.String()}); err != nil {
		return true
	}
	if !slices.ContainsFunc(chains, (*TrustedChain).wasSeenActive) {
		return false
	}
	key, err := c.getKeyFromOneReplica(ctx, vaultID)
	if err != nil {
		return !errors.Is(err, ErrInactiveChain)
	}
	return !key.Pinned // A lost reshare may have pinned it.
}
