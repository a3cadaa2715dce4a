package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestFourReplicasServeAfterAllFiveHaveStopped(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.crashReplicas(ids...)
	c.startReplicas(ids[:4]...)
	c.clock.Advance(5 * time.Minute)
	knownissue.Bug{Name: "restart-needs-all-five-replicas"}.ExpectFailure(t, func() error {
		succeeded := c.readState(ids[0])
		c.clock.Advance(5 * time.Second)
		if !*succeeded {
			return fmt.Errorf("four intact replicas serve no read, and wait for %q",
				c.getReplica(ids[0]).node.GetStatus().WaitingFor)
		}
		return nil
	})
	c.startReplicas(ids[4])
	c.waitForConvergence(ids...)
}
