package apiserver_test

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// startCalls makes count concurrent calls as tenant, each of which must end with expectedText.
func (s *virtualService) startCalls(
	t *testing.T, calls *sync.WaitGroup, tenant, procedure, requestBody, expectedText string, count int,
) {
	caller := s.newHTTPClient(tenant, true)
	s.postJSON(caller, "/", "") // All calls share this connection.
	for range count {
		calls.Go(func() {
			if _, body := s.postJSON(caller, procedure, requestBody); !strings.Contains(body, expectedText) {
				t.Errorf("%s returned %s, expected %s", procedure, body, expectedText)
			}
		})
	}
	time.Sleep(time.Millisecond)
}

func TestObjectionPassesTheRefusedRecordsOfAThief(t *testing.T) {
	const recordDelay, thiefCallCount = time.Second, 500
	for name, test := range map[string]struct {
		procedure, thiefRequest string
		prepare                 func(*testing.T, *virtualService, *client.Client)
		object                  func(context.Context, *client.Client) error
	}{
		"replacement": {keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure, "{}",
			func(_ *testing.T, s *virtualService, _ *client.Client) {
				s.endEnrollmentDelay(s.commitDelayedEnrollment("leaked"))
			},
			func(ctx context.Context, alice *client.Client) error {
				return selectError(alice.ReplaceSpendingKey(ctx, deriveSigner("next").Public(), ledgertest.GetRecoveryKey("alice")))
			}},
		"cancellation": {keyforgev1.KeyforgeServiceCancelEnrollmentProcedure, `{"sequence": 9}`,
			func(_ *testing.T, s *virtualService, _ *client.Client) { s.commitDelayedEnrollment("thief") },
			func(ctx context.Context, alice *client.Client) error {
				return selectError(alice.CancelEnrollment(ctx, nil))
			}},
		"reopening": {keyforgev1.KeyforgeServiceCloseKeyProcedure,
			`{"vault_id": "vault", "reopen": true, "signature": "` + strings.Repeat("A", 86) + `=="}`,
			func(t *testing.T, s *virtualService, alice *client.Client) {
				key := protocoltest.Require(alice.GetKey(t.Context(), "vault"))
				s.fixture.CommitBody(ledgertest.NewClosingRequest(s.fixture.GetView(), key.PublicKey, "alice", false,
					time.Now().Add(time.Minute)))
			},
			func(ctx context.Context, alice *client.Client) error {
				return selectError(alice.ReopenKey(ctx, "vault"))
			}},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				alice := s.connectTenantWithVault(t)
				test.prepare(t, s, alice)
				s.tenantRecordDelay.Store(int64(recordDelay))
				var calls sync.WaitGroup
				defer calls.Wait()
				startTime, expectedSize := time.Now(), s.fixture.GetView().Size+1
				s.startCalls(t, &calls, "alice", test.procedure, test.thiefRequest, "REASON_REJECTED", thiefCallCount)
				requireSuccess(t, test.object(t.Context(), alice))
				if duration := time.Since(startTime); duration > 3*recordDelay || s.fixture.GetView().Size != expectedSize {
					t.Errorf("the ledger has %d entries after %v, expected %d within %v", s.fixture.GetView().Size, duration,
						expectedSize, 3*recordDelay)
				}
			})
		})
	}
}

// The fixture's barrier keeps its processor slot, so its delay stands for computation.
func TestOtherMethodsOfAThiefDoNotPrecedeTheOwnersRead(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const computeDuration = 100 * time.Millisecond
		alice := s.connectTenantWithVault(t)
		s.queueDelay.Store(int64(computeDuration))
		var calls sync.WaitGroup
		defer calls.Wait()
		startTime := time.Now()
		s.startCalls(t, &calls, "alice", keyforgev1.KeyforgeServiceExportKeyProcedure, `{"vault_id": "absent"}`,
			"REASON_NOT_FOUND", min(500, 16*runtime.GOMAXPROCS(0)))
		requireSuccess(t, selectError(alice.GetSpendingKey(t.Context())))
		if duration := time.Since(startTime); duration > 5*computeDuration {
			t.Errorf("the read ended after %v, expected at most %v", duration, 5*computeDuration)
		}
	})
}

// The fixture's barrier keeps its processor slot, so its delay stands for a saturated replica.
func TestKnownIssueOwnersReadWaitsBehindAThiefsCallsOfTheSameMethod(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const computeDuration = 100 * time.Millisecond
		alice := s.connectTenantWithVault(t)
		thieves := make([]*http.Client, 16*runtime.GOMAXPROCS(0)) // Each connection has a reserved slot.
		for index := range thieves {
			thieves[index] = s.newHTTPClient("alice", true)
			s.postJSON(thieves[index], "/", "")
		}
		s.queueDelay.Store(int64(computeDuration))
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, thief := range thieves {
			calls.Go(func() { s.postJSON(thief, keyforgev1.KeyforgeServiceGetSpendingKeyProcedure, "{}") })
		}
		time.Sleep(computeDuration / 2)
		knownissue.Bug{Name: "thief-delays-first-processor-slot"}.ExpectFailure(t, func() error {
			startTime := time.Now()
			requireSuccess(t, selectError(alice.GetSpendingKey(t.Context())))
			if duration := time.Since(startTime); duration > 5*computeDuration {
				return fmt.Errorf("the read took %v, expected at most %v", duration, 5*computeDuration)
			}
			return nil
		})
	})
}
