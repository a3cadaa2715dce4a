package apiserver

import (
	"cmp"
	"context"
	"net/http"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// caller is the authenticated origin of a request.
type caller struct {
	key signature.PublicKey
	// tenant is empty for an auditor or an archivist, and for an administrator that is not a tenant.
	tenant          string
	isAdministrator bool
	isAuditor       bool
	isArchivist     bool
	// isForwarded is set if another replica relays the request.
	isForwarded bool
}

type callerContextKey struct{}

func getCaller(ctx context.Context) caller { return ctx.Value(callerContextKey{}).(caller) }

func (s *server) authenticateRequest(request *http.Request) (caller, error) {
	key, err := identity.GetPeerKey(*request.TLS)
	if err != nil {
		return caller{}, refusal.New(refusal.Unauthenticated, "client certificate: %v", err)
	}
	origin := caller{key: key, isForwarded: s.hasCurrentKey(listReferees, key)}
	if origin.isForwarded {
		if err := origin.key.UnmarshalText([]byte(request.Header.Get(callerHeader))); err != nil {
			return caller{}, refusal.New(refusal.Unauthenticated, "header %s: %v", callerHeader, err)
		}
	}
	view := s.Backend.GetView()
	refusalErr, isTenant := s.resolveCaller(&origin, view), view.Registry.FindTenantByKey(origin.key) != nil
	if refusalErr == nil || isTenant && acceptsRevokedTenant(request.URL.Path) {
		return origin, nil
	}
	if _, isCertified := s.certifiedRevocations.Load(origin.key); isCertified && isTenant {
		return origin, refusalErr
	}
	if !s.unknownKeys.Allow() {
		return caller{}, &refusal.Error{Reason: refusal.Overloaded, RetryAfter: callerRetryDelay,
			Message: "this replica does not know the client certificate, and receives too many such requests to check them all"}
	}
	if isTenant { // A revocation is permanent, and so needs no read barrier.
		if err := s.certifyLedger(request.Context()); err != nil {
			return caller{}, err
		}
		s.certifiedRevocations.Store(origin.key, true)
		return origin, refusalErr
	}
	if s.isRemovedSubmitter(request.URL.Path, origin.key) {
		return origin, nil
	}
	// The tenant may have been added by a record that this replica has not applied yet.
	if err := s.waitForReadBarrier(request.Context()); err != nil {
		return caller{}, err
	}
	if err := s.resolveCaller(&origin, s.Backend.GetView()); err != nil {
		return caller{}, cmp.Or(s.certifyLedger(request.Context()), s.Backend.CheckReadLease(), err)
	}
	return origin, nil
}

func listAdministrators(authority *protocol.Authority) []protocol.Party {
	return authority.Administrators
}

func listReferees(authority *protocol.Authority) []protocol.Party { return authority.Referees }

// hasCurrentKey reports whether the replica's authority lists key. If that conflicts with the ledger's, as after a
// recovery that has met an abandoned change, a key that the ledger has removed stays invalid.
func (s *server) hasCurrentKey(listParties func(*protocol.Authority) []protocol.Party, key signature.PublicKey) bool {
	hasKey := func(authority *protocol.Authority) bool { return protocol.ContainsParty(listParties(authority), key) }
	committed, followed := s.Backend.GetView().GetAuthority(), s.getAuthority()
	return hasKey(followed) && (hasKey(committed) || committed.FindLatest(hasKey) == nil || followed.Extends(committed))
}

// resolveCaller sets the rights that view grants to the caller's key, and fails if there are none.
func (s *server) resolveCaller(origin *caller, view *ledger.View) error {
	origin.isAdministrator, origin.tenant = s.hasCurrentKey(listAdministrators, origin.key), ""
	origin.isAuditor = view.Registry.HasRole(origin.key, state.RoleAuditor)
	origin.isArchivist = !origin.isAdministrator && view.Registry.HasRole(origin.key, state.RoleArchivist)
	tenant, observer := view.Registry.FindTenantByKey(origin.key), view.Registry.FindObserverByKey(origin.key)
	switch {
	case tenant != nil && !tenant.IsRevoked:
		origin.tenant = tenant.Name
	case origin.isAdministrator || origin.isAuditor || origin.isArchivist:
	case tenant != nil:
		return refusal.New(refusal.Unauthenticated, "the certificate of tenant %s is revoked", tenant.Name)
	case observer != nil:
		return refusal.New(refusal.Unauthenticated, "the certificate of %s %s is revoked", observer.Role, observer.Name)
	default:
		return refusal.New(refusal.Unauthenticated,
			"the client certificate's key %s is not that of a tenant or an administrator of this cluster", origin.key)
	}
	return nil
}

func getTenant(ctx context.Context) (string, error) {
	if tenant := getCaller(ctx).tenant; tenant != "" {
		return tenant, nil
	}
	return "", refusal.New(refusal.PermissionDenied,
		"this certificate is an administrator's or an auditor's, and vaults belong to tenants; use a tenant's profile")
}

// getOwner returns the caller's vault with this ID. No other function turns a request into a vault.
func getOwner(ctx context.Context, vaultID string) (log.Owner, error) {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return log.Owner{}, refusal.New(refusal.InvalidArgument, "%v", err)
	}
	tenant, err := getTenant(ctx)
	return log.Owner{Tenant: tenant, VaultID: vaultID}, err
}

// requireAuditor accepts auditors and administrators.
func requireAuditor(ctx context.Context) error {
	if origin := getCaller(ctx); !origin.isAdministrator && !origin.isAuditor {
		return refusal.New(refusal.PermissionDenied, "this method needs an administrator's certificate, or an auditor's")
	}
	return nil
}
