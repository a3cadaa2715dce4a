package apiserver

import (
	"context"
	"errors"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// recoveryBackend returns refusal, and counts the recoveries that it applies.
type recoveryBackend struct {
	Backend
	refusal      error
	appliedCount int
}

func (b *recoveryBackend) ValidateRecovery(*record.SignedAction) error {
	return b.refusal
}

func (b *recoveryBackend) RecoverReplica(*record.SignedAction) error {
	if b.refusal == nil {
		b.appliedCount++
	}
	return b.refusal
}

func newRecoveryRequest(s *server, restartTerm, nonce uint64) *keyforgev1.RecoverReplicaRequest {
	signed := &record.SignedAction{Action: &record.RecoverLedger{RestartTerm: restartTerm, Size: 1,
		Nonces: []uint64{nonce}}, Expiry: 1 << 45}
	signed.Approvals = ledgertest.SignAsCurrentQuorum(s.getAuthority(), signed.ComputeDigest(s.Genesis.ClusterID))
	return &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(signed)}
}

func TestOnlyAnAppliedRecoveryUsesUpItsAuthorization(t *testing.T) {
	s := newIsolatedServer(ledgertest.NewCluster(4, 4, 3).Genesis)
	backend := &recoveryBackend{Backend: s.Backend, refusal: errors.New("a peer is unreachable")}
	s.Backend = backend
	ctx := context.WithValue(t.Context(), callerContextKey{}, caller{isAdministrator: true})
	nonce := s.recovery.getNonce()
	request := newRecoveryRequest(s, 1, nonce)
	if _, err := s.RecoverReplica(ctx, request); !errors.Is(err, backend.refusal) {
		t.Fatalf("the error is %v, expected the replica's refusal", err)
	}
	backend.refusal = nil
	for attempt := range 2 {
		_, validationErr := s.ValidateRecovery(ctx, &keyforgev1.ValidateRecoveryRequest{Recovery: request})
		_, err := s.RecoverReplica(ctx, request)
		if err := errors.Join(validationErr, err); err != nil || backend.appliedCount != 1 {
			t.Fatalf("attempt %d: %d recoveries are applied, expected 1; error: %v", attempt, backend.appliedCount, err)
		}
	}
	if _, err := s.RecoverReplica(ctx, newRecoveryRequest(s, 2, nonce)); err == nil {
		t.Fatal("another authorization with the used nonce is accepted")
	}
}
