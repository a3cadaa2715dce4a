package state

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func prepareAddTenantKey(view *View, a *record.AddTenantKey) (mutation, error) {
	active := view.Registry.listActiveTenantKeys(a.Name)
	switch {
	case !view.Rules.RotatesTenantKeys:
		return nil, newRejection(ErrInvalid, "a second key of a tenant needs protocol version 3")
	case slices.Contains(active, a.Key):
		return nil, newRejection(ErrAlreadyApplied, "tenant %s has this key", a.Name)
	case len(active) == 0:
		return nil, newRejection(ErrUnknownTarget, "no active tenant is named %q", a.Name)
	case len(active) > 1:
		return nil, newRejection(ErrDuplicate, "tenant %s has the two keys %s; revoke one first", a.Name, active)
	}
	if err := view.Registry.checkNewIdentity(a.Key); err != nil {
		return nil, err
	}
	return func(t *transaction) { t.putTenant(&Tenant{Party: a.Party}) }, nil
}

// listActiveTenantKeys returns the keys of a tenant name that are not revoked, in ascending order.
func (r *Registry) listActiveTenantKeys(name string) (keys []signature.PublicKey) {
	for _, tenant := range r.tenantsByKey {
		if tenant.Name == name && !tenant.IsRevoked {
			keys = append(keys, tenant.Key)
		}
	}
	slices.SortFunc(keys, func(a, b signature.PublicKey) int { return slices.Compare(a[:], b[:]) })
	return keys
}
