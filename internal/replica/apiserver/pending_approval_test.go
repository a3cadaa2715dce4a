package apiserver_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// RedrawKey applies request to the ledger.
func (r *virtualReplica) RedrawKey(ctx context.Context, request *record.RequestRedraw) error {
	if _, err := r.SubmitTenantRecord(ctx, request.TenantKey, request); err != nil {
		return err
	}
	return refusal.New(refusal.NotFound, "this fixture runs no reshare")
}

func TestApprovedRequestSucceedsIfTheEnrollmentDelayEndsDuringTheCall(t *testing.T) {
	for name, sendRequest := range map[string]func(context.Context, *client.Client, *client.Key) error{
		"closing": func(ctx context.Context, alice *client.Client, key *client.Key) error {
			return selectError(alice.CloseKeyWithSigner(ctx, "vault", key.PublicKey, ledgertest.GetRecoveryKey("alice")))
		},
		"redraw": func(ctx context.Context, alice *client.Client, _ *client.Key) error {
			return selectError(alice.ReshareKeyWithSigner(ctx, "vault", deriveSigner("spending")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				alice := s.connectTenantWithVault(t)
				key, id := protocoltest.Require(alice.GetKey(t.Context(), "vault")), s.commitDelayedEnrollment("spending")
				s.beforeTenantRecord.Store(new(sync.OnceFunc(func() { s.endEnrollmentDelay(id) })))
				// The fixture neither starts the closing delay nor reshares, so the ledger shows the result.
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				expectedSize := s.fixture.GetView().Size + 3 // Two records end the enrollment delay.
				err := sendRequest(ctx, alice, key)
				if size := s.fixture.GetView().Size; errors.Is(err, client.ErrConflict) || size != expectedSize {
					t.Errorf("the error is %v at ledger size %d, expected no conflict and size %d", err, size, expectedSize)
				}
			})
		})
	}
}

func TestClosingWithAnOmittedApprovalIsRepeatedAfterTheEnrollmentDelay(t *testing.T) {
	const procedure = keyforgev1.KeyforgeServiceCloseKeyProcedure
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		key := protocoltest.Require(s.connectTenantWithVault(t).GetKey(t.Context(), "vault"))
		id := s.commitDelayedEnrollment("spending")
		body := ledgertest.NewClosingRequest(s.fixture.GetView(), key.PublicKey, "alice", false, time.Now().Add(time.Minute))
		approval := ledgertest.SignDigest(ledgertest.GetRecoveryKey("alice"), body.ComputeDigest(s.fixture.Genesis.ClusterID))
		request := protojson.Format(&keyforgev1.CloseKeyRequest{VaultId: "vault", Sequence: body.Sequence,
			ExpiryMs: uint64(body.Expiry), Signature: body.Signature[:],
			Approval: &keyforgev1.SpendingSignature{Key: approval.Key, Value: approval.Value}})
		s.requireEffect(t, procedure, request, 200, 1)
		s.requireEffect(t, procedure, request, 200, 0)
		s.endEnrollmentDelay(id)
		s.requireEffect(t, procedure, request, 200, 0)
	})
}
