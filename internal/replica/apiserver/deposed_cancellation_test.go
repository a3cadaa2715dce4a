package apiserver_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The SDK reports success after status 200, and after status 400 if no enrollment is pending.
func TestDeposedLeaderGivesNoFinalResponseToACancellation(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			alice, id := s.connectTenantWithVault(t), record.EnrollmentID{Tenant: "alice"}
			if isRepeated {
				id = s.commitDelayedEnrollment("spending")
				protocoltest.Require(alice.CancelEnrollment(t.Context(), nil))
			}
			signed := ledgertest.SignDigest(deriveSigner("alice"), id.ComputeCancellationDigest(s.fixture.Genesis.ClusterID))
			request := protojson.Format(&keyforgev1.CancelEnrollmentRequest{Sequence: id.Sequence,
				Signature: &keyforgev1.SpendingSignature{Key: signed.Key, Value: signed.Value}})
			// Replica 0 learns of its successor during the read barrier.
			s.queueDelay.Store(int64(100 * time.Millisecond))
			time.AfterFunc(50*time.Millisecond, func() { s.leader.Store(1) })
			s.requireEffect(t, keyforgev1.KeyforgeServiceCancelEnrollmentProcedure, request, 503, 0)
		})
	}
}
