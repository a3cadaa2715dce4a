package cli

import (
	"bytes"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestFirstEnrollmentAdoptsNoLeftoverRecoveryKeySilently(t *testing.T) {
	var output bytes.Buffer
	call, path := &clientInvocation{stderr: &output}, filepath.Join(t.TempDir(), "spending.pem")
	unenrolled := &client.SpendingKeyStatus{Tenant: "custody"}
	protocoltest.Require(call.selectDefaultRecoveryKey(path, unenrolled))
	if _, err := call.selectDefaultRecoveryKey(path, unenrolled); err != nil ||
		!strings.Contains(output.String(), "Using the existing recovery key") {
		t.Errorf("a repetition returned %v and printed %q, expected a note", err, &output)
	}
	if err := os.Remove(path + recoveryKeySuffix); err != nil {
		t.Fatal(err)
	}
	if _, err := call.selectDefaultRecoveryKey(path, unenrolled); err == nil ||
		!strings.Contains(err.Error(), "without its private key") {
		t.Errorf("the error is %v, expected a refusal of the public key", err)
	}
	if key, err := call.selectDefaultRecoveryKey(path, &client.SpendingKeyStatus{RecoveryKey: "00"}); key == nil {
		t.Errorf("the error is %v, expected that an enrolled tenant can repeat the command", err)
	}
}

const (
	beforePause = iota
	duringPause
	afterPause
)

// intermittentOutage is an outage that pauses from the first uncertified read until the recovery key is next used.
type intermittentOutage struct {
	crypto.Signer
	phase      atomic.Int32
	endCommand func() // Stands for the command's timeout, which ends once the outage has resumed.
}

func (o *intermittentOutage) Public() crypto.PublicKey {
	if o.phase.CompareAndSwap(duringPause, afterPause) {
		o.endCommand()
	}
	return o.Signer.Public()
}

// GetSpendingKey answers as a replica does during an outage of the witnesses.
func (r *stubReplica) GetSpendingKey(
	ctx context.Context, request *keyforgev1.GetSpendingKeyRequest,
) (*client.SpendingKeyStatus, error) {
	outage := r.outage.Load()
	if outage != nil && request.GetAcceptUncertified() {
		outage.phase.CompareAndSwap(beforePause, duringPause)
	}
	if !request.GetAcceptUncertified() && (outage == nil || outage.phase.Load() != duringPause) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return r.uncertifiedStatus.Load(), nil
}

// ReplaceSpendingKey stores request, and ends the command with an error that the client does not retry.
func (r *stubReplica) ReplaceSpendingKey(
	_ context.Context, request *keyforgev1.ReplaceSpendingKeyRequest,
) (*keyforgev1.ReplaceSpendingKeyResponse, error) {
	r.submittedLink.Store(request)
	refused := connect.NewError(connect.CodeInvalidArgument, errors.New("the link has arrived"))
	refused.AddDetail(protocoltest.Require(connect.NewErrorDetail(
		&keyforgev1.ErrorDetail{Reason: keyforgev1.Reason_REASON_INVALID_ARGUMENT})))
	return nil, refused
}

func TestFirstEnrollmentDuringAnIntermittentOutageCanBeRepeated(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	call, replicas := startStubReplicas(t, 0, false)
	call.settings.CheckpointFile, call.keyReader = "state", newKeyReader(newSpendingKeyEnrollCommand())
	protocoltest.Require(0, createKeyFiles("first", protocoltest.Require(generateSpendingKey("ed25519"))))
	outage := &intermittentOutage{Signer: protocoltest.Require(generateSpendingKey("ed25519"))}
	for _, replica := range replicas {
		replica.uncertifiedStatus.Store(&client.SpendingKeyStatus{Tenant: "custody", SupportsRecoveryKey: true})
		replica.outage.Store(outage)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	outage.endCommand = cancel
	_, err := call.enrollSpendingKey(ctx, "first", tenantKeys{recovery: outage}, false)
	if outage.phase.Load() != afterPause {
		t.Fatalf("the command ended with %v before the outage had resumed", err)
	}
	if !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrConflict) {
		t.Errorf("the error is %v, expected that of the unanswered read instead of a refusal", err)
	}
	if !strings.Contains(err.Error(), "repeat it now") {
		t.Errorf("the error is %v, expected the phrase by which docs/leaked-key.md tells that no link is in effect", err)
	}
}

func TestReplacementWithApproversIsSentDuringAnOutage(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	call, replicas := startStubReplicas(t, 0, false)
	call.settings.CheckpointFile, call.keyReader = "state", newKeyReader(newSpendingKeyEnrollCommand())
	signers, encodedKeys := make(map[string]crypto.Signer), make(map[string]string)
	for _, name := range []string{"leaked", "next", "recovery", "approver"} {
		key := protocoltest.Require(generateSpendingKey("ed25519"))
		protocoltest.Require(0, createKeyFiles(name, key))
		signers[name] = key
		encodedKeys[name] = hex.EncodeToString(protocoltest.Require(protocol.NewSpendingKey(key.Public())))
	}
	for _, replica := range replicas {
		replica.uncertifiedStatus.Store(&client.SpendingKeyStatus{Tenant: "custody", SupportsRecoveryKey: true,
			ActiveKey: encodedKeys["leaked"], FirstSpendingKey: encodedKeys["leaked"], RecoveryKey: encodedKeys["recovery"],
			TenantSalt: protocol.Digest{1}.String()})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := call.enrollApprovers(ctx, "next", tenantKeys{recovery: signers["recovery"]},
		&approverFlags{cmd: newSpendingKeyEnrollCommand(), paths: []string{"approver"}, quorum: 1}, false)
	if !slices.ContainsFunc(replicas, func(replica *stubReplica) bool {
		link := replica.submittedLink.Load()
		return hex.EncodeToString(link.GetSpendingKey()) == encodedKeys["next"] &&
			slices.Equal(link.GetApprovalPolicy().GetApprovers(), []string{encodedKeys["approver"]})
	}) {
		t.Errorf("no replica has received a link with the new key and approver; the error is %v", err)
	}
}
