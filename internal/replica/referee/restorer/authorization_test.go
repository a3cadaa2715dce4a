package restorer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestUnauthorizedRecoveryNoticeStopsNoReplica(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	unsigned := refereetest.SignRecovery(f.Genesis.GetAuthority(), f.Leader.GetView().ComputeCheckpoint(),
		f.ReadWallClock())
	expired := &record.SignedAction{Expiry: 1, Action: unsigned.Action}
	expired.Approvals = ledgertest.SignAsQuorum(f.Genesis, expired.ComputeDigest(f.Genesis.ClusterID))
	unsigned.Approvals = expired.Approvals
	for _, authorization := range []*record.SignedAction{unsigned, expired} {
		f.SendMessage(f.Genesis.Referees[0].Key, f.Genesis.Referees[1].Key,
			&message.RecoveryNotice{Authorization: wire.Encode(authorization)})
	}
	f.Loop.Advance(time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), protocol.RefereeCount)
}

// A rebuild can outlast the expiry, and a replica with a new disk must still learn of the recovery.
func TestTwoReplicasPassOnAnExpiredAuthorization(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	expired := refereetest.SignRecovery(f.Genesis.GetAuthority(), f.Replicas[0].GetView().ComputeCheckpoint(),
		f.ReadWallClock())
	expired.Expiry = 1
	expired.Approvals = ledgertest.SignAsQuorum(f.Genesis, expired.ComputeDigest(f.Genesis.ClusterID))
	for index, expected := range []bool{false, true} {
		f.SendMessage(f.Genesis.Referees[index].Key, f.Genesis.Referees[4].Key,
			&message.RecoveryNotice{Authorization: wire.Encode(expired)})
		f.Loop.Advance(time.Second)
		if isPending := f.Replicas[4].GetStatus().IsRecoveryPending; isPending != expected {
			t.Fatalf("after %d notices IsRecoveryPending is %t, expected %t", index+1, isPending, expected)
		}
	}
}

// The API would accept the removed administrator only from a replica that has not reached any operator yet.
func TestRecoveryByARemovedAdministratorServesNothing(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	backup := f.TakeBackup()
	f.commitAction(ledgertest.NewAdministratorChange(f.Genesis.GetAuthority(), "dana"))
	current := f.Leader.GetView().GetAuthority()
	f.RestoreBackup(backup)
	f.authorizeRecovery(f.Genesis.GetAuthority(), f.Replicas...)
	f.Loop.Advance(segment.LeaseWait + 10*time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), 0)
	f.authorizeRecovery(current, f.Replicas...)
	f.Loop.Advance(segment.LeaseWait + 5*time.Second)
	f.RequireEqual("the serving replica count", f.countServingReplicas(), protocol.RefereeCount)
}

// A replica applies a peer's authorization outside the loop, so a later one can be pending by then.
func TestLateAuthorizationDoesNotReplaceALaterPendingRecovery(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	checkpoint, now := f.Replicas[0].GetView().ComputeCheckpoint(), f.ReadWallClock()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RecoveryNotice](m) }
	for _, signingTime := range []time.Time{now, now.Add(-time.Second)} {
		authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(), checkpoint, signingTime)
		for _, n := range f.Replicas {
			f.RequireSuccess(n.Recover(authorization))
		}
	}
	f.WaitForLeader()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the restart term", int(f.Leader.GetView().GetLatestRecovery().RestartTerm), int(now.Unix()))
}

// The command starts a recovery on no replica if one refuses it. A lagging one would pass it to the others later.
func TestServingReplicasRefuseARepetitionThatALaggingOneAccepts(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.createKey("recorded")
	f.RestoreBackup(f.TakeBackup())
	checkpoint, lagging := f.Replicas[0].GetView().ComputeCheckpoint(), f.Replicas[4]
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == lagging.GetIdentityKey() }
	f.AuthorizeRecovery(checkpoint)
	f.Loop.Advance(10 * time.Second)
	authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(), checkpoint, f.ReadWallClock())
	f.RequireSuccess(lagging.ValidateRecovery(authorization))
	for _, n := range f.Replicas[:4] {
		if err := n.ValidateRecovery(authorization); err == nil || !strings.Contains(err.Error(), "follows a leader") {
			t.Fatalf("the error is %v, expected a refusal because the replica has a leader", err)
		}
	}
	f.Intercept = nil
	f.WaitForLeader()
	f.AcceptLossAsTenant()
	f.createKey("later")
}

// The backup makes an epoch erasable, which the leader would propose before the recovery if that takes a second.
func TestNoOtherRecordPrecedesAPendingRecovery(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.commitAction(new(record.RotatePool))
	f.Loop.Advance(15 * time.Second)
	f.TakeBackup()
	f.RestoreBackup(f.TakeBackup()) // It holds the record of the first backup.
	size := f.Replicas[0].GetView().Size
	// The ledger rejects this authorization, so the recovery stays pending under a leader.
	rejected := refereetest.SignRecovery(f.Genesis.GetAuthority(), f.Replicas[0].GetView().ComputeCheckpoint(),
		f.ReadWallClock())
	rejected.Action.(*record.RecoverLedger).RetiredOperators = []string{"unknown"}
	rejected.Approvals = ledgertest.SignAsQuorum(f.Genesis, rejected.ComputeDigest(f.Genesis.ClusterID))
	for _, n := range f.Replicas {
		f.RequireSuccess(n.Recover(rejected))
	}
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the ledger size while the recovery is pending", int(f.Replicas[0].GetView().Size), int(size))
	f.AcceptLoss()
	f.WaitUntil("epoch 1 is erased", 2*time.Minute, func() bool { return f.HasEpochs(2) })
}
