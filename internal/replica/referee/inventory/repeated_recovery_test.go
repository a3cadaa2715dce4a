package inventory_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The command starts a recovery on no replica if one refuses it. A lagging one would pass it to the others later.
func TestServingReplicasRefuseARepetitionThatALaggingOneAccepts(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.createKey("recorded")
	f.RestoreBackup(f.TakeBackup())
	checkpoint, lagging := f.Replicas[0].GetView().ComputeCheckpoint(), f.Replicas[4]
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = m.To == lagging.GetIdentityKey() }
	f.AuthorizeRecovery(checkpoint)
	f.Loop.Advance(10 * time.Second)
	recovery, authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(), checkpoint, f.ReadWallClock())
	f.RequireSuccess(lagging.ValidateRecovery(recovery, authorization))
	for _, n := range f.Replicas[:4] {
		if err := n.ValidateRecovery(recovery, authorization); err == nil || !strings.Contains(err.Error(), "serves") {
			t.Fatalf("the error is %v, expected a refusal because the replica serves", err)
		}
	}
	f.Intercept = nil
	f.WaitForLeader()
	f.AcceptLossAsTenant()
	f.createKey("later")
}

// A replica applies a peer's authorization outside the loop, so a later one can be pending by then.
func TestLateAuthorizationDoesNotReplaceALaterPendingRecovery(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	checkpoint, now := f.Replicas[0].GetView().ComputeCheckpoint(), f.ReadWallClock()
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.RecoveryNotice](m) }
	for _, signingTime := range []time.Time{now, now.Add(-time.Second)} {
		recovery, authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(), checkpoint, signingTime)
		for _, n := range f.Replicas {
			f.RequireSuccess(n.Recover(recovery, authorization))
		}
	}
	f.WaitForLeader()
	f.Loop.Advance(10 * time.Second)
	f.RequireEqual("the restart term", int(f.Leader.GetView().GetLatestRecovery().RestartTerm), int(now.Unix()))
}
