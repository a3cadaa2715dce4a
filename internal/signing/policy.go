package signing

import (
	"cmp"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/validity"
)

// Policy decides whether a holder uses its share for a request.
type Policy struct {
	Authority protocol.AuthoritySource
	WallClock func() time.Time
	// EnrollmentDelay is the holder's own setting. Zero selects protocol.DefaultEnrollmentDelay.
	EnrollmentDelay time.Duration
	// ReadObservedDelayStart returns when the holder learned of the delay with certifiedStart, or 0 if it did not while
	// the delay ran. If the read fails, CheckBranch must fail.
	ReadObservedDelayStart func(certifiedStart record.Timestamp) record.Timestamp
	// CheckBranch returns an error once the holder has seen conflicting certified checkpoints.
	CheckBranch func() error
}

// VerifyRequest returns the authorization in claim, if it is certified, signed, in force and for purpose.
func (p *Policy) VerifyRequest(
	claim *record.CertifiedEntry, purpose protocol.Purpose,
) (*protocol.Authorization, error) {
	certified, err := validity.VerifyCertified[*record.SpendingRequest](p.Authority, claim, record.CertificationQuorum)
	if err != nil {
		return nil, err
	}
	request := certified.GetBody()
	authorization := &request.Authorization
	if authorization.Purpose != purpose {
		return nil, fmt.Errorf("the authorization has purpose %d, expected %d", authorization.Purpose, purpose)
	}
	if request.DelayStart != 0 {
		delayStart := max(request.DelayStart, p.ReadObservedDelayStart(request.DelayStart))
		delayEnd := delayStart.ToTime().Add(cmp.Or(p.EnrollmentDelay, protocol.DefaultEnrollmentDelay))
		if p.WallClock().Before(delayEnd) {
			return nil, fmt.Errorf("this operator's enrollment_delay for the spending key ends at %s",
				record.NewTimestamp(delayEnd))
		}
	}
	digest := authorization.ComputeDigest(p.Authority.GetAuthority().Genesis.ClusterID)
	if err := cmp.Or(p.checkAuthorization(authorization), authorization.Signature.VerifyDigest(digest)); err != nil {
		return nil, err
	}
	return authorization, nil
}

// checkAuthorization repeats the checks of VerifyRequest whose result can change.
func (p *Policy) checkAuthorization(authorization *protocol.Authorization) error {
	return cmp.Or(p.CheckBranch(), authorization.CheckExpiry(p.WallClock()))
}
