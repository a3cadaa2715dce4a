package restorer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// startWithUnregisteredSecret returns a cluster with one key, whose first operator holds an unregistered epoch 2 and
// receives no epoch status. Single operators' rotations no longer reshare the key.
func startWithUnregisteredSecret(t *testing.T) (f fixture, publicKey []byte) {
	f = startFixture(t, refereetest.Options{})
	publicKey = f.createKey("vault")
	for generation := range uint32(3) {
		f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", generation), 10*time.Second))
	}
	key := f.Genesis.Operators[0].SigningKey
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == key && refereetest.HasType[*message.EpochRegistration](m) ||
			m.To == key && refereetest.HasType[*message.EpochStatus](m)
	}
	protocoltest.Require(f.Operators[0].RotateEpoch())
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the registered epoch", f.getFirstOperatorsEpoch(), 1)
	f.RequireEqual("the epoch count of the key file", len(f.KeyFiles[f.Genesis.Operators[0].Name].Epochs), 2)
	return f, publicKey
}

// completeRotation returns the epochs that remain in the first operator's key file.
func (f fixture) completeRotation() (epochs []uint32) {
	f.Intercept = nil
	f.Loop.Advance(3 * time.Minute)
	f.TakeBackup()
	f.Loop.Advance(2 * time.Minute)
	for _, stored := range f.KeyFiles[f.Genesis.Operators[0].Name].Epochs {
		epochs = append(epochs, stored.Epoch)
	}
	return epochs
}

func TestPoolRotationReplacesAnUnregisteredSecret(t *testing.T) {
	for _, restartsOperator := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsOperator=%t", restartsOperator), func(t *testing.T) {
			f, publicKey := startWithUnregisteredSecret(t)
			if !restartsOperator {
				f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.EpochRegistration](m) }
			}
			f.commitAction(new(record.RotatePool))
			f.Loop.Advance(5 * time.Second)
			if restartsOperator {
				f.Intercept = nil
				f.RestartOperator(0)
			}
			if epochs := f.completeRotation(); len(epochs) != 1 || epochs[0] != 3 {
				t.Fatalf("the key file holds the epochs %v, expected only 3", epochs)
			}
			f.RequireSharing(f.ExportShares(publicKey), publicKey, f.GetKey(f.Leader, "vault").Session.Generation, 4)
			f.createKey("later")
		})
	}
}

func TestPoolRotationReplacesAnUnregisteredFirstSecret(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.EpochRegistration](m) }
	f.admitOperator("late")
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the epoch count of the key file", len(f.KeyFiles["late"].Epochs), 1)
	findLateOperator := func() *state.Operator { return f.Leader.GetView().Registry.Operators[len(f.Genesis.Operators)] }
	f.RequireEqual("the count of registered epochs", len(findLateOperator().Epochs), 0)
	f.commitAction(new(record.RotatePool))
	f.completeRotation()
	f.RequireEqual("the registered epoch", int(findLateOperator().GetCurrentEpoch().Keys.Epoch), 2)
	f.RequireEqual("the epoch count of the key file", len(f.KeyFiles["late"].Epochs), 1)
	f.createKey("later")
}

func TestRestartKeepsAnUnregisteredSecretWithoutAPoolRotation(t *testing.T) {
	f, _ := startWithUnregisteredSecret(t)
	f.RestartOperator(0)
	f.completeRotation()
	f.RequireEqual("the registered epoch", f.getFirstOperatorsEpoch(), 2)
}

// The operator offers epoch 2 before it learns of the rotation.
func TestEarlierSecretIsNotRegisteredWhileTheEpochStatusIsLate(t *testing.T) {
	f, _ := startWithUnregisteredSecret(t)
	f.commitAction(new(record.RotatePool))
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == f.Genesis.Operators[0].SigningKey && refereetest.HasType[*message.EpochStatus](m)
	}
	f.Loop.Advance(2 * time.Minute)
	f.RequireEqual("the epoch before the status", f.getFirstOperatorsEpoch(), 1)
	f.RestartOperator(0)
	if epochs := f.completeRotation(); !slices.Equal(epochs, []uint32{3}) {
		t.Fatalf("the key file holds the epochs %v, expected only 3", epochs)
	}
}

// Both rotations require epoch 2, whose secret the operator has created between them.
func TestSecondRotationReplacesTheUnregisteredSecretOfTheFirst(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.createKey("vault")
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == f.Genesis.Operators[0].SigningKey && refereetest.HasType[*message.EpochRegistration](m)
	}
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the registered epoch", f.getFirstOperatorsEpoch(), 1)
	f.RequireEqual("the epoch count of the key file", len(f.KeyFiles[f.Genesis.Operators[0].Name].Epochs), 2)
	f.commitAction(new(record.RotatePool))
	if epochs := f.completeRotation(); !slices.Equal(epochs, []uint32{3}) {
		t.Fatalf("the key file holds the epochs %v after the second rotation, expected only 3", epochs)
	}
}

func TestPoolRotationsSkipNoEpochNumber(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	for expected := 2; expected <= 4; expected++ {
		f.commitAction(new(record.RotatePool))
		f.Loop.Advance(5 * time.Second)
		f.RequireEqual("the registered epoch", f.getFirstOperatorsEpoch(), expected)
	}
}

func TestRotationRequestIsNotSatisfiedByASecretOfAnEarlierProcess(t *testing.T) {
	f, _ := startWithUnregisteredSecret(t)
	f.RestartOperator(0)
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the requested epoch", int(protocoltest.Require(f.Operators[0].RotateEpoch())), 3)
	f.completeRotation()
	f.RequireEqual("the registered epoch", f.getFirstOperatorsEpoch(), 3)
}
