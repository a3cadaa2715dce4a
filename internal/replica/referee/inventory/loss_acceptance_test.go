package inventory_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// recoverReferee runs the administrators' steps of a recovery, and no tenant's.
func (f fixture) recoverReferee(backup []byte) {
	f.RestoreBackup(backup)
	f.AcceptLossAsAdministrators()
}

func TestRecoverySuspendsCreatesUntilTheTenantAcceptsItsLoss(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(&record.AddTenant{Party: ledgertest.NewParty("other")})
	f.createKey("restored")
	backup := f.TakeBackup()
	f.createKey("lost")
	signAcceptance := func(tenant string) *record.AcceptLoss {
		return ledgertest.NewLossAcceptance(f.Leader.GetView(), protocoltest.NewKey(tenant))
	}
	earlier := signAcceptance(f.tenant)
	for range 2 {
		f.recoverReferee(backup)
		f.commitTenantRecord(signAcceptance("other"))
		forged := signAcceptance("other")
		forged.TenantKey = earlier.TenantKey
		for name, acceptance := range map[string]*record.AcceptLoss{"earlier": earlier, "forged": forged} {
			err := f.Leader.GetView().CheckCommand(ledger.NewCommand(f.ReadWallClock(), acceptance))
			if !errors.Is(err, ledger.ErrInvalid) && !errors.Is(err, ledger.ErrStale) {
				t.Fatalf("the %s acceptance yields %v, expected a rejection", name, err)
			}
		}
		f.RestartAllReplicas()
		f.WaitForLeader()
		f.Loop.Advance(10 * time.Second)
		for index, n := range f.Replicas {
			err := f.WaitForCall(f.StartCreate(n, "lost"), 10*time.Second)
			if err == nil || !strings.Contains(err.Error(), "keyforge key reconcile") {
				t.Fatalf("a create for the lost vault at replica %d yields %v, expected the suspension", index, err)
			}
		}
		f.createKey("restored")

		earlier = signAcceptance(f.tenant)
		f.commitTenantRecord(earlier)
		f.createKey("lost")
	}
}
