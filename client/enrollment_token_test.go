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
