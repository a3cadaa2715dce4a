package restorer_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// Each run takes its term from the clock. The later one reaches a follower that has not yet applied the earlier one.
func TestKnownIssueConcurrentLastResortsStopTheReferee(t *testing.T) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	earlier := protocoltest.Require(f.ChooseRecovery(recovery.Request{AcceptsLoss: true}))
	later, authority := *earlier, f.Replicas[0].GetView().GetAuthority()
	later.RestartTerm++
	authorization := ledgertest.SignCurrentAction(authority, earlier)
	for _, n := range f.Replicas {
		f.RequireSuccess(n.Recover(authorization))
	}
	lagging := -1
	for step := 0; lagging < 0; step++ {
		if step > 100_000 {
			t.Fatal("no replica has applied the earlier recovery before another")
		}
		f.Loop.Advance(100 * time.Microsecond)
		appliedCount, pendingIndex := 0, -1
		for index, n := range f.Replicas {
			if n.GetView().GetTerm() == earlier.RestartTerm {
				appliedCount++
			} else {
				pendingIndex = index
			}
		}
		if appliedCount > 0 {
			lagging = pendingIndex
		}
	}
	knownissue.Bug{Name: "concurrent-last-resorts"}.ExpectFailure(t, func() error {
		_ = f.Replicas[lagging].Recover(ledgertest.SignCurrentAction(authority, &later)) // A refusal would be a fix.
		f.Loop.Advance(time.Minute)
		return f.Replicas[lagging].CheckReadiness()
	})
}
