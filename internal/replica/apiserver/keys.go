package apiserver

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/vaultid"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// sessionWaitTimeout is how long one call waits for a session before it says why, and asks for a retry.
const sessionWaitTimeout = 25 * time.Second

func (s *server) deriveSalt(owner log.Owner) protocol.Digest {
	return protocol.DeriveVaultSalt(s.vaultHashKey, owner.Tenant, owner.VaultID)
}

// issuedVault is a vault with a key, in a view.
type issuedVault struct {
	*state.Vault
	view  *ledger.View
	proof *keyforgev1.LedgerProof
}

// readVault is a linearizable read of the caller's vault, which must have a key.
func (s *server) readVault(ctx context.Context, vaultID string, pin *keyforgev1.Pin) (issuedVault, error) {
	owner, err := getOwner(ctx, vaultID)
	if err != nil {
		return issuedVault{}, err
	}
	read, err := s.readVaults(ctx, pin, owner)
	if err != nil {
		return issuedVault{}, err
	}
	if !read.vaults[0].IsIssued() {
		err = refusal.NewMissingVault(owner.Tenant, vaultID)
	}
	return issuedVault{read.vaults[0], read.view, read.proof}, err
}

// waitForSession calls wait, and then returns the vault as the local ledger holds it.
// If the caller's time runs out first, the error says why the request still waits.
func (s *server) waitForSession(
	ctx context.Context, owner log.Owner, pin *keyforgev1.Pin, wait func(context.Context) error,
) (issuedVault, error) {
	limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, sessionWaitTimeout))
	defer cancel()
	err := wait(limited)
	if errors.Is(err, context.DeadlineExceeded) {
		err = s.explainWait(ctx, owner)
	}
	if err != nil {
		return issuedVault{}, err
	}
	read, err := s.readLocalVaults(ctx, pin, owner)
	if err != nil {
		return issuedVault{}, err
	}
	return issuedVault{read.vaults[0], read.view, read.proof}, nil
}

// explainWait returns a refusal that says why the vault's request has not finished.
func (s *server) explainWait(ctx context.Context, owner log.Owner) error {
	session, err := s.convertRequest(s.Backend.DescribeVault(owner))
	if errors.Is(err, refusal.ErrNotLeader) {
		limited, cancel := context.WithTimeout(ctx, getResponseTimeout(ctx, leaderTimeout))
		defer cancel()
		var response *keyforgev1.GetSessionResponse
		response, err = forwardRequest(limited, s, &keyforgev1.GetSessionRequest{VaultId: owner.VaultID},
			serviceClient.GetSession)
		// err must not reach the caller: REASON_NOT_FOUND would end its retries. It shows no outage either, because the
		// relay fails a waiting request once the leader is unreachable.
		if _, hasLeader := s.Backend.GetLeader(); err != nil && hasLeader {
			return refusal.New(refusal.InProgress, "the request has no result yet, and the leader did not say in time "+
				"what it waits for; repeat it")
		} else if err != nil {
			return s.newQuorumRefusal(err)
		}
		session = response.GetSession()
	}
	switch {
	case err != nil:
		return err
	case session.GetReason() == keyforgev1.Reason_REASON_UNSPECIFIED:
		return refusal.New(refusal.InProgress, "the session has just closed; repeat the request")
	}
	return &refusal.Error{Reason: refusal.Reason(session.GetReason()), Message: formatProblem(session.GetProblem())}
}

// CreateKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) CreateKey(
	ctx context.Context, request *keyforgev1.CreateKeyRequest,
) (*keyforgev1.CreateKeyResponse, error) {
	return serveSessionRequest(ctx, s, request, s.createKey, serviceClient.CreateKey)
}

