package recovery_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRefusedRestoreKeepsALongerDiskUnlessOnlyUnwitnessedEntriesContradictIt(t *testing.T) {
	// Two clusters with one genesis have the same history until their first auditors.
	startBranch := func(t *testing.T, isWitnessed bool, auditors ...string) (*refereetest.Cluster, *ledger.View) {
		c := refereetest.StartCluster(t, refereetest.Options{})
		c.Loop.Advance(3 * time.Second)
		c.Intercept = func(m *refereetest.Message) {
			m.IsDropped = !isWitnessed && refereetest.HasType[*message.SegmentPiece](m)
		}
		for _, name := range auditors {
			c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty(name)}))
		}
		c.Loop.Advance(2 * time.Second)
		return c, c.Leader.GetView()
	}
	_, rebuilt := startBranch(t, true, "a")
	for name, test := range map[string]struct {
		auditors            []string
		isWitnessed, isKept bool
	}{
		"unwitnessed extension": {[]string{"a", "b"}, false, true},
		"unwitnessed branch":    {[]string{"x", "y"}, false, false},
		"witnessed branch":      {[]string{"x", "y"}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, view := startBranch(t, test.isWitnessed, test.auditors...)
			keptSize := protocoltest.Require(recovery.FindKeptSize(c.DestroyReplicas()[0], rebuilt))
			if view.Size <= rebuilt.Size || (keptSize == view.Size) != test.isKept {
				t.Fatalf("%d of %d entries are kept beside %d rebuilt ones, expected a longer disk and isKept %t", keptSize,
					view.Size, rebuilt.Size, test.isKept)
			}
		})
	}
}
