package apiserver_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// holdCalls starts count calls at replica 0 whose bodies end only with ctx.
func (s *virtualService) holdCalls(
	ctx context.Context, calls *sync.WaitGroup, httpClient *http.Client, procedure string, count int,
) {
	for range count {
		body, writer := io.Pipe()
		context.AfterFunc(ctx, func() { _ = writer.Close() })
		request := protocoltest.Require(http.NewRequestWithContext(ctx, http.MethodPost,
			"https://"+s.endpoints[0]+procedure, body))
		request.Header.Set("Content-Type", "application/json")
		calls.Go(func() {
			if response, err := httpClient.Do(request); err == nil {
				_ = response.Body.Close()
			}
		})
	}
	time.Sleep(time.Second)
}

// exhaustQuotas holds the calls of alice's classes "other" and "watch" at replica 0, for the lifetime of the result.
func (s *virtualService) exhaustQuotas(t *testing.T) (_ context.Context, release func()) {
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	for procedure, count := range map[string]int{keyforgev1.KeyforgeServiceReplaceSpendingKeyProcedure: 600,
		keyforgev1.KeyforgeServiceListVerdictsProcedure: 1100} {
		thief := s.newHTTPClient("alice", true)
		s.postJSON(thief, procedure, "{}")
		s.holdCalls(ctx, &calls, thief, procedure, count)
		if _, body := s.postJSON(thief, procedure, "{}"); !strings.Contains(body, "REASON_OVERLOADED") {
			t.Errorf("a further call of %s returned %s, expected an exhausted quota", procedure, body)
		}
	}
	return ctx, func() {
		<-ctx.Done()
		cancel()
		calls.Wait()
	}
}

func TestExhaustedQuotasDoNotBlockTheLargestLinkInTheLargestPool(t *testing.T) {
	const operatorCount = 3000
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		for index := len(s.fixture.Genesis.Operators); index < operatorCount; index++ {
			admit := &record.Admit{Admission: ledgertest.NewAdmission(s.fixture.Genesis, fmt.Sprint("late-", index), "late")}
			s.fixture.CommitBody(admit.ProveTicket(s.fixture.Genesis.ClusterID, s.fixture.VRFKey))
		}
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("leaked"), nil))
		generateKey := func() *ecdsa.PublicKey {
			return &protocoltest.Require(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).PublicKey
		}
		policy := client.ApprovalPolicy{Quorum: 2}
		for range protocol.MaxApproverCount {
			policy.Approvers = append(policy.Approvers, generateKey())
		}
		ctx, release := s.exhaustQuotas(t)
		defer release()
		status, err := s.connectClient(t, "alice", s.endpoints[0]).EnrollApprovers(ctx, generateKey(), policy,
			ledgertest.GetRecoveryKey("alice"))
		if err != nil || len(status.GetApprovalPolicy().GetApprovers()) != protocol.MaxApproverCount {
			t.Errorf("the result is %v and %v, expected an attested link with all approvers", status, err)
		}
	})
}

func TestExhaustedQuotasBlockNoReopeningCancellationOrEnrollment(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		s.issueTenantKey("alice", "vault")
		alice := s.connectClient(t, "alice", s.endpoints[0])
		s.fixture.CommitBody(ledgertest.NewClosingRequest(s.fixture.GetView(),
			protocoltest.Require(alice.GetKey(t.Context(), "vault")).PublicKey, "alice", false, time.Now()))
		s.commitDelayedEnrollment("thief")
		ctx, release := s.exhaustQuotas(t)
		defer release()
		if vault, err := alice.ReopenKey(ctx, "vault"); vault.GetState() != client.StateOpen {
			t.Fatalf("the vault is %v (%v), expected an open one", vault, err)
		}
		if status, err := alice.CancelEnrollment(ctx, nil); err != nil || status.GetPendingKey() != "" {
			t.Fatalf("the status is %v (%v), expected no pending key", status, err)
		}
		if status, err := alice.EnrollCredentials(ctx, client.Enrollment{RecoveryKey: derivePublicKey("recovery"),
			SpendingKey: client.NewPrivateKey(deriveSigner("spending"))}); status.GetPendingKey() == "" {
			t.Fatalf("the status is %v (%v), expected a pending key", status, err)
		}
	})
}

// forwardingTransport names alice as the caller, as a follower does.
type forwardingTransport struct{ http.RoundTripper }

func (f forwardingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Keyforge-Caller", protocoltest.NewKey("alice").GetPublicKey().String())
	return f.RoundTripper.RoundTrip(request)
}

func TestThiefDoesNotOccupyAFollowersReservedSlotAtTheLeader(t *testing.T) {
	const procedure = keyforgev1.KeyforgeServiceGetSpendingKeyProcedure
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		follower := &http.Client{Transport: forwardingTransport{
			s.newHTTPClient(s.fixture.Genesis.Referees[1].Name, true).Transport}}
		s.postJSON(follower, procedure, "{}")
		var forwardedCalls sync.WaitGroup
		defer forwardedCalls.Wait()
		ctx, release := s.exhaustQuotas(t)
		defer release()
		s.holdCalls(ctx, &forwardedCalls, follower, procedure, 600)
		if code, body := s.postJSON(follower, procedure, "{}"); code != http.StatusOK || !strings.Contains(body, "alice") {
			t.Errorf("the forwarded call of the owner returned %d %s, expected her status", code, body)
		}
	})
}

