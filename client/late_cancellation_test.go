package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// lateCancellationService rejects a cancellation, and shows the status next from then on.
type lateCancellationService struct {
	chainService
	next      *SpendingKeyStatus
	sequences []uint64
}

func (s *lateCancellationService) CancelEnrollment(
	ctx context.Context, request *keyforgev1.CancelEnrollmentRequest,
) (*keyforgev1.CancelEnrollmentResponse, error) {
	s.status, s.sequences = s.next, append(s.sequences, request.GetSequence())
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
		"hidden by a stale status":   {&SpendingKeyStatus{Sequence: 1, ActiveKey: "01"}, pending, ErrConflict},
		"chain started meanwhile":    {pending, chain, ErrConflict},
		"chain started earlier":      {chain, chain, ErrConflict},
	} {
		f := newForgeryFixture(t)
		service := &lateCancellationService{chainService{&f.scriptedService, c.previous}, c.next, nil}
		for _, link := range f.client.replicas.links {
			link.Service, link.hedgedService = service, service
		}
		if _, err := f.client.CancelEnrollment(t.Context(), nil); !errors.Is(err, c.expectedErr) {
			t.Errorf("%s: the error is %v, expected %v", name, err, c.expectedErr)
		}
	}
}

// A copy of the request may arrive after the tenant's next enrollment.
func TestCancellationNeverNamesTheNextEnrollment(t *testing.T) {
	f, status := newForgeryFixture(t), &SpendingKeyStatus{Sequence: 2, ActiveKey: "01"}
	service := &lateCancellationService{chainService{&f.scriptedService, status}, status, nil}
	for _, link := range f.client.replicas.links {
		link.Service, link.hedgedService = service, service
	}
	if _, err := f.client.CancelEnrollment(t.Context(), nil); err != nil || !slices.Equal(service.sequences, []uint64{2}) {
		t.Errorf("the signed sequences are %v and the error is %v, expected only sequence 2", service.sequences, err)
	}
}
