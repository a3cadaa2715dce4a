package signingservice_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// startWithUnretainedActivation returns a backup that holds an unpinned key. No operator stores the later enrollment.
func startWithUnretainedActivation(t *testing.T) (f *fixture, backup []byte) {
	f = &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	backup = f.TakeBackup()
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "lost"), time.Second))
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) }
	f.enrollAndEndDelay()
	return f, backup
}

func TestKeySignsForOtherKeysAfterALostActivation(t *testing.T) {
	for _, vaultID := range []string{"vault", "lost"} { // The new key of a lost vault inherits the pin of a reshare.
		t.Run(vaultID, func(t *testing.T) {
			f, backup := startWithUnretainedActivation(t)
			t.Log("the reshare's error:", f.WaitForCall(f.StartReshare(f.Leader, vaultID, 0), time.Minute))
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

// No operator returns the activation, as with --accept-responses.
func TestKnownIssueLostPinStopsSignaturesAndThePoolRotation(t *testing.T) {
	f, backup := startWithUnretainedActivation(t)
	f.TakeBackup()
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), time.Minute))
	f.RestoreBackup(backup)
	f.Intercept = nil
	f.AcceptLoss()
	tenant := f.Genesis.Tenants[0].Name
	f.submitRecord(ledgertest.NewEnroll(f.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(), successor,
		nil))
	f.Loop.Advance(2 * time.Second)
	f.WallClockOffset += protocol.DefaultEnrollmentDelay
	f.Loop.Advance(2 * time.Second)
	bug := knownissue.Bug{Name: "lost-pin-freezes-recorded-key"}
	bug.ExpectFailure(t, func() error { return f.signWith(successor) })
	f.RequireSuccess(f.SubmitAction(new(record.RotatePool)))
	f.Loop.Advance(2 * time.Minute)
	bug.ExpectFailure(t, func() error {
		if f.GetKey(f.Leader, "vault").Session.Generation == 0 {
			return errors.New("the rotation has not reshared the key")
		}
		return nil
	})
}

func TestRecordedBackupOfTheActivationAllowsTheFirstPin(t *testing.T) {
	f, _ := startWithUnretainedActivation(t)
	f.TakeBackup()
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), time.Minute))
	f.RequireEqual("the number of pinned keys", int(f.Leader.GetView().Counters.PinnedKeys), 1)
}

// Such a session was proposed before the activation was applied, or by a leader of an earlier release.
func TestOpenReshareWaitsForTheRetentionOfTheActivation(t *testing.T) {
	f, _ := startWithUnretainedActivation(t)
	vault := protocoltest.Require(f.Leader.GetView().FindVaultByPublicKey(f.publicKey))
	open := vault.PlanOpen(vault.Curve)
	open.ProveDraw(f.Genesis.ClusterID, f.KeyFiles[f.Genesis.Referees[0].Name].DeriveVRFKey())
	f.submitRecord(open)
	f.Loop.Advance(3 * time.Second)
	f.RestartReplica(f.Leader)
	f.Loop.Advance(3 * time.Second)
	f.WaitForLeader()
	f.RequireEqual("the number of pinned keys", int(f.Leader.GetView().Counters.PinnedKeys), 0)
	f.Intercept = nil
	f.WaitUntil("the key is pinned", 5*time.Second, func() bool { return f.Leader.GetView().Counters.PinnedKeys == 1 })
}

func TestRepairDoesNotWaitForTheRetentionOfTheActivation(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{
		OperatorCount: 9, CommitteeSize: 7, Threshold: 5, Settings: machine.Settings{LostAfter: 20 * time.Second}})}
	f.createVault()
	isOffline := map[signature.PublicKey]bool{}
	f.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.RetainedRecords](m) || isOffline[m.From] || isOffline[m.To]
	}
	f.enrollAndEndDelay()
	for _, member := range f.GetKey(f.Leader, "vault").Session.Members[:2] {
		isOffline[f.Genesis.Operators[member.Operator].SigningKey] = true
	}
	f.WaitUntil("the key is repaired", 2*time.Minute, func() bool {
		return f.GetKey(f.Leader, "vault").Session.Generation > 0
	})
}
