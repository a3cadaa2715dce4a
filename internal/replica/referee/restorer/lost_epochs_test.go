package restorer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) getFirstOperatorsEpoch() int {
	return int(f.Leader.GetView().Registry.Operators[0].GetCurrentEpoch().Keys.Epoch)
}

// The first operator misses the last resort that loses its epoch 2, and the rotation of the pool that follows.
func TestPoolRotationReplacesASecretWhoseRegistrationIsLost(t *testing.T) {
	for _, restartsOperator := range []bool{false, true} {
		for _, statusDelay := range []time.Duration{0, 30 * time.Second} {
			t.Run(fmt.Sprintf("restartsOperator=%t,statusDelay=%v", restartsOperator, statusDelay), func(t *testing.T) {
				f := startFixture(t, refereetest.Options{})
				publicKey := f.createKey("vault")
				for generation := range uint32(3) { // Single rotations then cause no reshare.
					f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", generation), 10*time.Second))
				}
				f.Loop.Advance(5 * time.Second)
				backup, absent := f.TakeBackup(), f.Genesis.Operators[0]
				protocoltest.Require(f.Operators[0].RotateEpoch())
				f.Loop.Advance(5 * time.Second)
				f.RequireEqual("the epoch before the disaster", f.getFirstOperatorsEpoch(), 2)
				f.Intercept = func(m *refereetest.Message) {
					m.IsDropped = m.To == absent.SigningKey || m.From == absent.SigningKey
				}
				f.RestoreBackup(backup)
				f.AcceptLoss()
				f.commitAction(new(record.RotatePool))
				f.Loop.Advance(5 * time.Second)
				f.RequireEqual("the epoch in the restored ledger", f.getFirstOperatorsEpoch(), 1)

				deadline := f.Loop.Now() + statusDelay
				f.Intercept = func(m *refereetest.Message) {
					m.IsDropped = f.Loop.Now() < deadline && refereetest.HasType[*message.EpochStatus](m)
				}
				if restartsOperator {
					f.RestartOperator(0)
				} else {
					for _, replica := range f.Replicas { // The link has broken during the outage.
						replica.HandleDisconnect(absent.SigningKey)
						f.Operators[0].HandleDisconnect(replica.GetIdentityKey())
						replica.HandleConnect(absent.SigningKey)
						f.Operators[0].HandleConnect(replica.GetIdentityKey())
					}
				}
				f.ResetOperators()
				f.Loop.Advance(3 * time.Minute)
				f.TakeBackup()
				f.Loop.Advance(2 * time.Minute)
				if epochs := f.KeyFiles[absent.Name].Epochs; len(epochs) != 1 || epochs[0].Epoch <= 2 {
					t.Fatalf("the key file holds %d epochs from %d on, expected one after 2", len(epochs), epochs[0].Epoch)
				}
				f.RequireSharing(f.ExportShares(publicKey), publicKey, f.GetKey(f.Leader, "vault").Session.Generation, 4)
				f.createKey("later")
			})
		}
	}
}

func TestRotationRequestIsNotSatisfiedByASecretWhoseRegistrationIsLost(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	protocoltest.Require(f.Operators[0].RotateEpoch())
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.EpochRegistration](m) }
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the epoch in the restored ledger", f.getFirstOperatorsEpoch(), 1)
	for range 2 { // The repeat adds no epoch.
		f.RequireEqual("the requested epoch", int(protocoltest.Require(f.Operators[0].RotateEpoch())), 3)
	}
	f.Intercept = nil
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the registered epoch", f.getFirstOperatorsEpoch(), 3)
}

func TestRestartAfterARecoveryCausesNoRotation(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(5 * time.Second)
	f.RecoverWithoutLoss(backup)
	for _, dropsStatuses := range []bool{true, false, false} {
		f.Intercept = func(m *refereetest.Message) {
			m.IsDropped = dropsStatuses && refereetest.HasType[*message.EpochStatus](m)
		}
		f.RestartOperator(0)
		f.Loop.Advance(2 * time.Minute)
	}
	f.RequireEqual("the epoch after the restarts", f.getFirstOperatorsEpoch(), 2)
	f.RestoreBackup(f.TakeBackup())
	f.AcceptLoss()
	f.Loop.Advance(2 * time.Minute)
	f.RequireEqual("the epoch after a last resort that loses no registration", f.getFirstOperatorsEpoch(), 2)
}