func (s *server) createKey(
	ctx context.Context, request *keyforgev1.CreateKeyRequest,
) (*keyforgev1.CreateKeyResponse, error) {
	owner, err := getOwner(ctx, request.GetVaultId())
	if err != nil {
		return nil, err
	}
	keyType, err := protocol.ParseKeyType(request.GetCurve(), request.GetScheme())
	if err != nil {
		return nil, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	// A ledger that has lost records must not issue a second key for the vault, even after it has regrown.
	view, err := s.checkPin(ctx, request.GetPin())
	if err != nil {
		return nil, err
	}
	var vault issuedVault
	if vault.Vault, err = view.GetOwnedVault(owner); err != nil {
		return nil, err
	}
	if vault.IsIssued() {
		vault, err = s.readVault(ctx, owner.VaultID, request.GetPin())
	} else if ambiguity := vaultid.CheckUnambiguous(owner.VaultID); ambiguity != nil {
		// An earlier release may have issued the key, and view may be stale.
		vault, err = s.readVault(ctx, owner.VaultID, request.GetPin())
		if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Reason == refusal.NotFound {
			err = refusal.New(refusal.InvalidArgument, "%v", ambiguity)
		}
	} else {
		vault, err = s.waitForSession(ctx, owner, request.GetPin(), func(ctx context.Context) error {
			return s.Backend.CreateKey(ctx, getCaller(ctx).key, owner, keyType, request.GetLowPriority())
		})
	}
	if err != nil {
		return nil, err
	}
	if vault.Closing.State == state.VaultClosed {
		return nil, refusal.New(refusal.Rejected, "vault %q is closed, and never gets another key", owner.VaultID)
	}
	if vault.Curve != keyType.Curve {
		return nil, refusal.New(refusal.CurveConflict, "vault %q has a key on curve %s, not %s; a vault has one key forever",
			owner.VaultID, vault.Curve, keyType.Curve)
	}
	if vault.Scheme != keyType.Scheme {
		return nil, refusal.New(refusal.CurveConflict, "vault %q has a key with scheme %s, not %s; a vault has one key "+
			"forever", owner.VaultID, vault.Scheme, keyType.Scheme)
	}
	if err := s.waitForVaultShares(ctx, vault.view, false, vault.Vault); err != nil {
		return nil, err
	}
	key, certificate, err := s.presentCertifiedKey(ctx, vault, request.GetQuery(), request.GetPin())
	return &keyforgev1.CreateKeyResponse{Key: key, Certificate: certificate, Ledger: vault.proof}, err
}

// GetKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetKey(ctx context.Context, request *keyforgev1.GetKeyRequest) (*keyforgev1.GetKeyResponse, error) {
	vault, err := s.readVault(ctx, request.GetVaultId(), request.GetPin())
	if err != nil {
		return nil, err
	}
	key, certificate, err := s.presentCertifiedKey(ctx, vault, request.GetQuery(), request.GetPin())
	return &keyforgev1.GetKeyResponse{Key: key, Certificate: certificate, Ledger: vault.proof}, err
}

// GetKeys implements keyforgev1.KeyforgeServiceHandler.
func (s *server) GetKeys(
	ctx context.Context, request *keyforgev1.GetKeysRequest,
) (_ *keyforgev1.GetKeysResponse, err error) {
	lookups := request.GetLookups()
	if len(lookups) > apilink.MaxLookupCount {
		return nil, refusal.New(refusal.InvalidArgument, "lookups has %d elements, expected at most %d", len(lookups),
			apilink.MaxLookupCount)
	}
	owners := make([]log.Owner, len(lookups))
	for index, lookup := range lookups {
		if owners[index], err = getOwner(ctx, lookup.GetVaultId()); err != nil {
			return nil, err
		}
	}
	read, err := s.readVaults(ctx, request.GetPin(), owners...)
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.GetKeysResponse{Results: make([]*keyforgev1.KeyResult, len(lookups)), Ledger: read.proof}
	certificates := make([]*keyforgev1.KeyCertificate, len(lookups))
	for index, lookup := range lookups {
		vault := read.vaults[index]
		result := &keyforgev1.KeyResult{NotFound: !vault.IsIssued()}
		if vault.IsIssued() {
			query := &keyforgev1.KeyQuery{Certificate: lookup.GetQuery().GetCertificate(),
				CachedLedgerIndex: lookup.GetQuery().GetCachedLedgerIndex()}
			if result.Key, result.Certificate, err = s.presentKey(ctx, read.view, vault, query); err != nil {
				return nil, err
			}
		}
		if err := addResponsePart(ctx, result); err != nil {
			return nil, err
		}
		response.Results[index], certificates[index] = result, result.Certificate
	}
	return response, s.certifyKeys(ctx, request.GetPin(), read.proof, certificates...)
}

// ReshareKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ReshareKey(
	ctx context.Context, request *keyforgev1.ReshareKeyRequest,
) (*keyforgev1.ReshareKeyResponse, error) {
	return serveSessionRequest(ctx, s, request,
		func(ctx context.Context, request *keyforgev1.ReshareKeyRequest) (*keyforgev1.ReshareKeyResponse, error) {
			vault, err := s.readVault(ctx, request.GetVaultId(), request.GetPin())
			if err != nil {
				return nil, err
			}
			if current := len(vault.Generations) - 1; int(request.GetGeneration()) > current {
				return nil, refusal.New(refusal.InvalidArgument, "generation is %d, but the current generation of vault %q is %d",
					request.GetGeneration(), request.GetVaultId(), current)
			}
			owner, before := vault.Owner, vault
			vault, err = s.waitForSession(ctx, owner, request.GetPin(), func(ctx context.Context) error {
				return s.runReshare(ctx, before.view, before.Vault, request)
			})
			if err != nil {
				return nil, err
			}
			key, certificate, err := s.presentCertifiedKey(ctx, vault, request.GetQuery(), request.GetPin())
			return &keyforgev1.ReshareKeyResponse{Key: key, Certificate: certificate, Ledger: vault.proof}, err
		}, serviceClient.ReshareKey)
}

// ListKeys implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ListKeys(
	ctx context.Context, request *keyforgev1.ListKeysRequest,
) (*keyforgev1.ListKeysResponse, error) {
	tenant, tenantErr := getTenant(ctx)
	pageSize, sizeErr := parsePageSize(request.GetPageSize())
	if err := cmp.Or(tenantErr, sizeErr); err != nil {
		return nil, err
	}
	view, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	vaults, err := view.ListVaults(tenant, request.GetAfterVaultId(), pageSize+1)
	if err != nil {
		return nil, err
	}
	page := vaults[:min(len(vaults), pageSize)]
	proof, err := s.proveVaults(ctx, view, request.GetPin(), page...)
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.ListKeysResponse{HasMore: len(vaults) > pageSize, Ledger: proof}
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && call.RequestHeader().Get(apilink.SummaryHeader) != "" {
		for _, vault := range page {
			response.Keys = append(response.Keys, &keyforgev1.Key{VaultId: vault.Owner.VaultID,
				LedgerIndex: vault.GetCurrentGeneration().IssueIndex, State: view.GetVaultState(vault).String()})
		}
		return response, nil
	}
	for _, vault := range page {
		key, certificate, err := s.presentKey(ctx, view, vault, &keyforgev1.KeyQuery{Certificate: request.GetCertificate()})
		if err == nil {
			err = addResponsePart(ctx, &keyforgev1.KeyResult{Key: key, Certificate: certificate})
		}
		switch {
		case err != nil:
			return nil, err
		case key != nil:
			response.Keys = append(response.Keys, key)
		default:
			response.Certificates = append(response.Certificates, certificate)
		}
	}
	return response, s.certifyKeys(ctx, request.GetPin(), proof, response.Certificates...)
}

func (s *server) presentCertifiedKey(
	ctx context.Context, vault issuedVault, query *keyforgev1.KeyQuery, pin *keyforgev1.Pin,
) (*keyforgev1.Key, *keyforgev1.KeyCertificate, error) {
	key, certificate, err := s.presentKey(ctx, vault.view, vault.Vault, query)
	return key, certificate, cmp.Or(err, s.certifyKeys(ctx, pin, vault.proof, certificate))
}

// presentKey returns the current generation in the form that query selects, or nothing if the caller has it.
func (s *server) presentKey(
	ctx context.Context, view *ledger.View, vault *state.Vault, query *keyforgev1.KeyQuery,
) (*keyforgev1.Key, *keyforgev1.KeyCertificate, error) {
	// Both caches describe only open vaults.
	generation, isOpen := vault.GetCurrentGeneration(), view.GetVaultState(vault) == state.VaultOpen
	if isOpen && query.GetCachedLedgerIndex() == generation.IssueIndex {
		return nil, nil, nil
	}
	if rendered, found := s.renderedKeys.Get(generation.IssueIndex); found && isOpen && !query.GetCertificate() {
		return rendered, nil, nil
	}
	key, err := view.GetKey(generation)
	if err != nil {
		return nil, nil, err
	}
	if query.GetCertificate() {
		salt := s.deriveSalt(vault.Owner)
		certificate := &keyforgev1.KeyCertificate{VaultId: vault.Owner.VaultID, LedgerIndex: generation.IssueIndex,
			VaultSalt: salt[:], State: view.GetVaultState(vault).String(),
			SessionDescriptor: wire.Append(make([]byte, 0, 4<<10), key.Descriptor), Record: wire.Append(make([]byte, 0, 9<<10),
				key.Record)}
		if key.Descriptor.NeedsOrigin() {
			origin, err := view.GetKey(vault.Generations[0])
			if err != nil {
				return nil, nil, err
			}
			certificate.OriginDescriptor, certificate.OriginRecord = wire.Encode(origin.Descriptor), wire.Encode(origin.Record)
		}
		if query.GetCredentials() {
			certificate.Credentials, err = encodeCredentials(view, listCredentialIDs(key.Descriptor))
		}
		return nil, certificate, err
	}
	rendered, err := renderKey(view, vault, key)
	if err == nil && isOpen {
		s.renderedKeys.Add(generation.IssueIndex, rendered)
	}
	return rendered, nil, err
}

