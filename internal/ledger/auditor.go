package ledger

import (
	"maps"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// Auditor is an identity key that may read the ledger, the verdicts and the status. It has the fields of a Tenant.
type Auditor Tenant

// FindAuditorByKey returns the auditor with an identity key, revoked or not, or nil.
func (r *Registry) FindAuditorByKey(key signature.PublicKey) *Auditor { return r.auditorsByKey[key] }

// findAuditorByName does not depend on map order, because a name is never reused.
func (r *Registry) findAuditorByName(name string) *Auditor {
	for _, auditor := range r.auditorsByKey {
		if auditor.Name == name {
			return auditor
		}
	}
	return nil
}

func prepareAddAuditor(view *View, a *record.AddAuditor) (mutation, error) {
	switch err := protocol.ValidateName("auditor name", a.Name); {
	case err != nil:
		return nil, newRejection(ErrInvalid, "%v", err)
	case !view.HasVersion3Rules():
		return nil, newRejection(ErrInvalid, "an auditor needs protocol version 3")
	}
	if existing := view.Registry.findAuditorByName(a.Name); existing != nil {
		if *existing == (Auditor{Party: a.Party}) {
			return nil, newRejection(ErrAlreadyApplied, "auditor %s has this key", a.Name)
		}
		return nil, newRejection(ErrDuplicate, "an auditor named %s exists or was revoked; choose a new name", a.Name)
	}
	if err := view.Registry.checkNewIdentity(a.Key); err != nil {
		return nil, err
	}
	return func(t *transaction) { t.putAuditor(&Auditor{Party: a.Party}) }, nil
}

func prepareRevokeAuditor(view *View, r *record.RevokeAuditor) (mutation, error) {
	switch auditor := view.Registry.findAuditorByName(r.Name); {
	case auditor == nil:
		return nil, newRejection(ErrUnknownTarget, "no auditor is named %q", r.Name)
	case auditor.IsRevoked:
		return nil, newRejection(ErrAlreadyApplied, "auditor %s is revoked", r.Name)
	default:
		return func(t *transaction) { t.putAuditor(&Auditor{Party: auditor.Party, IsRevoked: true}) }, nil
	}
}

func (t *transaction) putAuditor(auditor *Auditor) {
	t.writeRow(tableAuditors.newKey(auditor.Key[:]), (*Tenant)(auditor))
	registry := t.editRegistry()
	registry.auditorsByKey = maps.Clone(registry.auditorsByKey)
	registry.auditorsByKey[auditor.Key] = auditor
}

func (v *View) loadAuditors() error {
	v.Registry.auditorsByKey = map[signature.PublicKey]*Auditor{}
	return scanTable(v, tableAuditors, func(row *Tenant) { v.Registry.auditorsByKey[row.Key] = (*Auditor)(row) })
}
