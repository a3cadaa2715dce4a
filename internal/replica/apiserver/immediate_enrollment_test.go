package apiserver_test

import (
	"context"
	"fmt"
	"sync"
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

func TestCancellationVoidsAnImmediateEnrollmentInTransit(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		interrupted := s.formatEnrollment(t)
		protocoltest.Require(s.connectClient(t, "alice", s.endpoints[0]).CancelEnrollment(t.Context(), nil))
		s.requireEffect(t, keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure, interrupted, 400, 0)
		s.requireEffect(t, keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure, s.formatEnrollment(t), 200, 1)
	})
}

func TestCancellationFailsDuringAnImmediateEnrollment(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		alice := s.connectClient(t, "alice", s.endpoints[0])
		s.enrollmentCommitDelay.Store(int64(time.Second))
		defer time.Sleep(time.Second) // The server cannot stop in virtual time while a handler sleeps.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if _, err := alice.EnrollCredentials(ctx, client.Enrollment{
			SpendingKey: client.NewPrivateKey(deriveSigner("spending")),
			RecoveryKey: ledgertest.GetRecoveryKey("alice").Public()}); ctx.Err() == nil {
			t.Fatalf("the enrollment returned %v, expected a timeout", err)
		}
		requireError(t, selectError(alice.CancelEnrollment(t.Context(), nil)), client.ErrConflict, "nothing was canceled")
	})
}

// formatEnrollment returns the JSON request of alice's next enrollment, with the current token.
func (s *virtualService) formatEnrollment(t *testing.T) string {
	e := ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"), deriveSigner("spending"), nil)
	return formatEnrollmentRequest(e, s.fetchEnrollmentToken(t))
}

func (s *virtualService) fetchEnrollmentToken(t *testing.T) string {
	_, body := s.postJSON(s.newHTTPClient("alice", true), keyforgev1.KeyforgeServiceGetSpendingKeyProcedure,
		`{"only_enrollment_token": true}`)
	issued := new(keyforgev1.GetSpendingKeyResponse)
	requireSuccess(t, protojson.Unmarshal([]byte(body), issued))
	return issued.GetEnrollmentToken()
}

func TestCurrentKeyIsReplacedDuringRepeatedCancellations(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		alice, currentKey := s.connectClient(t, "alice", s.endpoints[0]), deriveSigner("spending")
		protocoltest.Require(alice.EnrollSpendingKey(t.Context(), currentKey, nil))
		s.queueDelay.Store(int64(10 * time.Millisecond))
		var cancellations sync.WaitGroup
		for index := range 200 {
			cancellations.Go(func() {
				time.Sleep(time.Duration(index) * 3 * time.Millisecond)
				_, _ = alice.CancelEnrollment(t.Context(), nil) // It fails if the replacement succeeds concurrently.
			})
		}
		time.Sleep(100 * time.Millisecond)
		err := selectError(alice.EnrollSpendingKey(t.Context(), deriveSigner("next"), currentKey))
		cancellations.Wait()
		if err != nil {
			t.Errorf("the replacement failed: %v", err)
		}
		s.queueDelay.Store(0)
		time.Sleep(time.Second) // The server cannot stop in virtual time while a handler sleeps.
		protocoltest.Require(alice.EnrollSpendingKey(t.Context(), deriveSigner("next"), currentKey))
	})
}

func TestOnlyAValidEnrollmentDelaysACancellationWhichThenVoidsIt(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const procedure = keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		alice := s.connectClient(t, "alice", s.endpoints[0])
		cancelEnrollment := func(expectsDelay bool) {
			t.Helper()
			startTime := time.Now()
			protocoltest.Require(alice.CancelEnrollment(t.Context(), nil))
			if duration := time.Since(startTime); duration > time.Second != expectsDelay {
				t.Errorf("the cancellation took %v of virtual time, and expectsDelay is %v", duration, expectsDelay)
			}
		}
		forged := ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"), deriveSigner("spending"), nil)
		forged.Credential.Value = forged.Identity.Value
		s.requireEffect(t, procedure, formatEnrollmentRequest(forged, "void"), 400, 0)
		first := s.formatEnrollment(t)
		cancelEnrollment(false)
		s.requireEffect(t, procedure, first, 400, 0)
		interruptedRetry := s.formatEnrollment(t)
		cancelEnrollment(true)
		s.requireEffect(t, procedure, interruptedRetry, 400, 0)
	})
}

func TestSlowEnrollmentSucceedsDuringRepeatedCancellations(t *testing.T) {
	var failure error
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		alice, size := s.connectClient(t, "alice", s.endpoints[0]), s.fixture.GetView().Size
		for range 4 {
			request := s.formatEnrollment(t)
			var cancellation sync.WaitGroup
			cancellation.Go(func() { _, _ = alice.CancelEnrollment(t.Context(), nil) }) // It fails after an enrollment.
			time.Sleep(3 * time.Second)
			_, body := s.postJSON(s.newHTTPClient("alice", true), keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure, request)
			cancellation.Wait()
			if failure = nil; s.fixture.GetView().Size > size {
				return
			}
			failure = fmt.Errorf("the enrollment was rejected after 3 s in transit: %s", body)
		}
	})
	requireSuccess(t, failure)
}

// A thief with the certificate and the spending key can start the periods in which cancellations wait.
func TestWaitingCancellationDiscardsThePendingEnrollmentAtOnce(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		alice, leakedKey := s.connectClient(t, "alice", s.endpoints[0]), deriveSigner("leaked")
		protocoltest.Require(alice.EnrollSpendingKey(t.Context(), leakedKey, nil))
		s.commitDelayedEnrollment("thief")
		s.fetchEnrollmentToken(t)
		immediate := ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"), deriveSigner("next"),
			leakedKey)
		for range 4 {
			s.requireEffect(t, keyforgev1.KeyforgeServiceEnrollSpendingKeyProcedure,
				formatEnrollmentRequest(immediate, "void"), 400, 0)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := alice.CancelEnrollment(ctx, nil); ctx.Err() == nil {
			t.Fatalf("the cancellation returned %v, expected that it waits beyond its timeout", err)
		}
		if key := protocoltest.Require(alice.GetSpendingKey(t.Context())).GetPendingKey(); key != "" {
			t.Errorf("key %s is still pending", key)
		}
		protocoltest.Require(alice.CancelEnrollment(t.Context(), nil))
	})
}
