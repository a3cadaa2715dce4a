package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// acceptLossWithClockOffset chooses the restart term as the command does, on a host whose clock is ahead by offset.
func (f fixture) acceptLossWithClockOffset(offset time.Duration) {
	term := record.ChooseRestartTerm(f.ReadWallClock().Add(offset), f.ListMissingKeys(f.Replicas[0]).LatestRestartTerm)
	recovery, authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(),
		f.Replicas[0].GetView().ComputeCheckpoint(), time.Unix(int64(term), 0))
	for _, n := range f.Replicas {
		f.RequireSuccess(n.Recover(recovery, authorization))
	}
	f.WaitForLeader()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the recorded restart term", int(f.Leader.GetView().GetLatestRecovery().RestartTerm), int(term))
	f.AcceptLossAsTenant()
}

func TestRecoveryWithAFastClockKeepsTheBackupCheck(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	f.acceptLossWithClockOffset(time.Hour)
	shortBackup, _ := f.takeRetainedBackup()
	f.createKey("later")
	_, longSize := f.takeRetainedBackup()
	f.RequireEqual("MissingBackupSize", int(f.RestoreBackup(shortBackup).MissingBackupSize), longSize)
}

func TestOperatorsFollowARecoveryAfterOneWithAFastClock(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.enrollKey("credential")
	publicKey, backup := f.createKey("recorded"), f.TakeBackup()
	f.RestoreBackup(backup)
	f.acceptLossWithClockOffset(time.Hour)
	f.CreateKeys(f.Leader, 3)
	f.Loop.Advance(2 * time.Second)
	f.RestoreBackup(backup)
	f.acceptLossWithClockOffset(0)
	f.createKey("later")
	f.RequireSuccess(f.signMessage(publicKey, "credential"))
}

// growLedger adds more entries than an inventory covers by default.
func (f fixture) growLedger() {
	for endSize := f.Leader.GetView().Size + 4200; f.Leader.GetView().Size < endSize; {
		f.CreateKeys(f.Leader, 50)
	}
	f.Loop.Advance(2 * time.Second)
}

func TestListingCoversEveryBranchThatAnOperatorFollows(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	shortBackup := f.TakeBackup()
	f.growLedger()
	longBackup := f.TakeBackup()
	f.RestoreBackup(shortBackup)
	f.AcceptLoss()
	lost := f.createKey("lost")
	requireLostKey := func(step string) {
		t.Helper()
		if missing := f.ListMissingKeys(f.Replicas[0]); len(missing.Keys) != 1 ||
			missing.Keys[0].PublicKey != string(lost) || !missing.IsComplete() {
			t.Fatalf("the listing %s is %+v, expected a complete one with key %x", step, missing, lost)
		}
	}
	f.RestoreBackup(longBackup)
	requireLostKey("for the longer backup of the abandoned branch")
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CertifiedAction](m) }
	f.AcceptLoss()
	requireLostKey("before the operators follow the second recovery")
}
