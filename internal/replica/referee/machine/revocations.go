package machine

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// Most records name no certificate, so the leader checks state.Command.CallerKey. It has applied every entry of
// earlier terms, and commands apply in the order of their proposals. So the check holds at the command's ledger index,
// unless the leader has proposed a revocation that it has not applied. The command then waits for that result.

// proposedRevocation is a revocation of a certificate of tenant, whose result is pending.
type proposedRevocation struct {
	tenant string
	// continuations repeat the proposals that wait for the result.
	continuations []func()
}

// CheckCertificate returns a refusal if key is that of a tenant's revoked certificate.
func CheckCertificate(registry *state.Registry, key signature.PublicKey) error {
	if tenant := registry.FindTenantByKey(key); tenant != nil && tenant.IsRevoked {
		return refusal.New(refusal.Unauthenticated, "the certificate of tenant %s is revoked", tenant.Name)
	}
	return nil
}

// HasRevocation reports whether a record of the commit has revoked a tenant's certificate.
func (c Committed) HasRevocation() bool {
	return slices.ContainsFunc(c.Results, func(result state.Result) bool {
		return record.GetRevokedTenant(result.Command.Body) != ""
	})
}

// findRevocation returns a pending revocation that may concern the certificate with key, or nil.
func (r *Router) findRevocation(key signature.PublicKey) *proposedRevocation {
	for _, revocation := range r.revocations {
		if tenant := r.getView().Registry.FindTenantByKey(key); tenant != nil && tenant.Name == revocation.tenant {
			return revocation
		}
	}
	return nil
}

// trackRevocation returns the function to call with the result of the proposal of body.
func (c *Scope) trackRevocation(body record.Body) (finish func()) {
	tenant, r := record.GetRevokedTenant(body), c.router
	if tenant == "" {
		return func() {}
	}
	revocation := &proposedRevocation{tenant: tenant}
	r.revocations = append(r.revocations, revocation)
	return func() {
		r.revocations = slices.DeleteFunc(r.revocations, func(other *proposedRevocation) bool { return other == revocation })
		for _, continuation := range revocation.continuations {
			c.Defer(continuation)
		}
	}
}
