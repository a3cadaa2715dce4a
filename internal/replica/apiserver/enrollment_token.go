package apiserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// Cancellations wait for the retry of an enrollment whose token they have voided. That period doubles with each such
// enrollment within maxEnrollmentRetryPeriod of its end. See journal/bugs/cancellations-block-immediate-enrollment.md.
const (
	minEnrollmentRetryPeriod = 2 * time.Second
	maxEnrollmentRetryPeriod = 16 * time.Second
)

// enrollmentToken lets a cancellation void a tenant's enrollments that are in transit, without a record.
// See journal/bugs/late-enrollment-follows-cancel.md.
type enrollmentToken struct {
	// semaphore guards the other fields. An enrollment holds it until its proposal is decided.
	semaphore chan struct{}
	// value is valid until leadership ends. leadership is nil after a cancellation.
	value      string
	leadership context.Context
	// retryDeadline is the time until which a new cancellation waits before it voids value.
	retryDeadline time.Time
	retryPeriod   time.Duration
}

func (t *enrollmentToken) startRetryPeriod() {
	if time.Since(t.retryDeadline) > maxEnrollmentRetryPeriod {
		t.retryPeriod = 0
	}
	t.retryPeriod = eventloop.ComputeBackoff(t.retryPeriod, minEnrollmentRetryPeriod, maxEnrollmentRetryPeriod)
	t.retryDeadline = time.Now().Add(t.retryPeriod)
}

func (t *enrollmentToken) isValid() bool { return t.leadership != nil && t.leadership.Err() == nil }

// useEnrollmentToken calls use with the lock of the tenant's token, and without a processor slot. A holder that waited
// for a slot would multiply that wait by the number of calls in front of a cancellation.
func (s *server) useEnrollmentToken(
	ctx context.Context, tenant string, use func(context.Context, *enrollmentToken),
) (err error) {
	stored, _ := s.enrollmentTokens.LoadOrStore(tenant, &enrollmentToken{semaphore: make(chan struct{}, 1)})
	token, _ := stored.(*enrollmentToken)
	RunBlocking(ctx, func() {
		select {
		case token.semaphore <- struct{}{}:
			defer func() { <-token.semaphore }()
			use(context.WithValue(ctx, processorSlotKey{}, nil), token)
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return err
}

// issueEnrollmentToken returns the leader's token for the caller's tenant.
func (s *server) issueEnrollmentToken(
	ctx context.Context, request *keyforgev1.GetSpendingKeyRequest,
) (*keyforgev1.GetSpendingKeyResponse, error) {
	return serveOnceOnLeader(ctx, s, request, func() (*keyforgev1.GetSpendingKeyResponse, error) {
		tenant, err := getTenant(ctx)
		if err != nil {
			return nil, err
		}
		response := new(keyforgev1.GetSpendingKeyResponse)
		return response, s.useEnrollmentToken(ctx, tenant, func(_ context.Context, token *enrollmentToken) {
			if !token.isValid() {
				token.value, token.leadership = rand.Text(), s.Backend.WatchLeader()
			}
			response.EnrollmentToken = token.value
		})
	}, serviceClient.GetSpendingKey)
}

// invalidateEnrollmentToken returns once no enrollment with an earlier token of the tenant can be committed.
func (s *server) invalidateEnrollmentToken(ctx context.Context, cancellation *record.CancelEnrollment) error {
	var value string
	var delay time.Duration
	err := s.useEnrollmentToken(ctx, cancellation.ID.Tenant, func(_ context.Context, token *enrollmentToken) {
		if token.isValid() {
			value, delay = token.value, time.Until(token.retryDeadline)
		}
		if delay <= 0 {
			token.leadership = nil
		}
	})
	if err != nil || delay <= 0 {
		return err
	}
	// A pending enrollment is discarded even if the caller does not wait. The caller's own submission reports errors.
	_, _ = s.Backend.SubmitTenantRecord(ctx, signature.PublicKey{}, cancellation)
	if RunBlocking(ctx, func() { eventloop.SleepUnlessDone(ctx, delay) }); ctx.Err() != nil {
		return ctx.Err()
	}
	return s.useEnrollmentToken(ctx, cancellation.ID.Tenant, func(_ context.Context, token *enrollmentToken) {
		if token.value == value { // Otherwise value is void already, and its successor was issued during this call.
			token.leadership = nil
		}
	})
}

// commitEnrollment commits body, unless tokenValue is invalid.
func (s *server) commitEnrollment(
	ctx context.Context, body *record.Enroll, tokenValue string,
) (index uint64, err error) {
	if tokenValue == "" {
		return 0, refusal.New(refusal.InvalidArgument, "enrollment_token is required; request it from GetSpendingKey "+
			"with only_enrollment_token, or upgrade the SDK")
	}
	lockErr := s.useEnrollmentToken(ctx, body.ID.Tenant, func(ctx context.Context, token *enrollmentToken) {
		if !token.isValid() || tokenValue != token.value {
			command := &state.Command{Record: record.Record{Time: record.NewTimestamp(time.Now()), Body: body}}
			if !body.IsDelayed && s.Backend.GetView().CheckCommand(command) == nil {
				token.startRetryPeriod()
			}
			err = refusal.New(refusal.Rejected,
				"a cancellation or a change of the leader has voided enrollment_token; repeat the enrollment")
			return
		}
		// A proposal can be committed after its caller has disconnected.
		detached, cancel := context.WithTimeout(context.WithoutCancel(ctx), sessionWaitTimeout)
		defer cancel()
		index, err = s.Backend.SubmitTenantRecord(detached, getCaller(ctx).key, body)
	})
	return index, cmp.Or(lockErr, err)
}
