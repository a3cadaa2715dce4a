package apiserver_test

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SubmitAdminAction checks the action against the replica's ledger, as a leader does, and commits none.
func (b fixtureBackend) SubmitAdminAction(_ context.Context, action record.Body) (uint64, error) {
	err := b.GetView().CheckCommand(state.NewCommand(ledgertest.Now, action))
	if err == nil || errors.Is(err, state.ErrAlreadyApplied) {
		return 4242, nil
	}
	return 0, machine.ConvertRejection(err)
}

// SignMessage checks the request against the replica's ledger, and has no holders.
func (b fixtureBackend) SignMessage(
	_ context.Context, request *signingservice.SignRequest,
) (signingservice.Signature, error) {
	return signingservice.Signature{},
		machine.ConvertRejection(b.GetView().CheckCommand(state.NewCommand(ledgertest.Now, request.Record)))
}

// lagBehind keeps every replica at the present ledger. A read barrier ends that, or fails with barrierErr.
func (s *service) lagBehind(barrierErr error) (barrierCount *atomic.Int32) {
	barrierCount = new(atomic.Int32)
	s.staleView.Store(s.fixture.GetView())
	s.onReadBarrier.Store(new(func(context.Context, int) error {
		if barrierCount.Add(1); barrierErr == nil {
			s.staleView.Store(nil)
		}
		return barrierErr
	}))
	return barrierCount
}

var errCutOff = refusal.New(refusal.NoQuorum, "cut off")

func formatAction(action record.Body) string {
	return `{"action":"` + base64.StdEncoding.EncodeToString(wire.Encode(&record.Record{Body: action})) + `"}`
}

func TestDeposedLeaderGivesNoFinalAnswer(t *testing.T) {
	s := startVersion3Service(t)
	administrator := s.fixture.Genesis.Administrators[0].Name
	applied := s.fixture.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
	s.fixture.CommitBody(applied)
	s.rejectsTenantRecords.Store(true)
	authorization := `"authorization":{"request_id":` + formatZeroBytes(16) + `}`
	for _, call := range []struct{ caller, method, requestBody, currentText string }{
		{"alice", "Sign", `{` + authorization + `,"salt":` + formatZeroBytes(32) + `}`, "REASON_REJECTED"},
		{"alice", "AuthorizeExport", `{` + authorization + `}`, "REASON_REJECTED"},
		{"alice", "CancelEnrollment", `{}`, "REASON_REJECTED"},
		{"alice", "SubmitAdminAction", `{}`, "REASON_PERMISSION_DENIED"},
		{administrator, "SubmitAdminAction", formatAction(s.fixture.SignAction(&record.RevokeTenant{Name: "carol"})),
			"REASON_REJECTED"},
		{administrator, "SubmitAdminAction", formatAction(applied), "4242"},
		{administrator, "TransferLeader", `{"source":"referee-2"}`, "referee-1"},
	} {
		s.lagBehind(errCutOff)
		s.requireResponseAs(t, call.caller, call.method, call.requestBody, "REASON_NO_QUORUM")
		s.lagBehind(nil)
		s.requireResponseAs(t, call.caller, call.method, call.requestBody, call.currentText)
	}
}

func TestRefusalFromAStaleLedgerIsDecidedAgain(t *testing.T) {
	s := startVersion3Service(t)
	administrator := s.fixture.Genesis.Administrators[0].Name
	s.lagBehind(nil)
	s.addTenant("carol")
	s.requireResponseAs(t, administrator, "SubmitAdminAction",
		formatAction(s.fixture.SignAction(&record.RevokeTenant{Name: "carol"})), "4242")

	// The successor of a deposed leader accepts the record.
	s.rejectsTenantRecords.Store(true)
	s.staleView.Store(s.fixture.GetView())
	s.addTenant("dave")
	s.onReadBarrier.Store(new(func(context.Context, int) error {
		s.rejectsTenantRecords.Store(false)
		s.staleView.Store(nil)
		return nil
	}))
	s.requireResponse(t, "CancelEnrollment", `{}`, "4242")
}

func TestOnlyARefusalWaitsForAReadBarrier(t *testing.T) {
	s := startService(t)
	barrierCount := s.lagBehind(nil)
	s.requireResponse(t, "CancelEnrollment", `{}`, "4242")
	s.requireResponse(t, "Sign", `{}`, "REASON_INVALID_ARGUMENT")
	s.requireResponse(t, "GetKey", `{"vault_id":"absent"}`, "REASON_NOT_FOUND")
	if count := barrierCount.Load(); count != 1 {
		t.Errorf("%d read barriers, expected only that of GetKey", count)
	}
}

func TestNewAdministratorIsNotRefusedByAStaleReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		alice := s.connectClient(t, "alice", s.endpoints[0])
		s.staleView.Store(s.fixture.GetView())
		authority := s.fixture.GetView().GetAuthority()
		change := record.NewChangeAuthority(authority)
		change.AdministratorQuorum = authority.AdministratorQuorum
		change.Administrators = append([]protocol.Party{ledgertest.NewParty("alice")}, authority.Administrators...)
		s.fixture.CommitAction(change)
		// The replica catches up while the call waits for its barrier.
		s.queueDelay.Store(int64(time.Second))
		time.AfterFunc(time.Second/2, func() { s.staleView.Store(nil) })
		if err := alice.BackUpReferee(t.Context(), io.Discard); err != nil {
			t.Error(err)
		}
	})
}

func TestLaggingReplicaDoesNotRejectALaterAuthorityChange(t *testing.T) {
	s := startVersion3Service(t)
	s.lagBehind(errCutOff)
	s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2"))
	change := s.fixture.SignAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-3"))
	s.requireResponseAs(t, s.fixture.Genesis.Administrators[0].Name, "SubmitAdminAction", formatAction(change),
		"REASON_NO_QUORUM")
}

func TestStatusNamesItsReplicaAsLeaderOnlyAfterAReadBarrier(t *testing.T) {
	s := startService(t)
	alice := s.openClient(t, "alice", client.Config{Endpoints: s.endpoints[:1]})
	for barrierErr, expectedLeader := range map[error]string{
		nil: "referee-1", refusal.AfterQuorum{Refusal: refusal.ErrRecoveryPending}: "referee-1", errCutOff: "",
	} {
		s.lagBehind(barrierErr)
		status, err := alice.GetStatus(t.Context())
		if err != nil || status.GetLeader() != expectedLeader || status.GetReady() != (expectedLeader != "") {
			t.Errorf("after barrier error %v, the status has leader %q, readiness %t and error %v; expected leader %q",
				barrierErr, status.GetLeader(), status.GetReady(), err, expectedLeader)
		}
	}
}

func TestStatusComesFromTheLeaderWhileTheFirstEndpointIsCutOff(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.leader.Store(2)
		s.replicas[0].isIsolated.Store(true)
		alice := s.connectClient(t, "alice", s.endpoints...)
		if status, err := alice.GetStatus(t.Context()); err != nil || status.GetReplica() != "referee-3" {
			t.Errorf("the status is that of %q, with error %v; expected that of referee-3", status.GetReplica(), err)
		}
		s.leader.Store(-1)
		if status, err := alice.GetStatus(t.Context()); err != nil || status.GetReplica() == "" || status.GetLeader() != "" {
			t.Errorf("the status is %v, with error %v; expected one without a leader", status, err)
		}
	})
}