func TestAttestationsInJSONListEveryOperator(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		requireSuccess(t, s.enrollTwoApprovers(t))
		_, body := s.postJSON(s.newHTTPClient("alice", true), keyforgev1.KeyforgeServiceAttestLinkProcedure,
			`{"nonce": "`+strings.Repeat("A", 43)+`="}`)
		if count := strings.Count(body, `"signature"`); count != len(s.fixture.Genesis.Operators) {
			t.Errorf("the response has %d signatures, expected one for each operator: %s", count, body)
		}
	})
}

// The refusal of the output gate follows the handler, which has prepared the attestations.
func TestRefusedAttestationsAreNotSent(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.leaseRefusal.Store(&refusal.Error{Reason: refusal.NoQuorum, Message: "no lease"})
		response, err := s.newHTTPClient("alice", true).Post(
			"https://"+s.endpoints[0]+keyforgev1.KeyforgeServiceAttestLinkProcedure, "application/proto",
			strings.NewReader("\x0a\x20"+strings.Repeat("n", 32)))
		requireSuccess(t, err)
		defer response.Body.Close()
		if body := protocoltest.Require(io.ReadAll(response.Body)); !json.Valid(body) ||
			!strings.Contains(string(body), "no lease") {
			t.Errorf("the response is %q, expected only the refusal", body)
		}
	})
}

func TestReopeningOnADivergedLedgerChangesNothing(t *testing.T) {
	settings := client.Config{CheckpointFile: t.TempDir() + "/state"}
	for _, vaultIDs := range [][]string{{"vault", "lost"}, {"vault"}} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.selectVersionNow(protocol.LatestVersion)
			for _, vaultID := range vaultIDs {
				s.issueTenantKey("alice", vaultID)
			}
			settings.Endpoints, settings.DialContext = s.endpoints, s.dialAddress
			size := s.fixture.GetView().Size
			_, err := s.openClient(t, "alice", settings).ReopenKey(t.Context(), "vault")
			isRecorded, isDiverged := s.fixture.GetView().Size > size, len(vaultIDs) == 1
			if errors.Is(err, client.ErrLedgerDiverged) != isDiverged || isRecorded == isDiverged {
				t.Errorf("the error is %v, isRecorded is %t, and isDiverged is %t", err, isRecorded, isDiverged)
			}
		})
	}
}

func TestOmittedCancellationReachesEveryFollower(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectClient(t, "alice", s.endpoints...)
		s.selectVersionNow(protocol.LatestVersion)
		s.commitDelayedEnrollment("thief")
		s.omitReopening.Store(new(func(context.Context) error { return nil }))
		requireError(t, selectError(alice.CancelEnrollment(t.Context(), nil)), client.ErrVerification, "do not show it")
		for _, follower := range s.replicas[1:] {
			if follower.reopeningCount.Load() == 0 {
				t.Errorf("replica %d lacks the cancellation", follower.index)
			}
		}
	})
}

func TestObjectionThatAnotherRequestFollowsIsAConflict(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		s.issueTenantKey("alice", "vault")
		alice := s.connectClient(t, "alice", s.endpoints[0])
		publicKey := protocoltest.Require(alice.GetKey(t.Context(), "vault")).PublicKey
		commitClosingRequest := func(isReopening bool) {
			s.fixture.CommitBody(ledgertest.NewClosingRequest(s.fixture.GetView(), publicKey, "alice", isReopening, time.Now()))
		}
		s.omitReopening.Store(new(func(context.Context) error {
			commitClosingRequest(true)
			commitClosingRequest(false)
			return nil
		}))
		requireError(t, selectError(alice.ReopenKey(t.Context(), "vault")), client.ErrConflict, "the request took effect")
		s.commitDelayedEnrollment("thief")
		s.omitReopening.Store(new(func(context.Context) error {
			s.commitDelayedEnrollment("second thief")
			return nil
		}))
		requireError(t, selectError(alice.CancelEnrollment(t.Context(), nil)), client.ErrConflict, "another enrollment")
	})
}

func TestReplacementWithAShortTimeoutIsSubmittedDuringAnOutageOrSaysSo(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.leaseRefusal.Store(&refusal.Error{Reason: refusal.NoQuorum, Message: "no lease"})
		replaceKey := func(keyName string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return selectError(s.connectClient(t, "alice", s.endpoints[0]).ReplaceSpendingKey(ctx, derivePublicKey(keyName),
				ledgertest.GetRecoveryKey("alice")))
		}
		requireError(t, replaceKey("next"), client.ErrUnavailable, "no lease")
		s.requireActiveKey(t, "next")
		for _, replica := range s.replicas {
			replica.isIsolated.Store(true)
		}
		requireError(t, replaceKey("last"), context.DeadlineExceeded, "has submitted no link")
		s.requireActiveKey(t, "next")
	})
}

func TestSpendingKeyIsReplacedDuringAnOutageOfTheWitnesses(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.selectVersionNow(protocol.LatestVersion)
		requireSuccess(t, s.enrollTwoApprovers(t))
		s.leaseRefusal.Store(&refusal.Error{Reason: refusal.NoQuorum, Message: "no lease"})
		host := s.connectClient(t, "alice", s.endpoints[0])
		replaceKey := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			return selectError(host.ReplaceSpendingKey(ctx, derivePublicKey("next"), ledgertest.GetRecoveryKey("alice")))
		}
		requireError(t, replaceKey(), client.ErrUnavailable, "no lease")
		s.requireActiveKey(t, "next")
		size := s.fixture.GetView().Size
		requireError(t, replaceKey(), client.ErrUnavailable, "no lease")
		s.leaseRefusal.Store(nil)
		if requireSuccess(t, replaceKey()); s.fixture.GetView().Size != size || s.getChain().Latest.Policy == nil {
			t.Error("a repetition has added a record, or the replacement has dropped the approvers")
		}
	})
}
