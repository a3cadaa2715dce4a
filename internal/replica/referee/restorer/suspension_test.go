package restorer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestRevivedCertificateCannotRedrawAKeyWhileItsTenantIsSuspended(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	tenant := f.Genesis.Tenants[0]
	request := &record.RequestRedraw{PublicKey: f.createKey("vault"), TenantKey: tenant.Key}
	request.Signature = protocoltest.NewKey(tenant.Name).Sign(request.ComputeDigest(f.Genesis.ClusterID))
	backup := f.TakeBackup()
	f.commitAction(&record.RevokeTenant{Name: tenant.Name})
	f.requireRejection(request, state.ErrInvalid)
	f.RestoreBackup(backup)
	f.AcceptLossAsAdministrators()
	f.requireRejection(request, state.ErrLossNotAccepted)
	f.AcceptLossAsTenant()
	f.redrawKey("vault")
}

func TestOperatorsThatKnowOfALostRetirementHaltUntilTheirReset(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 7})
	backup := f.TakeBackup()
	f.Loop.Advance(5 * time.Second)
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name, Immediate: true})
	f.Loop.Advance(time.Second)
	f.RestoreBackup(backup)
	f.Recover(recovery.Request{AcceptsLoss: true})
	if f.Leader.GetView().Registry.Operators[0].IsRemoved() {
		t.Fatal("the restored ledger has the retirement")
	}
	for _, n := range f.Operators[1:] {
		if status := n.GetStatus(); !status.NeedsReset {
			t.Errorf("%s has resumed, and would deal to the retired operator", status.Name)
		}
	}
	f.commitAction(&record.Retire{Operator: f.Genesis.Operators[0].Name, Immediate: true})
	f.ResetOperators()
	f.AcceptLossAsTenant()
	f.createKey("vault")
}

// The shares of a closed vault are erased only after a recorded backup that contains its closing.
func TestLastResortDoesNotReopenAVaultWithoutSharesUnnoticed(t *testing.T) {
	f := startFixture(t, refereetest.Options{Settings: machine.Settings{ClosingDelay: redrawClosingDelay}})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	f.requestClosing(publicKey, false)
	f.WaitUntil("the vault is closed", 2*redrawClosingDelay,
		func() bool { return f.getVaultState("vault") == state.VaultClosed })
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(15 * time.Second)
	latest := f.TakeBackup()
	f.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return f.HasEpochs(2) })
	f.RequireEqual("the count of exported shares", len(f.exportAllGenerations(publicKey)), 0)
	f.RestoreBackup(backup)
	if _, err := f.ChooseRecovery(recovery.Request{AcceptsLoss: true}); !errors.Is(err, recovery.ErrErasedSecrets) {
		t.Fatalf("the last resort returned %v, expected ErrErasedSecrets", err)
	}
	f.RestoreBackup(latest)
	f.Recover(recovery.Request{AcceptsLoss: true})
	f.RequireEqual("the vault's state", int(f.getVaultState("vault")), int(state.VaultClosed))
}

func TestKeyWhosePinIsLostIsPinnedAgainBeforeItsTenantResumes(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	publicKey, backup := f.createKey("vault"), f.TakeBackup()
	isPinned := func() bool {
		return protocoltest.Require(f.Leader.GetView().FindVault(f.GetOwner("vault"))).IsPinned()
	}
	pinKey := func(keyName string) {
		f.enrollKey(keyName)
		f.Loop.Advance(5 * time.Second)
		f.WallClockOffset += protocol.DefaultEnrollmentDelay
		f.Loop.Advance(5 * time.Second)
		f.commitAction(new(record.RotatePool))
		f.WaitUntil("the key is pinned", time.Minute, isPinned)
		f.Loop.Advance(5 * time.Second)
	}
	pinKey("lost")
	f.RestoreBackup(backup)
	f.AcceptLossAsAdministrators()
	if isPinned() {
		t.Fatal("the restored ledger has the pin")
	}
	pinKey("next")
	f.RequireRefusal(f.signMessage(publicKey, "next"), refusal.CreatesSuspended)
	f.AcceptLossAsTenant()
	f.RequireRefusal(f.signMessage(publicKey, "lost"), refusal.Rejected)
	f.RequireSuccess(f.signMessage(publicKey, "next"))
}
