package apiserver

import (
	"bytes"
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// submitWithApproval calls submit with the approval of a closing or a redraw, or with nil for one by a key of the
// tenant's pending chain in view: the certificate alone suffices until the enrollment delay ends, and a program must
// work unchanged before and after that. If the delay has ended since view, it calls submit again with approval.
func (s *server) submitWithApproval(
	view *ledger.View, tenant string, approval *protocol.SpendingSignature, submit func(*protocol.SpendingSignature) error,
) error {
	if approval == nil {
		return submit(nil)
	}
	enrollment, err := view.GetEnrollment(tenant)
	if err != nil {
		return err
	}
	if len(enrollment.PendingRecoveryKey) > 0 &&
		(bytes.Equal(approval.Key, enrollment.PendingRecoveryKey) || bytes.Equal(approval.Key, enrollment.Pending.Key)) {
		submitErr := submit(nil)
		if !isRejection(submitErr) {
			return submitErr
		}
		if enrollment, err = s.Backend.GetView().GetEnrollment(tenant); err != nil || enrollment.Chain == nil {
			return cmp.Or(err, submitErr)
		}
	}
	return submit(approval)
}
