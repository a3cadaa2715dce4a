package state

import (
	"bytes"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// prepareCertificateApproval applies a verified Enroll by an identity key that the tenant does not have yet, so that
// adding that key will not suspend the credential. The identity key must sign: with the credential's signature alone,
// administrators could approve their victim's certificate for a credential of their own. No current certificate signs
// the record, so it changes neither the credential nor the other identities' right to cancel.
func prepareCertificateApproval(view *View, e *record.Enroll, enrollment *Enrollment) (mutation, error) {
	credential, key := *enrollment.Active, e.Identity.Key
	switch {
	case len(key) != len(signature.PublicKey{}) || bytes.Equal(key, credential.Key):
		return nil, newRejection(ErrInvalid, "certificate key %x must be Ed25519 and differ from the spending key", key)
	case view.Registry.FindTenantByKey(signature.PublicKey(key)) != nil:
		return nil, newRejection(ErrInvalid, "certificate key %x belongs to another tenant", key)
	case view.Registry.IsSuspended(enrollment):
		return nil, newRejection(ErrInvalid, "the tenant has a new certificate; use it to enroll spending key %x again",
			credential.Key)
	case enrollment.IsPendingEndorsed: // An approval discards that, which a leaked copy of the spending key must not.
		return nil, newRejection(ErrInvalid, "spending key %x is pending; wait for it, or run `keyforge spending-key "+
			"cancel` first", enrollment.Pending.Key)
	case e.IsDelayed || !bytes.Equal(e.Credential.Key, credential.Key):
		return nil, newRejection(ErrInvalid, "key %x is not the identity key of tenant %q", key, e.ID.Tenant)
	}
	approved := Tenant{}
	approved.Name, approved.Key = e.ID.Tenant, signature.PublicKey(key)
	credential.Identities = slices.Clone(credential.Identities)
	if view.Registry.FindApprovedKey(enrollment) != nil {
		credential.Identities = credential.Identities[:len(credential.Identities)-1]
	}
	credential.Identities = append(credential.Identities, approved)
	return func(t *transaction) { t.putEnrollment(&Enrollment{ID: e.ID, Active: &credential}) }, nil
}

// FindApprovedKey returns the identity key that the active credential approved and the tenant still lacks, or nil.
func (r *Registry) FindApprovedKey(enrollment *Enrollment) []byte {
	identities := enrollment.Active.Identities
	if key := identities[len(identities)-1].Key; r.FindIdentity(enrollment.ID.Tenant, key[:]) == nil {
		return key[:]
	}
	return nil
}
