package client

import (
	"context"
	"errors"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// lateCancellationService rejects a cancellation, and shows the status next from then on.
type lateCancellationService struct {
	chainService
	next *SpendingKeyStatus
}

func (s *lateCancellationService) CancelEnrollment(
	ctx context.Context, _ *keyforgev1.CancelEnrollmentRequest,
) (*keyforgev1.CancelEnrollmentResponse, error) {
	s.status = s.next
	_, rejection := new(canceledEnrollmentService).EnrollSpendingKey(ctx, nil)
	return nil, rejection
}

func TestCancellationFailsOnceTheEnrollmentIsActive(t *testing.T) {
	pending := &SpendingKeyStatus{Sequence: 2, ActiveKey: "01", PendingKey: "02"}
	chain := &SpendingKeyStatus{Sequence: 2, ActiveKey: "02", RecoveryKey: "03", ChainStartIndex: 9}
	for name, c := range map[string]struct {
		previous, next *SpendingKeyStatus
		expectedErr    error
	}{
		"canceled by another client": {pending, &SpendingKeyStatus{Sequence: 2, ActiveKey: "01"}, nil},
		"activated meanwhile":        {pending, &SpendingKeyStatus{Sequence: 2, ActiveKey: "02"}, ErrConflict},
		"chain started meanwhile":    {pending, chain, ErrConflict},
		"chain started earlier":      {chain, chain, ErrConflict},
	} {
		f := newForgeryFixture(t)
		service := &lateCancellationService{chainService{&f.scriptedService, c.previous}, c.next}
		for _, link := range f.client.replicas.links {
			link.Service, link.hedgedService = service, service
		}
		if _, err := f.client.CancelEnrollment(t.Context(), nil); !errors.Is(err, c.expectedErr) {
			t.Errorf("%s: the error is %v, expected %v", name, err, c.expectedErr)
		}
	}
}
