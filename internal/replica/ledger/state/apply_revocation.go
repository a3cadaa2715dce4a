package state

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// prepareRevokeTenant accepts a name in place of a key, from protocol version 3, only if it has had one key.
func prepareRevokeTenant(view *View, r *record.RevokeTenant) (mutation, error) {
	active := view.Registry.listActiveTenantKeys(r.Name)
	if len(active) == 0 && view.Registry.HasTenant(r.Name) {
		return nil, newRejection(ErrAlreadyApplied, "every key of tenant %s is already revoked", r.Name)
	} else if len(active) == 0 {
		return nil, newRejection(ErrUnknownTarget, "no active tenant is named %q", r.Name)
	}
	tenant := view.Registry.FindTenantByKey(active[0])
	isReplacedKey := func(other *Tenant) bool { return other.Name == r.Name && other.Key != tenant.Key }
	if view.Rules.RotatesTenantKeys && slices.ContainsFunc(view.Registry.ListTenants(), isReplacedKey) {
		return nil, newRejection(ErrStale, "tenant %s has had several keys, and this revocation names none; "+
			"sign a new one with --key", r.Name)
	}
	return prepareRevocation(view, tenant)
}

func prepareRevokeTenantKey(view *View, r *record.RevokeTenantKey) (mutation, error) {
	switch tenant := view.Registry.FindTenantByKey(r.Key); {
	case !view.Rules.RotatesTenantKeys:
		return nil, newRejection(ErrInvalid, "a revocation that names a key needs protocol version 3")
	case tenant == nil || tenant.Name != r.Name:
		return nil, newRejection(ErrUnknownTarget, "no tenant named %q has key %s", r.Name, r.Key)
	case tenant.IsRevoked:
		return nil, newRejection(ErrAlreadyApplied, "key %s of tenant %s is already revoked", r.Key, r.Name)
	default:
		return prepareRevocation(view, tenant)
	}
}

// prepareRevocation also cancels the tenant's pending enrollment, which the revoked certificate may have requested.
func prepareRevocation(view *View, tenant *Tenant) (mutation, error) {
	enrollment, err := view.GetEnrollment(tenant.Name)
	return func(t *transaction) {
		t.putTenant(&Tenant{Party: tenant.Party, IsRevoked: true})
		if view.Rules.CancelsSupersededEnrollments {
			t.cancelEnrollment(enrollment)
		}
	}, err
}
