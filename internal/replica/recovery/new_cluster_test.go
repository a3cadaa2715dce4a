package recovery_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// The operators start for the first time, and the responses with their first positions never arrive.
func TestKnownIssueRestoreOfANewClusterNeedsFirstPositions(t *testing.T) {
	c := &cluster{Cluster: refereetest.StartCluster(t,
		refereetest.Options{CommitteeSize: 7, Threshold: 5, StoppedOperatorCount: 7})}
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.LedgerSizeResponse](m) }
	for _, admitted := range c.Genesis.Operators {
		c.StartOperator(admitted.Name)
	}
	c.Loop.Advance(5 * time.Second)
	c.CreateKeys(c.Leader, 1)
	c.certifyLedger()
	marker, err := c.restoreBackup()
	knownissue.Bug{Name: "restore-needs-first-positions"}.ExpectFailure(t, func() error {
		if err != nil {
			c.requireRefusal(marker, err, "0 of 7 witnesses", "because they are new")
		}
		return err
	})
	if marker.Ledger.Size < c.certified.Size {
		t.Fatalf("the refused ledger has %d entries, expected all %d certified ones", marker.Ledger.Size, c.certified.Size)
	}
	c.Intercept = nil
	c.StartReplicas()
	c.Recover(recovery.Request{AcceptsLoss: true})
	c.RequireEqual("the key count after the last resort", int(c.Leader.GetView().Counters.Keys), 1)
}
