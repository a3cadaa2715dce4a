package replication

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication/health"
)

// delayAppends keeps the replica with id behind by delay, as a backlog does.
func (c *testCluster) delayAppends(id ReplicaID, delay time.Duration) {
	c.intercept = func(_, to ReplicaID, content body, deliver func()) bool {
		m, isRaft := content.(*raftMessage)
		if to != id || !isRaft || m.getType() != raftpb.MsgApp {
			return false
		}
		c.clock.Schedule(delay, deliver)
		return true
	}
}

func TestRestartedReplicaIsAvoidedUntilItHasAppliedItsBacklog(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	leader, r := c.getReplica(ids[0]).node, c.getReplica(ids[1])
	c.crashReplicas(r.id)
	c.runUnderLoad(3 * time.Second)
	c.delayAppends(r.id, 600*time.Millisecond)
	c.startReplicas(r.id)
	for end := c.clock.Now() + 5*time.Second; c.clock.Now() < end; c.clock.Advance(time.Millisecond) {
		if c.clock.Now()%(20*time.Millisecond) < time.Millisecond {
			c.proposeCommand(ids[0])
		}
		if leader.IsRunning(r.id) && leader.GetHealth(r.id).Cause != health.CauseBacklog {
			t.Fatalf("the leader takes the replica for healthy at index %d of %d", r.node.applied.Index, leader.applied.Index)
		}
	}
	if _, err := leader.TransferLeadership(r.id); err == nil || !strings.Contains(err.Error(), "still applying") {
		t.Errorf("a transfer to the replica returned %v", err)
	}
	c.intercept = nil
	c.runUnderLoad(1500 * time.Millisecond)
	if health := leader.GetHealth(r.id); r.node.monitor.IsImpaired() || !leader.IsRunning(r.id) || health.Cause != 0 {
		t.Errorf("the health of the current replica is %+v", health)
	}
}

func TestRunningReplicaIsImpairedOnlyByALongLag(t *testing.T) {
	for delay, isExpected := range map[time.Duration]bool{500 * time.Millisecond: false, 2 * time.Second: true} {
		c, ids := startCluster(t, 1, Limits{})
		c.runUnderLoad(2 * time.Second)
		c.delayAppends(ids[1], delay)
		c.runUnderLoad(4 * time.Second)
		if actual := c.getReplica(ids[1]).node.monitor.IsImpaired(); actual != isExpected {
			t.Errorf("with a lag of %v, IsImpaired returned %t", delay, actual)
		}
	}
}

func TestOnePeerCannotMakeAReplicaSeemBehind(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	n := c.getReplica(ids[1]).node
	for liarCount, liar := range ids[2:4] {
		n.getPeer(liar).probes.applied = EntryID{Term: n.log.term, Index: 1 << 40}
		if index := n.findPeerAppliedIndex(); (index == 1<<40) != (liarCount == 1) {
			t.Errorf("with %d false reports, findPeerAppliedIndex returned %d", liarCount+1, index)
		}
	}
}
