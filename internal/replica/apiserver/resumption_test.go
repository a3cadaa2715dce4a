package apiserver_test

import (
	"crypto"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRecoveryKeyResumesItsTenantAlsoFromAnOfflineMachine(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("spending"), nil))
		alice, recoveryKey := s.connectClient(t, "alice", s.endpoints[0]), ledgertest.GetRecoveryKey("alice")
		requireSuccess(t, alice.AcceptLoss(t.Context(), nil))
		s.recordRecovery(5)
		for _, signer := range []crypto.Signer{nil, deriveSigner("spending")} {
			requireError(t, alice.AcceptLoss(t.Context(), signer), client.ErrTenantSuspended, "--recovery-key")
		}
		requireError(t, alice.AcceptLoss(t.Context(), recoveryKey), client.ErrConflict, "no recorded backup")
		s.fixture.CommitBody(ledgertest.NewBackup(s.fixture.GetView()))

		var descriptions []string
		offline := &client.OfflineSigner{PublicKey: recoveryKey.Public(),
			RequestSignature: func(text string) (client.Hex, error) {
				request := protocoltest.Require(client.ParseRecoveryRequest(text))
				descriptions = append(descriptions, request.String())
				return request.SignRequest(recoveryKey)
			}}
		expectedSize := s.fixture.GetView().Size + 1
		for range 2 {
			requireSuccess(t, alice.AcceptLoss(t.Context(), offline))
		}
		if size := s.fixture.GetView().Size; size != expectedSize || len(descriptions) != 1 ||
			!strings.Contains(descriptions[0], `for tenant "alice" act again`) {
			t.Errorf("the ledger size is %d after the requests %q, expected %d after one", size, descriptions, expectedSize)
		}
		measureCreate(t, alice, "vault")
	})
}

func TestTenantWithoutARecoveryKeyIsReferredToTheAdministrators(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.recordRecovery(5)
		alice := s.connectClient(t, "alice", s.endpoints[0])
		requireSuccess(t, alice.ResetCheckpoint())
		for _, signer := range []crypto.Signer{nil, ledgertest.GetRecoveryKey("alice")} {
			requireError(t, alice.AcceptLoss(t.Context(), signer), client.ErrTenantSuspended, "admin resume-tenant alice")
		}
		s.fixture.ResumeTenant("alice")
		requireSuccess(t, alice.AcceptLoss(t.Context(), nil))
	})
}
