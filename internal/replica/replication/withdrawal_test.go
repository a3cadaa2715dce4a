package replication

import (
	"testing"
	"time"
)

func TestPeersOfAnAbandonedBranchCauseNoWithdrawal(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	node := c.getReplica(ids[0]).node
	node.SetConflictingPeers(ids[2:], 1000)
	c.clock.Advance(time.Second)
	c.waitForConvergence(ids...)

	c.loseAllDisks(ids)
	c.acceptLoss(1000)
	c.waitForConvergence(ids...)
	c.getReplica(ids[0]).node.SetConflictingPeers(ids[2:], 0)
	c.clock.Advance(time.Second)
	c.requireWaiting(ids[0], "has withdrawn")
	c.waitForConvergence(ids[1:]...)
}

func TestWithdrawnReplicasConfirmNoState(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	for _, id := range ids[3:] {
		c.getReplica(id).node.SetConflictingPeers(ids[:3], 0)
	}
	c.clock.Advance(time.Second)
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		if content.getKind() == kindSummaryResponse && (from == ids[3] || from == ids[4]) {
			t.Errorf("replica %d offered its state after it had withdrawn", from)
		}
		return false
	}
	c.replaceDisk(ids[2], newEmptyDisk())
	c.startReplicas(ids[2])
	c.waitForConvergence(ids[:3]...)
}
