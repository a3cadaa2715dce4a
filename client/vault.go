package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The states of a vault.
const (
	StateOpen = "open"
	// StateClosing lasts for the cluster's closing delay. The key still signs, and ReopenKey ends the state.
	StateClosing = "closing"
	// StateClosed is permanent. The key neither signs nor is repaired.
	StateClosed = "closed"
)

const (
	closingPollInterval = 100 * time.Millisecond
	// closingLifetime applies to every closing and reopening, because the ledger orders two of them by their expiries.
	closingLifetime = offlineLifetime
)

// VaultStatus holds the state of a vault.
type VaultStatus = keyforgev1.GetVaultResponse

// hasPublicKey also accepts the x coordinate of a secp256k1 key.
func (k *Key) hasPublicKey(publicKey []byte) bool {
	return len(publicKey) >= 32 && bytes.HasSuffix(k.PublicKey, publicKey)
}

// GetVault returns a state on which two endpoints agree, if there are two, so that one replica cannot hide a closing.
func (c *Client) GetVault(ctx context.Context, vaultID string) (*VaultStatus, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return nil, newArgumentError(err)
	}
	status, err := c.readVaultStatus(ctx, &keyforgev1.GetVaultRequest{VaultId: vaultID})
	return checkResponse(ctx, c, status, err)
}

func (c *Client) readVaultStatus(ctx context.Context, request *keyforgev1.GetVaultRequest) (*VaultStatus, error) {
	return readAgreed(ctx, c, "vault state", func(ctx context.Context, service serviceClient) (*VaultStatus, error) {
		return service.GetVault(ctx, request)
	}, func(a, b *VaultStatus) bool {
		return a.GetVaultId() == b.GetVaultId() && a.GetPublicKey() == b.GetPublicKey() && a.GetState() == b.GetState() &&
			a.GetSequence() == b.GetSequence()
	})
}

// CloseKey starts the delay after which the vault's key is neither repaired nor signs, permanently. publicKey confirms
// the choice of the vault. Repeating the call changes nothing.
// A tenant with a recovery key calls CloseKeyWithSigner.
func (c *Client) CloseKey(ctx context.Context, vaultID string, publicKey []byte) (*VaultStatus, error) {
	return c.CloseKeyWithSigner(ctx, vaultID, publicKey, nil)
}

// CloseKeyWithSigner is CloseKey with one signature by the tenant's recovery key, unless that is nil. It may be an
// *OfflineSigner.
func (c *Client) CloseKeyWithSigner(
	ctx context.Context, vaultID string, publicKey []byte, recoveryKey crypto.Signer,
) (*VaultStatus, error) {
	key, err := c.getKeyFromOneReplica(ctx, vaultID)
	if err != nil {
		return nil, err
	}
	if !key.hasPublicKey(publicKey) {
		return nil, newArgumentError(fmt.Errorf("%x is not the public key of vault %q; nothing was closed", publicKey,
			vaultID))
	}
	return c.requestClosing(ctx, key, recoveryKey)
}

// ReopenKey cancels the closing of a vault. It fails with ErrConflict once the vault is closed.
func (c *Client) ReopenKey(ctx context.Context, vaultID string) (*VaultStatus, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return nil, newArgumentError(err)
	}
	// Unlike GetKey and GetVault, this read does not fail because of one replica.
	status, err := c.readVaultStatus(ctx, &keyforgev1.GetVaultRequest{VaultId: vaultID})
	if err != nil {
		return nil, c.checkRefusal(ctx, err)
	}
	pinContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := c.pinLedger(pinContext); errors.Is(err, ErrLedgerDiverged) { // One replica can cause any other error.
		return nil, err
	}
	publicKey, err := hex.DecodeString(status.GetPublicKey())
	if err != nil {
		return nil, newVerificationError("the public key of vault %q: %v", vaultID, err)
	}
	return c.submitClosingRequest(ctx, &Key{VaultID: vaultID, PublicKey: publicKey}, status, true, nil)
}

// readReopenedVault is GetVault after a reopening.
func (c *Client) readReopenedVault(ctx context.Context, vaultID string) (*VaultStatus, error) {
	status, err := c.readVaultStatus(ctx, &keyforgev1.GetVaultRequest{VaultId: vaultID})
	if err == nil {
		_ = c.pinLedger(ctx) // The reopening is in effect, even if it cannot be pinned.
	}
	return status, err
}

