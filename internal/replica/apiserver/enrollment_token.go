package apiserver

import (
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

func (t *enrollmentToken) releaseLock() { <-t.semaphore }

func (s *server) lockEnrollmentToken(ctx context.Context, tenant string) (_ *enrollmentToken, err error) {
	stored, _ := s.enrollmentTokens.LoadOrStore(tenant, &enrollmentToken{semaphore: make(chan struct{}, 1)})
	token, _ := stored.(*enrollmentToken)
	RunBlocking(ctx, func() {
		select {
		case token.semaphore <- struct{}{}:
		case <-ctx.Done():
			err = ctx.Err()
		}
	})
	return token, err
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
		token, err := s.lockEnrollmentToken(ctx, tenant)
		if err != nil {
			return nil, err
		}
		defer token.releaseLock()
		if !token.isValid() {
			token.value, token.leadership = rand.Text(), s.Backend.WatchLeader()
		}
		return &keyforgev1.GetSpendingKeyResponse{EnrollmentToken: token.value}, nil
	}, serviceClient.GetSpendingKey)
}

// invalidateEnrollmentToken returns once no enrollment with an earlier token of the tenant can be committed.
func (s *server) invalidateEnrollmentToken(ctx context.Context, cancellation *record.CancelEnrollment) error {
	tenant := cancellation.ID.Tenant
	token, err := s.lockEnrollmentToken(ctx, tenant)
	if err != nil {
		return err
	}
	value := token.value
	if delay := time.Until(token.retryDeadline); delay > 0 && token.isValid() {
		token.releaseLock()
		// A pending enrollment is discarded even if the caller does not wait. The caller's own submission reports errors.
		_, _ = s.Backend.SubmitTenantRecord(ctx, signature.PublicKey{}, cancellation)
		if RunBlocking(ctx, func() { eventloop.SleepUnlessDone(ctx, delay) }); ctx.Err() != nil {
			return ctx.Err()
		}
		if token, err = s.lockEnrollmentToken(ctx, tenant); err != nil {
			return err
		}
	}
	defer token.releaseLock()
	if token.value == value { // Otherwise value is void already, and its successor was issued during this call.
		token.leadership = nil
	}
	return nil
}

// commitEnrollment commits body, unless tokenValue is invalid.
func (s *server) commitEnrollment(ctx context.Context, body *record.Enroll, tokenValue string) (uint64, error) {
	if tokenValue == "" {
		return 0, refusal.New(refusal.InvalidArgument, "enrollment_token is required; request it from GetSpendingKey "+
			"with only_enrollment_token, or upgrade the SDK")
	}
	token, err := s.lockEnrollmentToken(ctx, body.ID.Tenant)
	if err != nil {
		return 0, err
	}
	defer token.releaseLock()
	if !token.isValid() || tokenValue != token.value {
		command := &state.Command{Record: record.Record{Time: record.NewTimestamp(time.Now()), Body: body}}
		if !body.IsDelayed && s.Backend.GetView().CheckCommand(command) == nil {
			token.startRetryPeriod()
		}
		return 0, refusal.New(refusal.Rejected,
			"a cancellation or a change of the leader has voided enrollment_token; repeat the enrollment")
	}
	// A proposal can be committed after its caller has disconnected.
	detached, cancel := context.WithTimeout(context.WithoutCancel(ctx), sessionWaitTimeout)
	defer cancel()
	return s.Backend.SubmitTenantRecord(detached, getCaller(ctx).key, body)
}
