package apiserver

import (
	"context"
	"errors"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// isolatedBackend is a replica that reaches no peer.
type isolatedBackend struct {
	Backend
	view *ledger.View
}

func (b isolatedBackend) GetView() *ledger.View { return b.view }

func (isolatedBackend) RecoverReplica(*record.SignedAction) error { return nil }

func (isolatedBackend) WaitForCertification(context.Context, uint64) (*ledger.CertifiedLog, error) {
	return nil, refusal.New(refusal.NoQuorum, "no peer signs")
}

func newIsolatedServer(genesis *protocol.Genesis) *server {
	view := protocoltest.Require(ledger.Load(kvtest.NewMemory(), genesis)).GetView()
	return &server{Options: Options{Backend: isolatedBackend{view: view}, Genesis: genesis,
		Authority: protocol.NewAuthorityTracker(genesis),
		Keys:      &identity.KeyFile{SigningKey: protocoltest.NewKey(genesis.Referees[0].Name)}}}
}

func TestReplicaCannotStartARecoveryForAnAdministrator(t *testing.T) {
	s := newIsolatedServer(ledgertest.NewCluster(4, 4, 3).Genesis)
	for _, isForwarded := range []bool{false, true} {
		ctx := context.WithValue(t.Context(), callerContextKey{}, caller{isAdministrator: true, isForwarded: isForwarded})
		_, err := s.RecoverReplica(ctx, newRecoveryRequest(s, 1, s.recovery.getNonce()))
		refused, isRefused := errors.AsType[*refusal.Error](err)
		if isRefused != isForwarded || isRefused && refused.Reason != refusal.PermissionDenied {
			t.Errorf("isForwarded is %t, and the error is %v", isForwarded, err)
		}
	}
}

func TestAPISignsNoCheckpointItself(t *testing.T) {
	s := newIsolatedServer(ledgertest.NewCluster(4, 4, 3).Genesis)
	if _, err := s.provePrefix(t.Context(), s.Backend.GetView(), 1, new(keyforgev1.Pin)); err == nil {
		t.Error("a replica without peers returned a signed checkpoint")
	}
}