// waitForClosingDecision returns the vault's status once no closing request awaits the replicas' clocks, which reopen
// the vault if the request has expired.
func (c *Client) waitForClosingDecision(ctx context.Context, vaultID string) (*VaultStatus, error) {
	for {
		status, err := c.GetVault(ctx, vaultID)
		if err != nil || status.GetState() != StateClosing || status.GetCloseTime() != "" {
			return status, err
		}
		eventloop.SleepUnlessDone(ctx, closingPollInterval) // If ctx ends, the next read returns its error.
	}
}

func (c *Client) requestClosing(ctx context.Context, key *Key, recoveryKey crypto.Signer) (*VaultStatus, error) {
	status, err := c.waitForClosingDecision(ctx, key.VaultID)
	if err != nil {
		return nil, err
	}
	return c.submitClosingRequest(ctx, key, status, false, recoveryKey)
}

// sendClosingRequest passes the first replica's result to confirm.
func (c *Client) sendClosingRequest(
	ctx context.Context, request *keyforgev1.CloseKeyRequest, confirm func(submitErr error) (*VaultStatus, error),
) (*VaultStatus, error) {
	sendRequest := func(ctx context.Context, service serviceClient) (*keyforgev1.CloseKeyResponse, error) {
		return service.CloseKey(ctx, request)
	}
	submit := func() (*VaultStatus, error) {
		_, err := invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.CloseKeyResponse, error) {
			return sendRequest(ctx, service)
		})
		return confirm(err)
	}
	if !request.GetReopen() {
		return submit()
	}
	return broadcastUnlessConfirmed(ctx, c, sendRequest, submit)
}

// submitClosingRequest sends the request even if status needs no change, because status may be stale.
func (c *Client) submitClosingRequest(
	ctx context.Context, key *Key, status *VaultStatus, isReopening bool, recoveryKey crypto.Signer,
) (*VaultStatus, error) {
	isChanged := func(status *VaultStatus) bool { return (status.GetState() == StateOpen) == isReopening }
	getStatus := c.waitForClosingDecision
	if isReopening {
		getStatus = c.readReopenedVault
	}
	identityKey, err := protocol.NewSpendingKey(c.getIdentity().Public())
	if err != nil {
		return nil, newArgumentError(err)
	}
	body := new(record.RequestClosing)
	body.PublicKey, body.Sequence = key.PublicKey, status.GetSequence()+1
	body.IsReopening, body.Expiry = isReopening, record.NewTimestamp(time.Now().Add(closingLifetime))
	copy(body.TenantKey[:], identityKey)
	digest := body.ComputeDigest(c.getClusterID())
	signed, err := protocol.NewSpendingSignature(bindSigner(ctx, c.getIdentity()), digest)
	if err != nil {
		return nil, err
	}
	var approval *keyforgev1.SpendingSignature
	if recoveryKey != nil {
		approved, err := c.signStatement(ctx, recoveryKey, &closingStatement{*body})
		if err != nil {
			return nil, err
		}
		approval = convertSpendingSignature(approved)
	}
	request := &keyforgev1.CloseKeyRequest{VaultId: key.VaultID, Sequence: body.Sequence, Reopen: isReopening,
		ExpiryMs: uint64(body.Expiry), Signature: signed.Value, Approval: approval}
	return c.sendClosingRequest(ctx, request, func(submitErr error) (*VaultStatus, error) {
		// A retry conflicts with an attempt that was committed, so the status decides.
		if submitErr != nil && !errors.Is(submitErr, ErrConflict) {
			return nil, submitErr
		}
		if status, err = getStatus(ctx, key.VaultID); err != nil || isChanged(status) {
			return status, err
		}
		if submitErr == nil && status.GetSequence() > body.Sequence {
			return nil, newConflictError("the request took effect, but a later request or a disaster recovery has changed "+
				"vault %q again, which is now %s", key.VaultID, status.GetState())
		}
		return nil, cmp.Or(submitErr, newVerificationError("a replica confirmed the request, but vault %q is %s; check "+
			"this machine's clock, since an expired closing is void", key.VaultID, status.GetState()))
	})
}
