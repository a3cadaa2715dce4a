package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// startPartialRecovery lets two replicas survive, and applies a recovery to only two of the three with empty disks, as
// if the third had restarted since it was proposed. prepareSurvivors runs after the loss of the disks.
func startPartialRecovery(t *testing.T, prepareSurvivors func(*testCluster, []ReplicaID)) (*testCluster, []ReplicaID) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.clock.Advance(time.Second)
	for _, id := range ids[2:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	prepareSurvivors(c, ids)
	c.startReplicas(ids[2:]...)
	c.requireWaiting(ids[2], "of 5")
	c.recoverReplicas(1000, ids[:4]...)
	c.clock.Advance(90 * time.Second)
	for _, id := range ids[2:4] {
		if status := c.getReplica(id).node.GetStatus(); !status.Running {
			t.Fatalf("replica %d has status %+v, expected it to run", id, status)
		}
	}
	return c, ids
}

func TestRunningSurvivorsElectOneOfTwoRebuiltReplicas(t *testing.T) {
	c, ids := startPartialRecovery(t, func(*testCluster, []ReplicaID) {})
	if c.findLeader(ids...) == 0 {
		t.Fatal("four replicas have run for 90 s without a leader")
	}
	c.waitForConvergence(ids...)
}

// The survivors cannot know whether the fifth replica had committed their last entry before it lost its disk.
func TestKnownIssueSurvivorsWithAnUnappliedEntryJoinAPartialRecovery(t *testing.T) {
	c, ids := startPartialRecovery(t, func(c *testCluster, ids []ReplicaID) { c.proposeCommand(ids[0]) })
	if node := c.getReplica(ids[1]).node; node.applied == node.log.getLast() && c.findLeader(ids...) == 0 {
		t.Fatal("the follower has no unapplied entry")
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
