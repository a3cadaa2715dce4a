package inventory_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

var erasedSecretsBug = knownissue.Bug{Name: "recovery-needs-erased-secrets"}

// rotatePoolAndErase returns once every operator has erased epoch 1.
func (f fixture) rotatePoolAndErase() {
	f.Helper()
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(time.Minute)
	f.TakeBackup()
	f.WaitUntil("epoch 1 is erased", 3*time.Minute, func() bool { return f.HasEpochs(2) })
}

// recoverFromOutdatedBackup requires a recorded backup after backup, for which `referee recover` needs
// --accept-erased-secrets.
func (f fixture) recoverFromOutdatedBackup(backup []byte) {
	f.Helper()
	if f.RestoreBackup(backup).MissingBackupSize == 0 {
		f.Fatal("the listing reports no missing backup")
	}
	f.AcceptLoss()
}

func TestKnownIssueErasedSecretsStopSignaturesAndThePoolRotation(t *testing.T) {
	f := startClosingFixture(t, protocol.LatestVersion)
	f.enrollKey("spending")
	publicKey := f.createKey("vault")
	f.RequireSuccess(f.signMessage(publicKey, "spending"))
	backup := f.TakeBackup()
	f.rotatePoolAndErase()
	f.recoverFromOutdatedBackup(backup)
	erasedSecretsBug.ExpectFailure(t, func() error { return f.signMessage(publicKey, "spending") })

	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(2 * time.Minute)
	erasedSecretsBug.ExpectFailure(t, func() error {
		if f.GetKey(f.Leader, "vault").Session.Generation == 0 {
			return errors.New("the rotation has not reshared the key")
		}
		return nil
	})
	f.RequireSharing(f.exportAllGenerations(publicKey), publicKey, 1, len(f.Operators))
}

// A failed possession check counts only if a threshold of other holders pass it, so only one operator erases.
func TestKnownIssueErasedSecretsMarkAnHonestHolderAsLost(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	vaultIDs := []string{"first", "second", "third"}
	for _, vaultID := range vaultIDs {
		f.createKey(vaultID)
	}
	backup := f.TakeBackup()
	protocoltest.Require(f.Operators[0].RotateEpoch())
	f.Loop.Advance(5 * time.Second)
	for _, vaultID := range vaultIDs {
		f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, vaultID, 0), time.Minute))
	}
	f.Loop.Advance(time.Minute)
	f.TakeBackup()
	f.WaitUntil("the operator erases epoch 1", 3*time.Minute, func() bool {
		return len(f.KeyFiles[f.Genesis.Operators[0].Name].Epochs) == 1
	})
	f.recoverFromOutdatedBackup(backup)
	for _, vaultID := range vaultIDs {
		f.Leader.CheckKey(f.GetOwner(vaultID), func(_ machine.CheckResult, err error) { f.RequireSuccess(err) })
	}
	erasedSecretsBug.ExpectFailure(t, func() error {
		for range 600 { // A repair can end the state.
			if f.Leader.GetView().Registry.Operators[0].Availability == record.AvailabilityLost {
				return errors.New("the operator is recorded as lost")
			}
			f.Loop.Advance(propagationTime)
		}
		return nil
	})
}
