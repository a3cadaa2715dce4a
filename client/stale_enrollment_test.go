package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// canceledEnrollmentService is a referee whose ledger has canceled enrollment 1, which its reads still show as pending.
type canceledEnrollmentService struct {
	*scriptedService
	status *SpendingKeyStatus
	// isAlwaysStale keeps the reads stale after the first request.
	isAlwaysStale bool
	sequences     []uint64
}

func (s *canceledEnrollmentService) GetSpendingKey(
	context.Context, *keyforgev1.GetSpendingKeyRequest,
) (*SpendingKeyStatus, error) {
	status := proto.CloneOf(s.status)
	if !s.isAlwaysStale && slices.Equal(s.sequences, []uint64{1}) {
		status.PendingKey, status.PendingRecoveryKey = "", ""
	}
	return status, nil
}

func (s *canceledEnrollmentService) EnrollSpendingKey(
	_ context.Context, request *keyforgev1.EnrollSpendingKeyRequest,
) (*keyforgev1.EnrollSpendingKeyResponse, error) {
	s.sequences = append(s.sequences, request.GetSequence())
	if request.GetSequence() == 2 {
		return new(keyforgev1.EnrollSpendingKeyResponse), nil
	}
	rejection := connect.NewError(connect.CodeFailedPrecondition, errors.New("sequence is 1, expected 2"))
	rejection.AddDetail(protocoltest.Require(connect.NewErrorDetail(
		&keyforgev1.ErrorDetail{Reason: keyforgev1.Reason_REASON_REJECTED})))
	return nil, rejection
}

func TestStaleStatusDoesNotSuppressARepeatedEnrollment(t *testing.T) {
	for _, c := range []struct {
		isAlwaysStale     bool
		expectedSequences []uint64
		expectedErr       error
	}{{false, []uint64{1, 2}, nil}, {true, []uint64{1}, ErrVerification}} {
		f := newForgeryFixture(t)
		service := &canceledEnrollmentService{scriptedService: &f.scriptedService, isAlwaysStale: c.isAlwaysStale,
			status: &SpendingKeyStatus{Tenant: ledgertest.Tenant, Sequence: 1, SupportsRecoveryKey: true,
				PendingKey: formatPublicKey(ownSpendingKey), PendingRecoveryKey: formatPublicKey(ownRecoveryKey),
				TenantSalt: f.GetView().DeriveTenantSalt(ledgertest.Tenant).String()}}
		for _, link := range f.client.replicas.links {
			link.Service, link.hedgedService = service, service
		}
		if err := f.enrollOwnKeys(t.Context()); !errors.Is(err, c.expectedErr) ||
			!slices.Equal(service.sequences, c.expectedSequences) {
			t.Errorf("the submitted sequences are %v and the error is %v, expected %v and %v", service.sequences, err,
				c.expectedSequences, c.expectedErr)
		}
	}
}
