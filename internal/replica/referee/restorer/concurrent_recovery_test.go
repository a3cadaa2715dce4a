package restorer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// runConcurrentLastResorts sends all replicas one last resort, and each replica that selectReplicas returns a second
// one. Each command takes its term from the clock. The referee must then serve one of the two terms.
func runConcurrentLastResorts(t *testing.T, selectReplicas func(f fixture, earlierTerm uint64) []*referee.Node) {
	f := startFixture(t, refereetest.Options{})
	f.RestoreBackup(f.TakeBackup())
	earlier := protocoltest.Require(f.ChooseRecovery(recovery.Request{AcceptsLoss: true}))
	later, authority := *earlier, f.Replicas[0].GetView().GetAuthority()
	later.RestartTerm++
	for _, n := range f.Replicas {
		f.RequireSuccess(n.Recover(ledgertest.SignCurrentAction(authority, earlier)))
	}
	for _, n := range selectReplicas(f, earlier.RestartTerm) {
		_ = n.Recover(ledgertest.SignCurrentAction(authority, &later)) // A refusal is a valid result.
	}
	f.Loop.Advance(time.Minute)
	for _, n := range f.Replicas {
		f.RequireSuccess(n.CheckReadiness())
	}
	var barrierErr error
	isDone := false
	f.Replicas[0].RequestReadBarrier(func(err error) { barrierErr, isDone = err, true })
	f.WaitUntil("the read barrier ends", 5*time.Second, func() bool { return isDone })
	f.RequireSuccess(barrierErr) // It fails in a fenced term.
}

func TestLastResortThatReachesALaggingFollowerIsDropped(t *testing.T) {
	runConcurrentLastResorts(t, func(f fixture, earlierTerm uint64) []*referee.Node {
		for range 100_000 {
			f.Loop.Advance(100 * time.Microsecond)
			lagging := slices.DeleteFunc(slices.Clone(f.Replicas), func(n *referee.Node) bool {
				return n.GetView().GetTerm() == earlierTerm
			})
			if len(lagging) > 0 && len(lagging) < len(f.Replicas) {
				return lagging[len(lagging)-1:]
			}
		}
		t.Fatal("no replica has applied the earlier recovery before another")
		return nil
	})
}

func TestConcurrentLastResortsLeaveAServingReferee(t *testing.T) {
	for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 50 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runConcurrentLastResorts(t, func(f fixture, _ uint64) []*referee.Node {
				f.Loop.Advance(delay)
				return f.Replicas
			})
		})
	}
}
