package apiserver

import (
	"context"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// currentBackend passes every read barrier.
type currentBackend struct{ isolatedBackend }

func (currentBackend) WaitForReadBarrier(context.Context) error { return nil }

func TestOnlyATenantHasALossToAcceptAfterARecoveryThatSuspendsNewTenants(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(ledgertest.NewRecovery(f.GetView(), 1, true))
	f.CommitAction(&record.AddTenant{Party: ledgertest.NewParty("added")})
	s := &server{Options: Options{Backend: currentBackend{isolatedBackend{view: f.GetView()}}}}
	for _, origin := range []caller{{isAdministrator: true}, {tenant: "added"}} {
		suspension, err := s.readSuspension(context.WithValue(t.Context(), callerContextKey{}, origin))
		if expected := origin.tenant != ""; (suspension != nil) != expected || err != nil {
			t.Errorf("suspension of tenant %q is %v with error %v, expected one: %t", origin.tenant, suspension, err, expected)
		}
	}
}
