package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// startWithUnwitnessedActivation returns a backup that holds an unpinned key. No witness stores the later activation
// until the caller clears Intercept.
func startWithUnwitnessedActivation(t *testing.T) (f *fixture, backup []byte) {
	f = &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	backup = f.TakeBackup()
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "lost"), time.Second))
	f.enrollCredential()
	f.Loop.Advance(time.Second)
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	f.WallClockOffset = protocol.DefaultEnrollmentDelay + time.Minute
	f.WaitUntil("the enrollment is active", time.Second, func() bool {
		return protocoltest.Require(f.Leader.GetView().GetEnrollment(f.Genesis.Tenants[0].Name)).Active != nil
	})
	return f, backup
}

func TestKeySignsForOtherKeysAfterALostActivation(t *testing.T) {
	for _, vaultID := range []string{"vault", "lost"} { // The new key of a lost vault inherits the pin of a reshare.
		t.Run(vaultID, func(t *testing.T) {
			f, backup := startWithUnwitnessedActivation(t)
			f.RequireRefusal(f.WaitForCall(f.StartReshare(f.Leader, vaultID, 0), time.Minute), refusal.TooFewOperators)
			f.Loop.Advance(time.Second)
			f.RestoreBackup(backup)
			f.Intercept = nil
			f.AcceptLoss()
			f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, vaultID), time.Minute))
			f.publicKey = f.GetKey(f.Leader, vaultID).Record.PublicKey
			tenant := f.Genesis.Tenants[0].Name
			f.submitRecord(ledgertest.NewEnroll(f.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(),
				successor, nil))
			f.Loop.Advance(2 * time.Second)
			f.WallClockOffset += protocol.DefaultEnrollmentDelay
			f.Loop.Advance(2 * time.Second)
			f.RequireSuccess(f.signWith(successor))
			f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, vaultID, 0), time.Minute))
		})
	}
}

// Only the last resort loses a certified activation, and its reset of the operators drops their pins.
func TestKeySignsAndRotatesAfterTheLastResortHasLostItsPin(t *testing.T) {
	f, backup := startWithUnwitnessedActivation(t)
	f.Intercept = nil
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), time.Minute))
	f.RestoreBackup(backup)
	f.AcceptLoss()
	tenant := f.Genesis.Tenants[0].Name
	f.submitRecord(ledgertest.NewEnroll(f.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(), successor,
		nil))
	f.Loop.Advance(2 * time.Second)
	f.WallClockOffset += protocol.DefaultEnrollmentDelay
	f.Loop.Advance(2 * time.Second)
	f.RequireSuccess(f.signWith(successor))
	f.RequireSuccess(f.SubmitAction(new(record.RotatePool)))
	f.WaitUntil("the rotation reshares the key", 2*time.Minute, func() bool {
		return f.GetKey(f.Leader, "vault").Session.Generation > 0
	})
}

func TestReshareWaitsForTheCertificationOfTheActivation(t *testing.T) {
	f, _ := startWithUnwitnessedActivation(t)
	f.Sent = nil
	f.StartReshare(f.Leader, "vault", 0)
	f.Loop.Advance(3 * time.Second)
	f.RequireEqual("the open session count", int(f.Leader.GetView().Counters.OpenSessions), 1)
	f.RequireEqual("the approval count", len(refereetest.ListSent[*message.ApprovalResponse](f.Cluster)), 0)
	f.Intercept = nil
	f.WaitUntil("the key is pinned", 5*time.Second, func() bool { return f.Leader.GetView().Counters.PinnedKeys == 1 })
}
