package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// stubReplica counts the recoveries that it starts.
type stubReplica struct {
	keyforgev1.UnimplementedKeyforgeServiceHandler
	status          *keyforgev1.GetStatusResponse
	refusesRecovery atomic.Bool
	isStarting      atomic.Bool
	hasRestarted    atomic.Bool
	recoveryCount   atomic.Int64
	// uncertifiedStatus, outage and submittedLink belong to the methods for spending keys.
	uncertifiedStatus atomic.Pointer[client.SpendingKeyStatus]
	outage            atomic.Pointer[intermittentOutage]
	submittedLink     atomic.Pointer[keyforgev1.ReplaceSpendingKeyRequest]
}

func (r *stubReplica) GetStatus(
	ctx context.Context, _ *keyforgev1.GetStatusRequest,
) (*keyforgev1.GetStatusResponse, error) {
	if r.isStarting.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.status, nil
}

func (r *stubReplica) ValidateRecovery(
	context.Context, *keyforgev1.ValidateRecoveryRequest,
) (*keyforgev1.ValidateRecoveryResponse, error) {
	if r.hasRestarted.Load() {
		refused := connect.NewError(connect.CodePermissionDenied, errors.New("it has restarted"))
		refused.AddDetail(protocoltest.Require(connect.NewErrorDetail(
			&keyforgev1.ErrorDetail{Reason: keyforgev1.Reason_REASON_PERMISSION_DENIED})))
		return nil, refused
	}
	if r.refusesRecovery.Load() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("it has another ledger"))
	}
	return new(keyforgev1.ValidateRecoveryResponse), nil
}

func (r *stubReplica) RecoverReplica(
	ctx context.Context, _ *keyforgev1.RecoverReplicaRequest,
) (*keyforgev1.RecoverReplicaResponse, error) {
	if _, err := r.ValidateRecovery(ctx, nil); err != nil {
		return nil, err
	}
	r.recoveryCount.Add(1)
	return new(keyforgev1.RecoverReplicaResponse), nil
}

// startStubReplicas returns an administrator's invocation, whose replicas serve a ledger of restartTerm.
func startStubReplicas(t *testing.T, restartTerm uint64, hasAcceptedLoss bool) (*clientInvocation, []*stubReplica) {
	return startStubCluster(t, protocoltest.NewCluster(4, 4, 3).Genesis, restartTerm, hasAcceptedLoss)
}

func startStubCluster(
	t *testing.T, genesis *protocol.Genesis, restartTerm uint64, hasAcceptedLoss bool,
) (*clientInvocation, []*stubReplica) {
	credentials := protocoltest.Require(identity.NewClientCredentials("administrator",
		protocoltest.NewKey(genesis.Administrators[0].Name)))
	settings := client.Config{Genesis: protocoltest.EncodeGenesis(genesis),
		Certificate: client.NewCertificate(credentials.Certificate)}
	var replicas []*stubReplica
	for _, party := range genesis.Referees {
		replica := &stubReplica{status: &keyforgev1.GetStatusResponse{Replica: party.Name, Leader: genesis.Referees[0].Name,
			Serving: true, RestartTerm: restartTerm, RecoveryAcceptedLoss: hasAcceptedLoss}}
		_, handler := keyforgev1.NewKeyforgeServiceHandler(replica)
		server := httptest.NewUnstartedServer(handler)
		server.Listener = tls.NewListener(server.Listener,
			protocoltest.Require(identity.New(protocoltest.NewKey(party.Name))).NewServerConfig())
		server.Start()
		t.Cleanup(server.Close)
		replicas, settings.Endpoints = append(replicas, replica), append(settings.Endpoints, server.Listener.Addr().String())
	}
	connection := protocoltest.Require(client.New(settings))
	t.Cleanup(func() { _ = connection.Close() })
	return &clientInvocation{client: connection, settings: settings, stdout: io.Discard, stderr: io.Discard,
		clientFlags: &clientFlags{timeout: time.Hour}}, replicas
}

