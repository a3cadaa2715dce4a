package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"strings"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// searchVault returns any tenant's vault with a hex public key or address payload, or ledger.ErrNotFound.
func (s *server) searchVault(ctx context.Context, encoded string) (found issuedVault, err error) {
	publicKey, err := hex.DecodeString(encoded)
	if err != nil || len(publicKey) != 32 && len(publicKey) != 33 && len(publicKey) != address.HashPayloadSize {
		return found, refusal.New(refusal.InvalidArgument,
			"public_key is %.80q, expected 32 or 33 bytes in hex, or the 20 of a key's hash", encoded)
	}
	if found.view, err = s.readView(ctx); err != nil {
		return found, err
	}
	found.Vault, err = s.Addresses.SearchVault(ctx, &found.view.View, publicKey)
	return found, err
}

// readVaultByPublicKey is readVault for a hex public key. Another tenant's key is refused like an unknown one.
func (s *server) readVaultByPublicKey(ctx context.Context, encoded string) (found issuedVault, err error) {
	tenant, err := getTenant(ctx)
	if err != nil {
		return found, err
	}
	found, err = s.searchVault(ctx, encoded)
	if err == nil && found.Owner.Tenant != tenant {
		err = ledger.ErrNotFound
	}
	if err == nil {
		_, err = s.proveVaults(ctx, found.view, nil, found.Vault)
	}
	return found, convertNotFound(err, "tenant %s has no vault with public key %s", tenant, strings.ToLower(encoded))
}

func (v issuedVault) readPublicKey() ([]byte, error) {
	key, err := v.view.GetKeyRecord(v.GetCurrentGeneration().IssueIndex)
	if err != nil {
		return nil, err
	}
	return key.PublicKey, nil
}

// hasClosingRequestInEffect reports whether request is the vault's latest, and no expiry, revocation or recovery has
// canceled it.
func (v issuedVault) hasClosingRequestInEffect(request *record.RequestClosing) bool {
	repeated := *request
	if v.Closing.Request.Approval == nil { // submitWithApproval may have omitted it.
		repeated.Approval = nil
	}
	return bytes.Equal(wire.Encode(&repeated), wire.Encode(&v.Closing.Request)) &&
		request.IsReopening == (v.view.GetVaultState(v.Vault) == state.VaultOpen)
}

// GetVault implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetVault(
	ctx context.Context, request *keyforgev1.GetVaultRequest,
) (_ *keyforgev1.GetVaultResponse, err error) {
	var vault issuedVault
	switch {
	case request.GetPublicKey() == "":
		vault, err = s.readVault(ctx, request.GetVaultId(), nil)
	case request.GetVaultId() == "":
		vault, err = s.readVaultByPublicKey(ctx, request.GetPublicKey())
	default:
		err = refusal.New(refusal.InvalidArgument, "vault_id and public_key are both set, expected one of them")
	}
	if err != nil {
		return nil, err
	}
	publicKey, err := vault.readPublicKey()
	vaultState := vault.view.GetVaultState(vault.Vault)
	response := &keyforgev1.GetVaultResponse{VaultId: vault.Owner.VaultID, PublicKey: hex.EncodeToString(publicKey),
		State: vaultState.String(), Sequence: vault.view.GetClosingSequence(vault.Vault)}
	if closing := vault.Closing; vaultState == state.VaultClosing && closing.NextStep > 0 {
		_, closeTime := closing.EstimateDelay(time.Duration(s.Settings.ClosingDelay))
		response.CloseTime = closeTime.UTC().Format(time.RFC3339)
	}
	return response, err
}

// GetAddress implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetAddress(
	ctx context.Context, request *keyforgev1.GetAddressRequest,
) (*keyforgev1.GetAddressResponse, error) {
	vault, err := s.readVault(ctx, request.GetVaultId(), nil)
	if err != nil {
		return nil, err
	}
	if vaultState := vault.view.GetVaultState(vault.Vault); vaultState != state.VaultOpen {
		return nil, refusal.New(refusal.Rejected, "vault %q is %s: %v", vault.Owner.VaultID, vaultState,
			address.ErrVaultNotOpen)
	}
	publicKey, err := vault.readPublicKey()
	if err != nil {
		return nil, err
	}
	response := new(keyforgev1.GetAddressResponse)
	if request.GetPath() != "" {
		chainCode := protocol.DeriveChainCode(vault.view.DeriveTenantSalt(getCaller(ctx).tenant), request.GetVaultId())
		publicKey, response.Xpub, err = deriveChildKey(request, publicKey, chainCode)
	}
	if err == nil {
		response.Address, err = address.DeriveAddress(address.Chain(request.GetChain()),
			address.Network(request.GetNetwork()), vault.GetKeyType(), publicKey)
	}
	if err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	status, err := s.describeSpendingKey(vault.Owner.Tenant, nil)
	if refused := apilink.FindDepositRefusal(status); err == nil && refused != nil {
		return nil, refused
	}
	// A pin follows the enrollment in the ledger. Otherwise any entry may be the one that lets the tenant spend.
	if err == nil && (vault.Pin == protocol.Digest{} || vault.view.GetLatestLoss().Index > 0) {
		err = s.certifyLedger(ctx)
	}
	return response, err
}

