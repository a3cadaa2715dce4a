package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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