func TestRecoveryThatOneReplicaRefusesStartsOnNone(t *testing.T) {
	call, replicas := startStubReplicas(t, 0, false)
	statuses := protocoltest.Require(probeAllReplicas(t.Context(), call))
	signed, last := &record.SignedAction{Action: new(record.RecoverLedger)}, replicas[protocol.RefereeCount-1]
	requireRecoveryCounts := func(expected int64) {
		t.Helper()
		for _, replica := range replicas {
			if count := replica.recoveryCount.Load(); count != expected {
				t.Errorf("%s has started %d recoveries, expected %d", replica.status.GetReplica(), count, expected)
			}
		}
	}
	last.refusesRecovery.Store(true)
	if err := sendRecovery(t.Context(), call, signed, statuses); err == nil ||
		!strings.Contains(err.Error(), "the recovery was not started: "+last.status.GetReplica()) {
		t.Errorf("the error is %v, expected the refusal of the last replica", err)
	}
	requireRecoveryCounts(0)
	last.refusesRecovery.Store(false)
	if err := sendRecovery(t.Context(), call, signed, statuses); err != nil {
		t.Error(err)
	}
	requireRecoveryCounts(1)
}

func TestRecoveryFailsIfTheReplicasRejoinWithoutIt(t *testing.T) {
	const restartTerm = 1000
	call, _ := startStubReplicas(t, restartTerm, false)
	if err := waitForRecovery(t.Context(), call, &record.RecoverLedger{RestartTerm: restartTerm}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := waitForRecovery(ctx, call, &record.RecoverLedger{RestartTerm: restartTerm + 1}); err == nil ||
		!strings.Contains(err.Error(), "serve term 1000 without this recovery of term 1001") || ctx.Err() != nil {
		t.Errorf("the error is %v, expected at once that the replicas do not serve the later term", err)
	}
}

func TestRecoveryFailsIfTheReplicasDoNotServeInTime(t *testing.T) {
	call, replicas := startStubReplicas(t, 1000, false)
	for _, replica := range replicas {
		replica.status.Serving = false
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*recoveryPollInterval)
	defer cancel()
	if err := waitForRecovery(ctx, call, &record.RecoverLedger{RestartTerm: 1000}); err == nil ||
		!strings.Contains(err.Error(), "do not serve yet") {
		t.Errorf("the error is %v, expected that the replicas do not serve", err)
	}
}

func TestOnlyARepeatedLastResortSucceedsOnAServingReferee(t *testing.T) {
	for name, test := range map[string]struct {
		recoveryAge                   time.Duration
		source                        string
		hasAcceptedLoss, isRepetition bool
	}{
		"repetition":            {time.Minute, "", true, true},
		"recovery without loss": {time.Minute, "", false, false},
		"expired last resort":   {recoveryValidity + time.Minute, "", true, false},
		"named source":          {time.Minute, "referee-2", true, false},
	} {
		call, _ := startStubReplicas(t, uint64(time.Now().Add(-test.recoveryAge).Unix()), test.hasAcceptedLoss)
		flags := &recoverFlags{Request: recovery.Request{AcceptsLoss: true, Source: test.source}}
		isRunning, err := reportRunningReferee(t.Context(), call, flags,
			protocoltest.Require(probeAllReplicas(t.Context(), call)))
		if !isRunning || (err == nil) != test.isRepetition ||
			err != nil && !strings.Contains(err.Error(), "has changed nothing") {
			t.Errorf("%s: isRunning is %t with error %v, expected success: %t", name, isRunning, err, test.isRepetition)
		}
	}
}

func TestLastResortWaitsForOperatorsAndRefusesALedgerWithoutTheRecordedBackup(t *testing.T) {
	call, replicas := startStubReplicas(t, 0, false)
	for _, replica := range replicas {
		replica.status.LedgerSize, replica.status.CommitteeSize, replica.status.Threshold = 36, 4, 3
		replica.status.BackupCheck = &keyforgev1.BackupCheck{ConfirmingCount: 4, MissingSizes: []uint64{1000, 50, 50}}
	}
	statuses := protocoltest.Require(probeAllReplicas(t.Context(), call))
	statuses[0].BackupCheck = &keyforgev1.BackupCheck{ConfirmingCount: 4, SilentCount: 3} // The outdated ones are first.
	request := recovery.Request{AcceptsLoss: true}
	if _, _, err := chooseRecovery(t.Context(), call, statuses, request); !errors.Is(err, recovery.ErrErasedSecrets) ||
		!strings.Contains(err.Error(), "backup of 50 entries, which 3 of 7 operators report") ||
		!strings.Contains(err.Error(), "--accept-erased-secrets") {
		t.Errorf("the error is %v, expected the missing backup and the override", err)
	}
	request.AcceptsErasedSecrets = true
	action, _, err := chooseRecovery(t.Context(), call, statuses, request)
	if err != nil {
		t.Fatal(err)
	}
	withoutOverride := *action
	withoutOverride.AcceptsErasedSecrets = false
	if isSameRecovery(&record.SignedAction{Action: &withoutOverride}, *action) {
		t.Error("a proposal without the override authorizes a recovery with it")
	}
}

func TestTermFlagOnlyRaisesTheTerm(t *testing.T) {
	const defaultTerm = 1000
	for value, isValid := range map[uint64]bool{defaultTerm - 1: false, defaultTerm: true,
		replication.MaxRestartTerm: true, replication.MaxRestartTerm + 1: false} {
		cmd, term := new(cobra.Command), uint64(defaultTerm)
		flag := addTermFlag(cmd, "")
		err := errors.Join(cmd.Flags().Set("term", fmt.Sprint(value)), applyTermFlag(cmd, *flag, &term))
		if (err == nil) != isValid || (term == value) != isValid {
			t.Errorf("--term %d yields the term %d and the error %v, expected success: %t", value, term, err, isValid)
		}
	}
}

func TestRecoveryWaitsForReplicasThatRejoinByThemselves(t *testing.T) {
	for logCount, expected := range map[int]bool{2: false, 3: true} {
		call, replicas := startStubReplicas(t, uint64(time.Now().Unix()), true)
		for index, replica := range replicas {
			replica.status.Leader, replica.status.Serving, replica.status.HasRaftLog = "", false, index < logCount
		}
		statuses := protocoltest.Require(probeAllReplicas(t.Context(), call))
		flags := &recoverFlags{Request: recovery.Request{AcceptsLoss: true}}
		ctx, cancel := context.WithTimeout(t.Context(), recoveryPollInterval)
		isRunning, err := reportRunningReferee(ctx, call, flags, statuses)
		cancel()
		if isRunning != expected || expected && !strings.Contains(fmt.Sprint(err), "rejoin by themselves") {
			t.Errorf("with %d logs isRunning is %t with error %v, expected %t", logCount, isRunning, err, expected)
		}
		serving, _ := startStubReplicas(t, uint64(time.Now().Unix()), true)
		isRunning, err = reportRunningReferee(t.Context(), serving, flags, statuses)
		if isRunning != expected || err != nil {
			t.Errorf("after the election isRunning is %t with error %v, expected %t and none", isRunning, err, expected)
		}
	}
}

func TestRecoveryWaitsForAReplicaThatStartsLate(t *testing.T) {
	t.Parallel()
	call, replicas := startStubReplicas(t, 0, false)
	for _, replica := range replicas {
		replica.status.Leader = ""
	}
	replicas[0].isStarting.Store(true)
	var warning string
	call.stderr = writerFunc(func(text []byte) (int, error) {
		warning = string(text)
		replicas[0].isStarting.Store(false)
		return len(text), nil
	})
	if statuses, err := waitForReplicas(t.Context(), call); err != nil || statuses[0] == nil ||
		!strings.Contains(warning, "4 of 5 replicas respond") {
		t.Errorf("the error is %v after the warning %q, expected every status after a warning", err, warning)
	}
}

func TestRecoveryStartsAgainIfARestartedReplicaPreventsTheElection(t *testing.T) {
	t.Parallel()
	call, replicas := startStubReplicas(t, 0, false)
	for _, replica := range replicas {
		replica.status.Leader, replica.status.Serving, replica.status.LedgerSize = "", false, 5
	}
	statuses := protocoltest.Require(probeAllReplicas(t.Context(), call))
	replicas[4].hasRestarted.Store(true)
	unfinished := &record.SignedAction{Action: &record.RecoverLedger{RestartTerm: 1000, Size: 6}}
	if name := findBlockingReplica(t.Context(), call, unfinished, statuses); name != "" {
		t.Errorf("%s blocks a recovery that the others are still copying", name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := superviseRecovery(ctx, call, &record.SignedAction{Action: &record.RecoverLedger{RestartTerm: 1000, Size: 5}},
		statuses)
	if !errors.Is(err, errRestartedReplica) || !strings.HasPrefix(err.Error(), replicas[4].status.GetReplica()) {
		t.Errorf("the error is %v, expected the restart of the last replica", err)
	}
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(text []byte) (int, error) { return w(text) }
