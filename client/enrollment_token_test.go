package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// tokenService rejects every enrollment, and changes its token after the first.
type tokenService struct {
	chainService
	receivedTokens []string
}

func (s *tokenService) EnrollSpendingKey(
	ctx context.Context, request *keyforgev1.EnrollSpendingKeyRequest,
) (*keyforgev1.EnrollSpendingKeyResponse, error) {
	s.receivedTokens = append(s.receivedTokens, request.GetEnrollmentToken())
	s.status = &SpendingKeyStatus{EnrollmentToken: "second"}
	return new(canceledEnrollmentService).EnrollSpendingKey(ctx, request)
}

func TestEnrollmentIsResentOnlyWithANewToken(t *testing.T) {
	f := newForgeryFixture(t)
	service := &tokenService{chainService: chainService{&f.scriptedService, &SpendingKeyStatus{EnrollmentToken: "first"}}}
	for _, link := range f.client.replicas.links {
		link.Service, link.hedgedService = service, service
	}
	err := f.client.submitEnrollment(t.Context(), "alice", 1, nil, f.client.getIdentity(),
		protocoltest.NewKey("spending").GetSigner())
	if expected := []string{"first", "second"}; !errors.Is(err, ErrConflict) ||
		!slices.Equal(service.receivedTokens, expected) {
		t.Fatalf("the tokens are %q and the error is %v, expected %q and ErrConflict", service.receivedTokens, err, expected)
	}
}

// previousApprovalService confirms any certificate key under the current sequence, like a leader of 36c4681.
type previousApprovalService struct {
	chainService
	// token is that of an upgraded leader, which is deposed before the first enrollment arrives.
	token string
}

func (s *previousApprovalService) GetSpendingKey(
	_ context.Context, request *keyforgev1.GetSpendingKeyRequest,
) (*SpendingKeyStatus, error) {
	if request.GetOnlyEnrollmentToken() && s.token != "" {
		return &SpendingKeyStatus{EnrollmentToken: s.token}, nil
	}
	return s.status, nil
}

func (s *previousApprovalService) EnrollSpendingKey(
	_ context.Context, request *keyforgev1.EnrollSpendingKeyRequest,
) (*keyforgev1.EnrollSpendingKeyResponse, error) {
	s.token = ""
	if request.GetSequence() > s.status.GetSequence() {
		s.status = &SpendingKeyStatus{Tenant: s.status.GetTenant(), Sequence: request.GetSequence(),
			ActiveKey: s.status.GetActiveKey(), ApprovedCertificateKey: Hex(request.GetIdentity().GetKey()).String()}
	}
	return new(keyforgev1.EnrollSpendingKeyResponse), nil
}

func TestApprovalIsRecordedByALeaderOfThePreviousRelease(t *testing.T) {
	for _, token := range []string{"", "deposed-leader"} {
		f := newForgeryFixture(t)
		service := &previousApprovalService{chainService{&f.scriptedService,
			&SpendingKeyStatus{Tenant: "alice", Sequence: 1, ActiveKey: formatPublicKey(ownSpendingKey)}}, token}
		for _, link := range f.client.replicas.links {
			link.Service, link.hedgedService = service, service
		}
		status, err := f.client.ApproveCertificate(t.Context(), foreignKey, ownSpendingKey)
		if err != nil || status.GetApprovedCertificateKey() != formatPublicKey(foreignKey) {
			t.Errorf("token %q: the status is %v with error %v, expected an approval", token, status, err)
		}
	}
}