// deriveChildKey also returns the encoding of the parent's extended key.
func deriveChildKey(
	request *keyforgev1.GetAddressRequest, publicKey []byte, chainCode protocol.Digest,
) (childKey []byte, xpub string, _ error) {
	parent, keyErr := bip32.NewExtendedKey(publicKey, chainCode)
	path, pathErr := bip32.ParsePath(request.GetPath())
	if err := cmp.Or(keyErr, pathErr); err != nil {
		return nil, "", err
	}
	child, err := parent.DeriveChild(path)
	network, _ := address.ParseNetwork(address.BitcoinTaproot, request.GetNetwork()) // DeriveAddress reports the error.
	return child.PublicKey, parent.EncodePublic(network == address.Mainnet), err
}

func (v issuedVault) parseClosingRequest(
	ctx context.Context, request *keyforgev1.CloseKeyRequest,
) (body *record.RequestClosing, err error) {
	body = &record.RequestClosing{ClosingID: record.ClosingID{Sequence: request.GetSequence()},
		IsReopening: request.GetReopen(), Expiry: record.Timestamp(request.GetExpiryMs()), TenantKey: getCaller(ctx).key}
	if body.PublicKey, err = v.readPublicKey(); err == nil {
		body.Approval, err = parseOptionalSignature(request.GetApproval(), "approval")
	}
	return body, cmp.Or(err, copyFixedField(body.Signature[:], request.GetSignature(), "signature"))
}

// retainReopening passes request to this follower, in case the leader omits it. It uses no read barrier, which the
// leader could withhold. The forwarded request reports any error.
func (s *server) retainReopening(ctx context.Context, request *keyforgev1.CloseKeyRequest) {
	vault := issuedVault{view: s.Backend.GetView()}
	owner, err := getOwner(ctx, request.GetVaultId())
	if err == nil {
		vault.Vault, err = vault.view.GetOwnedVault(owner)
	}
	if err != nil || !vault.IsIssued() {
		return
	}
	if body, err := vault.parseClosingRequest(ctx, request); err == nil {
		_, _ = s.Backend.SubmitTenantRecord(ctx, body.TenantKey, body)
	}
}

// CloseKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) CloseKey(
	ctx context.Context, request *keyforgev1.CloseKeyRequest,
) (*keyforgev1.CloseKeyResponse, error) {
	if leader, isKnown := s.Backend.GetLeader(); request.GetReopen() && (!isKnown || leader != s.ownIndex) {
		s.retainReopening(ctx, request)
	}
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.CloseKeyResponse, error) {
		vault, err := s.readVault(ctx, request.GetVaultId(), nil)
		if err != nil {
			return nil, err
		}
		body, err := vault.parseClosingRequest(ctx, request)
		if err != nil {
			return nil, err
		}
		if !body.IsReopening && vault.view.Registry.IsClosingCanceled(&vault.Closing) {
			return nil, refusal.NewWithDelay(refusal.InProgress, refusal.MinRetryDelay,
				"a revocation has canceled the earlier closing of vault %q, and the replicas have yet to record that",
				vault.Owner.VaultID)
		}
		var index uint64
		err = s.submitWithApproval(vault.view, vault.Owner.Tenant, body.Approval,
			func(approval *protocol.SpendingSignature) (err error) {
				attempt := *body
				attempt.Approval = approval
				index, err = s.Backend.SubmitTenantRecord(ctx, body.TenantKey, &attempt)
				return err
			})
		if isRejection(err) {
			if vault, readErr := s.readVault(ctx, request.GetVaultId(), nil); readErr != nil {
				return nil, readErr
			} else if vault.hasClosingRequestInEffect(body) {
				index, err = 0, nil
			}
		}
		return &keyforgev1.CloseKeyResponse{LedgerIndex: index}, err
	}, serviceClient.CloseKey)
}
