package inventory_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestPoolRotationReplacesASecretWhoseRegistrationIsLost(t *testing.T) {
	for name, test := range map[string]struct{ isRotationLost, restartsOperator bool }{
		"lost rotation, stopped operator": {true, true}, "lost rotation, disconnected operator": {true, false},
		"later rotation, stopped operator": {false, true}, "later rotation, disconnected operator": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			f.createKey("vault")
			backup, offline := f.TakeBackup(), f.Genesis.Operators[0]
			getEpoch := func() uint32 { return f.Leader.GetView().Registry.Operators[0].GetCurrentEpoch().Keys.Epoch }
			protocoltest.Require(f.Operators[0].RotateEpoch())
			f.Loop.Advance(5 * time.Second)
			f.RequireEqual("the epoch before the rotation", int(getEpoch()), 2)
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.To == offline.SigningKey || m.From == offline.SigningKey
			}
			if test.isRotationLost {
				f.commitAction(new(record.RotatePool))
			}
			f.RestoreBackup(backup)
			f.AcceptLoss()
			if !test.isRotationLost {
				f.commitAction(new(record.RotatePool))
			}
			f.RequireEqual("the epoch in the restored ledger", int(getEpoch()), 1)
			f.Intercept = nil
			if test.restartsOperator { // The second restart precedes the news of the rotation.
				f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.EpochStatus](m) }
				f.RestartOperator(0)
				f.WaitUntil("the operator registers its secret again", time.Minute, func() bool { return getEpoch() == 2 })
				f.Intercept = nil
				f.RestartOperator(0)
			}
			f.Loop.Advance(2 * time.Minute)
			f.RequireEqual("the epoch after the operator's return", int(getEpoch()), 3)
			f.RequireEqual("the epoch of an operator that was online",
				int(f.Leader.GetView().Registry.Operators[1].GetCurrentEpoch().Keys.Epoch), 2)
			f.TakeBackup()
			f.WaitUntil("the earlier secrets are erased", 2*time.Minute, func() bool {
				return len(f.KeyFiles[offline.Name].Epochs) == 1
			})
			f.createKey("later")
		})
	}
}

func (f fixture) getCurrentEpoch(id protocol.OperatorID) int {
	return int(f.Leader.GetView().Registry.Operators[id].GetCurrentEpoch().Keys.Epoch)
}

// loseRotatedEpochs recovers from a backup before a rotation of the pool. The operators create their secrets after they
// have copied that rotation. If missesSecondRotation is set, the first operator then misses another one.
func (f fixture) loseRotatedEpochs(missesSecondRotation bool) {
	backup, first := f.TakeBackup(), f.Genesis.Operators[0].SigningKey
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the epoch after the rotation", f.getCurrentEpoch(0), 2)
	if missesSecondRotation {
		f.Intercept = func(m *refereetest.Message) {
			m.IsDropped = m.To == first && (refereetest.HasType[*message.RetainedRecords](m) ||
				refereetest.HasType[*message.EpochStatus](m))
		}
		f.commitAction(new(record.RotatePool))
	}
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.RequireEqual("the epoch after the recovery", f.getCurrentEpoch(0), 2)
}

func TestRestartAfterARecoveryRotatesOnlyForAMissedRotation(t *testing.T) {
	for missesSecondRotation, expectedEpoch := range map[bool]int{false: 2, true: 3} {
		t.Run(fmt.Sprint("missesSecondRotation=", missesSecondRotation), func(t *testing.T) {
			f := startFixture(t, refereetest.Options{})
			f.loseRotatedEpochs(missesSecondRotation)
			for _, dropsStatuses := range []bool{true, false, false} {
				f.Intercept = func(m *refereetest.Message) {
					m.IsDropped = dropsStatuses && refereetest.HasType[*message.EpochStatus](m)
				}
				f.RestartOperator(0)
				f.Loop.Advance(2 * time.Minute)
			}
			f.RequireEqual("the epoch after the restarts", f.getCurrentEpoch(0), expectedEpoch)
			f.recoverReferee(f.TakeBackup())
			f.Loop.Advance(2 * time.Minute)
			f.RequireEqual("the epoch after a recovery that loses nothing", f.getCurrentEpoch(0), expectedEpoch)
		})
	}
}

// returnAfterPoolRotation returns an error if the first operator keeps a secret whose registration a recovery has lost,
// although the pool has rotated since. For statusDelay after its return, it does not learn of that rotation.
func (f fixture) returnAfterPoolRotation(statusDelay time.Duration) error {
	f.createKey("vault")
	for generation := range uint32(3) { // Single rotations then cause no reshare.
		f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", generation), 10*time.Second))
	}
	f.Loop.Advance(5 * time.Second)
	backup, offline := f.TakeBackup(), f.Genesis.Operators[0]
	protocoltest.Require(f.Operators[0].RotateEpoch())
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == offline.SigningKey || m.From == offline.SigningKey }
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(5 * time.Second)
	deadline := f.Loop.Now() + statusDelay
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = f.Loop.Now() < deadline && refereetest.HasType[*message.EpochStatus](m)
	}
	f.RestartOperator(0)
	return f.checkEarlierSecretsAreErased()
}