func renderKey(view *ledger.View, vault *state.Vault, key *query.Key) (*keyforgev1.Key, error) {
	session, err := protocol.NewSession(key.Descriptor)
	if err != nil {
		return nil, err
	}
	commitments, err := session.ListPublicCommitments(key.Record)
	if err != nil {
		return nil, err
	}
	rendered := &keyforgev1.Key{VaultId: vault.Owner.VaultID, Curve: session.Curve.String(),
		Scheme: session.Scheme.String(), PublicKey: hex.EncodeToString(key.Record.PublicKey),
		Threshold: uint32(session.Threshold), LedgerIndex: key.Session.CloseIndex, Generation: session.Generation,
		SessionId: session.SessionID.String(), Disputed: key.Record.Dispute != nil, State: view.GetVaultState(vault).String(),
		Pinned: session.Pin != protocol.Digest{}}
	for _, member := range session.Members {
		rendered.Committee = append(rendered.Committee, view.Registry.Operators[member.Operator].Name)
	}
	for dealer := range key.Record.GetQualified().All() {
		rendered.Qualified = append(rendered.Qualified, uint32(dealer))
	}
	for _, point := range commitments {
		rendered.Commitments = append(rendered.Commitments, hex.EncodeToString(point))
	}
	return rendered, nil
}

// CheckKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) CheckKey(
	ctx context.Context, request *keyforgev1.CheckKeyRequest,
) (*keyforgev1.CheckKeyResponse, error) {
	return serveOnLeader(ctx, s, request, s.checkKey, serviceClient.CheckKey)
}

func (s *server) checkKey(
	ctx context.Context, request *keyforgev1.CheckKeyRequest,
) (*keyforgev1.CheckKeyResponse, error) {
	nonce := request.GetNonce()
	if len(nonce) > len(protocol.Digest{}) {
		return nil, refusal.New(refusal.InvalidArgument, "nonce has %d bytes, expected at most %d", len(nonce),
			len(protocol.Digest{}))
	}
	found, err := s.readVault(ctx, request.GetVaultId(), nil)
	if err != nil {
		return nil, err
	}
	result, err := s.Backend.CheckKey(ctx, found.Owner, nonce)
	if err != nil {
		return nil, err
	}
	generation, view := result.Generation, s.Backend.GetView()
	vault, err := view.GetVault(found.Hash)
	if err != nil {
		return nil, err
	}
	if _, err := s.provePrefix(ctx, view, vault.Generations[generation].IssueIndex+1, nil); err != nil {
		return nil, err
	}
	session, err := view.GetSession(vault.Generations[generation].OpenIndex)
	if err != nil {
		return nil, err
	}
	response := &keyforgev1.CheckKeyResponse{VaultId: request.GetVaultId(), Generation: generation,
		Threshold: uint32(s.Genesis.Threshold)}
	if len(nonce) > 0 {
		response.Salt = result.Salt[:]
	}
	for sliceIndex, member := range session.Members {
		index, operator := protocol.Index(sliceIndex+1), view.Registry.Operators[member.Operator]
		holder := &keyforgev1.Holder{Index: uint32(index), Operator: operator.Name,
			Result: keyforgev1.HolderResult_HOLDER_RESULT_NO_RESPONSE}
		switch {
		case operator.Status == state.StatusEjected:
			holder.Result = keyforgev1.HolderResult_HOLDER_RESULT_EJECTED
		case operator.Status == state.StatusRetired:
			holder.Result = keyforgev1.HolderResult_HOLDER_RESULT_RETIRED
		case result.Proved.Contains(index):
			holder.Result = keyforgev1.HolderResult_HOLDER_RESULT_PROVED
			response.ProvedCount++
			if len(nonce) > 0 {
				holder.Proof = wire.Encode(result.Proofs[index])
			}
		case result.Failed.Contains(index):
			holder.Result = keyforgev1.HolderResult_HOLDER_RESULT_FAILED
		}
		response.Holders = append(response.Holders, holder)
	}
	return response, nil
}
