package apiserver

import (
	"context"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// currentBackend passes every read barrier.
type currentBackend struct{ isolatedBackend }

func (currentBackend) WaitForReadBarrier(context.Context) error { return nil }

func TestOnlyATenantHasALossToAcceptAfterARecoveryThatSuspendsNewTenants(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	recovery := &record.RecoverReferee{RestartTerm: 1, Size: f.GetView().Size}
	recovery.SetAcceptedResponseCount(2)
	f.CommitAction(recovery)
	f.CommitAction(&record.AddTenant{Party: ledgertest.NewParty("added")})
	s := &server{Options: Options{Backend: currentBackend{isolatedBackend{view: f.GetView()}}}}
	for _, origin := range []caller{{isAdministrator: true}, {tenant: "added"}} {
		hasLoss, err := s.hasUnacceptedLoss(context.WithValue(t.Context(), callerContextKey{}, origin))
		if expected := origin.tenant != ""; hasLoss != expected || err != nil {
			t.Errorf("hasUnacceptedLoss of tenant %q is %t with error %v, expected %t", origin.tenant, hasLoss, err, expected)
		}
	}
}
