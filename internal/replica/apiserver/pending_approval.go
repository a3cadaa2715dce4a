package apiserver

import (
	"bytes"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// parseApproval is parseOptionalSignature for the approval of a closing or a redraw. It returns nil for one by a key
// of the tenant's pending chain: the certificate alone suffices until the enrollment delay ends, and a program must
// work unchanged before and after that.
func parseApproval(
	view *ledger.View, tenant string, source *keyforgev1.SpendingSignature, name string,
) (*protocol.SpendingSignature, error) {
	approval, err := parseOptionalSignature(source, name)
	if approval == nil || err != nil {
		return nil, err
	}
	enrollment, err := view.GetEnrollment(tenant)
	if err != nil || len(enrollment.PendingRecoveryKey) > 0 &&
		(bytes.Equal(approval.Key, enrollment.PendingRecoveryKey) || bytes.Equal(approval.Key, enrollment.Pending.Key)) {
		return nil, err
	}
	return approval, nil
}
