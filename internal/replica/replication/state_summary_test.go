package replication

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"
)

// The lagging replica's vote elects a leader that cannot commit, and has applied less than the other possible source.
func TestTransferCompletesWhileItsRequestsReachOnlyALeaderWithoutAQuorum(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	ahead, behind, lagging, wiped := ids[0], ids[1], ids[2], ids[3:]
	c.partitionNetwork(lagging)
	c.commitCommands(ahead, 200)
	c.clock.Advance(time.Second)
	aheadNode, behindNode := c.getReplica(ahead).node, c.getReplica(behind).node
	commitIndex := aheadNode.applied.Index
	c.intercept = func(from, to ReplicaID, content body, _ func()) bool {
		switch m := content.(type) {
		case *raftMessage:
			return from == ahead && m.commit > commitIndex && behindNode.applied.Index <= commitIndex
		case *summaryRequest:
			return to == behind && (behindNode.raft == nil || behindNode.raft.BasicStatus().RaftState != raft.StateLeader)
		}
		return false
	}
	c.commitCommands(ahead, 1)
	for _, id := range wiped {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.clock.Advance(4 * time.Second)
	c.startReplicas(wiped...)
	if behindNode.applied.Index >= aheadNode.applied.Index ||
		behindNode.log.compacted.Index <= c.getReplica(lagging).node.log.lastIndex {
		t.Fatalf("the sources have applied %v and %v, and the log starts after %v", aheadNode.applied, behindNode.applied,
			behindNode.log.compacted)
	}
	c.removePartition()
	c.waitUntil("the lagging replica has the state", 30*time.Second, func() bool {
		aheadNode.postponeCampaign()
		return c.getReplica(lagging).node.applied.Index > commitIndex
	})
	c.waitForConvergence(ids...)
}
