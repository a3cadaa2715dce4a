package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// The recovery applies to only two of the three replicas with empty disks, as if the third had restarted since it was
// proposed.
func TestRunningSurvivorsElectOneOfTwoRebuiltReplicas(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.clock.Advance(time.Second)
	for _, id := range ids[2:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.startReplicas(ids[2:]...)
	c.requireWaiting(ids[2], "of 5")
	c.recoverReplicas(1000, ids[:4]...)
	c.clock.Advance(90 * time.Second)
	for _, id := range ids[2:4] {
		if status := c.getReplica(id).node.GetStatus(); !status.Running {
			t.Fatalf("replica %d has status %+v, expected it to run", id, status)
		}
	}
	knownissue.Bug{Name: "partial-recovery-elects-no-leader"}.ExpectFailure(t, func() error {
		if c.findLeader(ids...) == 0 {
			return errors.New("four replicas have run for 90 s without a leader")
		}
		return nil
	})
	c.recoverReplicas(1000, ids[4])
	c.waitForConvergence(ids...)
}
