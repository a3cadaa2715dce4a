package query

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// IsRepeatedLink reports whether e holds the highest link of its tenant's chain, which may be link 0.
func (v *View) IsRepeatedLink(e *record.ExtendChain) (bool, error) {
	enrollment, err := v.GetEnrollment(e.Chain.Root.Tenant)
	if err != nil || enrollment.Chain == nil {
		return false, err
	}
	link, current := e.Chain.GetHighestLink(), enrollment.Chain.GetHighestLink()
	return link.HasSameStatement(&current) &&
		(bytes.Equal(link.Signature, current.Signature) || e.Chain.VerifyLink(v.Genesis.ClusterID) == nil), nil
}

// IsRepeatedEnrollment reports whether e has the sequence of the tenant's latest enrollment, and names keys that are
// still pending or usable. One that could end a suspension at once repeats nothing. It checks no signature.
func (v *View) IsRepeatedEnrollment(e *record.Enroll) (bool, error) {
	enrollment, err := v.GetEnrollment(e.ID.Tenant)
	if err != nil || enrollment.ID != e.ID {
		return false, err
	}
	hasSameKeys := func(credential *state.SpendingCredential, recoveryKey protocol.SpendingKey) bool {
		return credential != nil && bytes.Equal(credential.Key, e.Credential.Key) &&
			(len(e.RecoveryKey) == 0 || bytes.Equal(recoveryKey, e.RecoveryKey))
	}
	if enrollment.Chain != nil {
		return hasSameKeys(enrollment.Active, enrollment.Chain.Root.RecoveryKey), nil
	}
	identity := v.Registry.FindIdentity(e.ID.Tenant, e.Identity.Key)
	if identity == nil { // An approval also discards a pending credential.
		return hasSameKeys(enrollment.Active, nil) && enrollment.Pending == nil && !v.Registry.IsSuspended(enrollment) &&
			len(e.Identity.Key) > 0 && bytes.Equal(v.Registry.FindApprovedKey(enrollment), e.Identity.Key), nil
	}
	if hasSameKeys(enrollment.Active, nil) {
		if !v.Registry.IsSuspended(enrollment) {
			return !identity.IsRevoked, nil
		}
		if requiresDelay, err := v.RequiresEnrollmentDelay(e); !requiresDelay || err != nil {
			return false, err
		}
	}
	return hasSameKeys(enrollment.Pending, enrollment.PendingRecoveryKey), nil
}

// IsRepeatedCancellation reports whether c is validly signed and names the tenant's latest enrollment, which was
// discarded during its delay. Without a complete audit index, it searches only the last auditlog.PageSpan entries.
func (v *View) IsRepeatedCancellation(c *record.CancelEnrollment) (isDiscarded bool, err error) {
	enrollment, err := v.GetEnrollment(c.ID.Tenant)
	if err != nil || enrollment.ID != c.ID || enrollment.Pending != nil || enrollment.Chain != nil ||
		!v.MayCancel(enrollment, c.Signature.Key) ||
		c.Signature.VerifyDigest(c.ID.ComputeCancellationDigest(v.Genesis.ClusterID)) != nil {
		return false, err
	}
	// No vault has this public key, so the filter selects no authorization.
	filter := &auditlog.Filter{PublicKey: []byte{0}, Tenant: c.ID.Tenant, IncludesEnrollments: true}
	var index uint64
	if v.AuditIndexSize < v.Size {
		index = v.Size - min(v.Size, auditlog.PageSpan)
	}
	const pageSize = 256
	for index < v.Size && err == nil {
		var events []*auditlog.Event
		events, index, err = v.ListAuditEvents(filter, index, pageSize)
		for _, event := range events {
			if event.Kind != auditlog.KindRecovery {
				isDiscarded = event.Sequence == c.ID.Sequence && (event.IsDelayed || event.Kind == auditlog.KindCancellation)
			}
		}
	}
	return isDiscarded && err == nil, err
}
