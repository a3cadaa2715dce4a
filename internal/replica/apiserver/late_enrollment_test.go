package apiserver_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// connectTenantWithVault returns a client of alice, whose enrollments are delayed.
func (s *virtualService) connectTenantWithVault(t *testing.T) *client.Client {
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	alice := s.connectClient(t, "alice", s.endpoints[0])
	measureCreate(t, alice, "vault")
	return alice
}

func formatEnrollmentRequest(e *record.Enroll, token string) string {
	var predecessor *keyforgev1.SpendingSignature
	if e.Predecessor != nil {
		predecessor = &keyforgev1.SpendingSignature{Key: e.Predecessor.Key, Value: e.Predecessor.Value}
	}
	return protojson.Format(&keyforgev1.EnrollSpendingKeyRequest{Sequence: e.ID.Sequence, Predecessor: predecessor,
		Identity:    &keyforgev1.SpendingSignature{Key: e.Identity.Key, Value: e.Identity.Value},
		Credential:  &keyforgev1.SpendingSignature{Key: e.Credential.Key, Value: e.Credential.Value},
		RecoveryKey: e.RecoveryKey, EnrollmentToken: token})
}

func TestCancellationVoidsAnEnrollmentInTransit(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectTenantWithVault(t)
		const procedure = keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure
		interrupted := s.formatEnrollment(t)
		protocoltest.Require(alice.CancelEnrollment(t.Context(), nil))
		s.requireEffect(t, procedure, interrupted, 400, 0)

		// Another leader may have served a cancellation before this replica leads again.
		leadership, endLeadership := context.WithCancel(t.Context())
		s.leadership.Store(&leadership)
		interrupted = s.formatEnrollment(t)
		endLeadership()
		s.leadership.Store(nil)
		s.requireEffect(t, procedure, interrupted, 400, 0)
		s.requireEffect(t, procedure, s.formatEnrollment(t), 200, 1)
	})
}

func TestEnrollmentWithoutATokenCannotFollowACancellation(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectTenantWithVault(t)
		e := ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"), deriveSigner("spending"), nil)
		protocoltest.Require(alice.CancelEnrollment(t.Context(), nil))
		const procedure = keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure
		code, body := s.postJSON(s.newHTTPClient("alice", true), procedure, formatEnrollmentRequest(e, ""))
		status := protocoltest.Require(alice.GetSpendingKey(t.Context()))
		if code != 400 || !strings.Contains(body, "enrollment_token is required") || status.GetPendingKey() != "" {
			t.Errorf("the response is %d %s and the status %v, expected a refusal and no pending key", code, body, status)
		}
		s.requireEffect(t, procedure, s.formatEnrollment(t), 200, 1)
	})
}

func TestCancellationWaitsForAProposedEnrollment(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectTenantWithVault(t)
		s.enrollmentCommitDelay.Store(int64(time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if _, err := alice.EnrollCredentials(ctx, client.Enrollment{
			SpendingKey: client.NewPrivateKey(deriveSigner("spending")),
			RecoveryKey: ledgertest.GetRecoveryKey("alice").Public()}); ctx.Err() == nil {
			t.Fatalf("the enrollment returned %v, expected a timeout", err)
		}
		requireError(t, selectError(alice.CancelEnrollment(t.Context(), nil)), client.ErrConflict, "is not pending")
		if status := protocoltest.Require(alice.CancelEnrollment(t.Context(), nil)); status.GetSequence() != 1 ||
			status.GetPendingKey() != "" {
			t.Fatalf("the status is %v, expected that enrollment 1 is canceled", status)
		}
	})
}
