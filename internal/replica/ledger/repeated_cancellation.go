package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// IsRepeatedCancellation reports whether c is validly signed and names the tenant's latest enrollment, which was
// discarded during its delay. Without a complete audit index, it searches only the last auditlog.PageSpan entries.
func (v *View) IsRepeatedCancellation(c *record.CancelEnrollment) (isDiscarded bool, err error) {
	enrollment, err := v.GetEnrollment(c.ID.Tenant)
	if err != nil || enrollment.ID != c.ID || enrollment.Pending != nil || enrollment.Chain != nil ||
		!v.mayCancel(enrollment, c.Signature.Key) ||
		c.Signature.VerifyDigest(c.ID.ComputeCancellationDigest(v.Genesis.ClusterID)) != nil {
		return false, err
	}
	// No vault has this public key, so the filter selects no authorization.
	filter := &auditlog.Filter{PublicKey: []byte{0}, Tenant: c.ID.Tenant, IncludesEnrollments: true}
	var index uint64
	if v.auditIndexSize < v.Size {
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
