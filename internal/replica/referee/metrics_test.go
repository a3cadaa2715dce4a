package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
)

func TestReplicaWithoutAQuorumExportsNoValueOfTheCluster(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for _, hasQuorum := range []bool{true, false} {
		c.Intercept = func(m *refereetest.Message) { m.IsDropped = !hasQuorum }
		c.Loop.Advance(10 * time.Second)
		samples := c.Leader.ListMetrics()
		for _, name := range []string{"ledger_keys_total", "ledger_verdicts_total", "ledger_offline_operators",
			"referee_can_issue", "referee_keys_unavailable", "referee_closing_vaults", "referee_pending_spending_keys"} {
			if slices.ContainsFunc(samples, func(s machine.Sample) bool { return s.Name == name }) != hasQuorum {
				t.Errorf("%s is exported: %t, expected %t", name, !hasQuorum, hasQuorum)
			}
		}
	}
}
