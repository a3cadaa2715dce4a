package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestNewDiskJoinsARecoveryWhoseAuthorizationHasExpired(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.loseRevocation()
	f.silenceOperators(0, 2)
	recovery, authorization := refereetest.SignRecovery(f.Genesis.GetAuthority(),
		f.Replicas[0].GetView().ComputeCheckpoint(), f.ReadWallClock())
	authorization.Expiry = record.NewTimestamp(f.ReadWallClock().Add(time.Second))
	authorization.Approvals = ledgertest.SignAsQuorum(f.Genesis, authorization.ComputeDigest(f.Genesis.ClusterID))
	for _, n := range f.Replicas {
		f.RequireSuccess(n.Recover(recovery, authorization))
	}
	f.requireServingCount("before the disk is replaced", 0)
	f.ReplaceDisk(4)
	f.WaitUntil("the replica has rejoined", time.Minute, func() bool {
		return f.Replicas[4].GetReplica().GetStatus().Running
	})
	f.requireServingCount("with the new disk", 0)
	f.Intercept = nil
	f.requireServingCount("with all operators", protocol.RefereeCount)
	f.requireRevokedAuditor("former")
}
