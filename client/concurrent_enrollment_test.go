package client

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
)

// racingEnrollmentService shows another host's pending enrollment after idleReadCount reads.
type racingEnrollmentService struct {
	*scriptedService
	salt                       string
	idleReadCount, submitCount int
}

func (s *racingEnrollmentService) GetSpendingKey(
	context.Context, *keyforgev1.GetSpendingKeyRequest,
) (*SpendingKeyStatus, error) {
	status := &SpendingKeyStatus{Tenant: ledgertest.Tenant, SupportsRecoveryKey: true, TenantSalt: s.salt}
	if s.idleReadCount--; s.idleReadCount < 0 {
		proto.Merge(status, &SpendingKeyStatus{Sequence: 1, PendingKey: formatPublicKey(ownSpendingKey),
			PendingRecoveryKey: formatPublicKey(foreignKey)})
	}
	return status, nil
}

func (s *racingEnrollmentService) EnrollSpendingKey(
	context.Context, *keyforgev1.EnrollSpendingKeyRequest,
) (*keyforgev1.EnrollSpendingKeyResponse, error) {
	s.submitCount++
	return new(keyforgev1.EnrollSpendingKeyResponse), nil
}

func TestKeepPendingDoesNotSupersedeAConcurrentEnrollment(t *testing.T) {
	for idleReadCount := range 2 {
		f := newForgeryFixture(t)
		service := &racingEnrollmentService{scriptedService: &f.scriptedService, idleReadCount: idleReadCount,
			salt: f.GetView().DeriveTenantSalt(ledgertest.Tenant).String()}
		for _, link := range f.client.replicas.links {
			link.Service, link.hedgedService = service, service
		}
		_, err := f.client.EnrollCredentials(t.Context(),
			Enrollment{SpendingKey: NewPrivateKey(ownSpendingKey), RecoveryKey: ownRecoveryKey.Public(), KeepPending: true})
		if !errors.Is(err, ErrConflict) || service.submitCount > 0 || f.client.GetTrustedChain() != nil {
			t.Errorf("after %d idle reads the error is %v with %d submissions, expected a conflict without one",
				idleReadCount, err, service.submitCount)
		}
	}
}