func (f fixture) checkEarlierSecretsAreErased() error {
	f.Loop.Advance(3 * time.Minute)
	f.TakeBackup()
	f.Loop.Advance(2 * time.Minute)
	if epochs := f.KeyFiles[f.Genesis.Operators[0].Name].Epochs; len(epochs) != 1 || epochs[0].Epoch <= 2 {
		return fmt.Errorf("the key file holds %d epochs from %d on, expected one after 2", len(epochs), epochs[0].Epoch)
	}
	return nil
}

func TestPoolRotationResharesNoKeyToASecretWhoseRegistrationIsLost(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RequireSuccess(f.returnAfterPoolRotation(0))
	publicKey := f.GetKey(f.Leader, "vault").Record.PublicKey
	f.RequireSharing(f.ExportShares(publicKey), publicKey, f.GetKey(f.Leader, "vault").Session.Generation, 4)
}

func TestKnownIssueOperatorThatLearnsOfAPoolRotationLateKeepsASecret(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	err := f.returnAfterPoolRotation(30 * time.Second)
	knownissue.Bug{Name: "pool-rotation-keeps-earlier-secret"}.ExpectFailure(t, func() error { return err })
	f.commitAction(new(record.RotatePool))
	f.RequireSuccess(f.checkEarlierSecretsAreErased())
}

// The operator keeps running, so its secret counts as fresh until it copies the rotation that it has missed.
func TestKnownIssueRunningOperatorRegistersASecretBeforeAMissedRotation(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup, first := f.TakeBackup(), f.Genesis.Operators[0].SigningKey
	protocoltest.Require(f.Operators[0].RotateEpoch())
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == first }
	f.commitAction(new(record.RotatePool))
	f.RestoreBackup(backup)
	var violation error
	f.Intercept = func(m *refereetest.Message) {
		if m.To == first && refereetest.HasType[*message.RetainedRecords](m) {
			m.Delay = 1500 * time.Millisecond
		}
		if sent, isRegistration := m.Content.(*message.EpochRegistration); isRegistration && m.From == first &&
			sent.Keys.Epoch == 2 {
			violation = errors.New("the operator has registered its secret from before the rotation")
		}
	}
	f.AcceptLoss()
	f.Loop.Advance(2 * time.Minute)
	f.RequireEqual("the epoch after the recovery", f.getCurrentEpoch(0), 3)
	knownissue.Bug{Name: "pool-rotation-keeps-earlier-secret"}.ExpectFailure(t, func() error { return violation })
}

func TestRotationRequestIsNotSatisfiedByASecretWhoseRegistrationIsLost(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	protocoltest.Require(f.Operators[0].RotateEpoch())
	f.Loop.Advance(5 * time.Second)
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		if isPage && !protocol.ContainsParty(f.Genesis.Referees, m.From) {
			page.Entries = nil
		}
		m.IsDropped = refereetest.HasType[*message.EpochRegistration](m)
	}
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the epoch in the restored ledger", f.getCurrentEpoch(0), 1)
	for range 2 { // The repeat adds no epoch.
		f.RequireEqual("the requested epoch", int(protocoltest.Require(f.Operators[0].RotateEpoch())), 3)
	}
	f.Intercept = nil
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the registered epoch", f.getCurrentEpoch(0), 3)
}

func TestRotationRequestIsNotSatisfiedByAFirstSecretWhoseRegistrationIsLost(t *testing.T) {
	f := startFixture(t, refereetest.Options{OperatorCount: 5, StoppedOperatorCount: 1})
	backup := f.TakeBackup()
	f.StartOperator(f.Genesis.Operators[4].Name)
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the epoch before the recovery", f.getCurrentEpoch(4), 1)
	f.Intercept = func(m *refereetest.Message) {
		page, isPage := m.Content.(*message.RetainedRecords)
		if isPage && !protocol.ContainsParty(f.Genesis.Referees, m.From) {
			page.Entries = nil
		}
		m.IsDropped = refereetest.HasType[*message.EpochRegistration](m)
	}
	f.RestoreBackup(backup)
	f.AcceptLoss()
	f.RequireEqual("the epoch count in the restored ledger", len(f.Leader.GetView().Registry.Operators[4].Epochs), 0)
	for range 2 { // The repeat adds no epoch.
		f.RequireEqual("the requested epoch", int(protocoltest.Require(f.Operators[4].RotateEpoch())), 2)
	}
	f.Intercept = nil
	f.Loop.Advance(time.Minute)
	f.RequireEqual("the registered epoch", f.getCurrentEpoch(4), 2)
}
