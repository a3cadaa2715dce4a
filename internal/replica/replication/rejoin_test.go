package replication

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestFirstBootWaitsForAllReplicas(t *testing.T) {
	c := newTestCluster(t, 1, Limits{})
	c.startReplicas(1, 2, 3, 4)
	c.requireWaiting(1, "waiting for referee-5")
	c.startReplicas(5)
	c.waitForConvergence(allReplicas...)
}

// Stock Raft panics when the same leader reaches a wiped follower, never refills it if the
// panic is avoided, and refills it silently under a new leader.
func TestWipedFollowerRejoins(t *testing.T) {
	for name, changesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			c.commitCommands(ids[0], 5)
			c.replaceDisk(ids[1], newEmptyDisk())
			if changesLeader {
				c.crashReplicas(ids[0])
				ids = ids[1:]
			}
			c.startReplicas(ids[len(ids)-4])
			c.waitForConvergence(ids...)
			if !changesLeader && len(c.leaders) != 1 {
				t.Fatalf("a warm rejoin caused an election: leaders by term are %v", c.leaders)
			}
		})
	}
}

// Stock Raft elects a leader without the committed entry in this schedule.
func TestWipedReplicaDoesNotJoinStaleMajority(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.partitionNetwork(ids[:3]...)
	c.commitCommands(ids[0], 1)
	c.replaceDisk(ids[2], newEmptyDisk())
	c.partitionNetwork(ids[:2]...)
	c.startReplicas(ids[2])
	c.requireWaiting(ids[2], testNames[ids[0]-1])
	c.requireWaiting(ids[3], "waiting for a leader")
	c.removePartition()
	c.waitForConvergence(ids...)
}

func TestLeaderAndFollowerLoseTheirDisks(t *testing.T) {
	for name, restartsAll := range map[string]bool{"warm": false, "cold": true} {
		t.Run(name, func(t *testing.T) {
			c, ids := startCluster(t, 1, smallLimits)
			oldDisk := c.getReplica(ids[0]).disk.clone()
			c.partitionNetwork(ids[:3]...)
			c.commitCommands(ids[0], 100)
			if restartsAll {
				c.crashReplicas(ids[2:]...)
				c.startReplicas(ids[2:]...)
			}
			c.replaceDisk(ids[0], oldDisk)
			c.replaceDisk(ids[1], newEmptyDisk())
			c.startReplicas(ids[:2]...)
			c.partitionNetwork(ids[2])
			c.requireWaiting(ids[0], "waiting for "+testNames[ids[2]-1])
			c.removePartition()
			c.waitForConvergence(ids...)
		})
	}
}

func TestAcknowledgementOfEarlierBootIsDropped(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	var delayed []func()
	c.intercept = func(from, _ ReplicaID, content body, deliver func()) bool {
		m, isRaft := content.(*raftMessage)
		if from == ids[2] && (!isRaft || m.getType() == raftpb.MsgAppResp) {
			delayed = append(delayed, deliver)
			return true
		}
		return false
	}
	c.partitionNetwork(ids[:3]...)
	acknowledged := c.proposeCommand(ids[0])
	c.clock.Advance(300 * time.Millisecond)
	c.intercept = nil
	c.replaceDisk(ids[2], newEmptyDisk())
	c.startReplicas(ids[2])
	c.expireObjectionTimeout(ids[2])
	c.clock.Advance(100 * time.Millisecond)
	for _, deliver := range delayed {
		deliver()
	}
	c.clock.Advance(100 * time.Millisecond)
	if len(delayed) < 2 || *acknowledged {
		t.Fatalf("after %d delayed messages, the command is acknowledged: %v", len(delayed), *acknowledged)
	}
	c.removePartition()
	c.waitForConvergence(ids...)
}

func TestPowerLossOfAllReplicas(t *testing.T) {
	t.Parallel()
	var slowest time.Duration
	for seed := range uint64(20) {
		c, ids := startCluster(t, seed, Limits{})
		c.delay = 40 * time.Millisecond
		c.commitCommands(ids[0], 5)
		c.proposeCommand(ids[0])
		c.clock.Advance(c.drawDuration(100 * time.Millisecond))
		c.crashReplicas(ids...)
		c.startReplicas(ids...)
		slowest = max(slowest, c.waitUntil("a leader is ready", 3*time.Second, func() bool {
			return c.findLeader(ids...) != 0
		}))
		c.waitForConvergence(ids...)
	}
	t.Logf("slowest recovery in virtual time, at an 80 ms round trip: %v", slowest)
}

func TestSecondProcessStopsTheFirst(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	r := c.getReplica(ids[1])
	first := *r
	r.disk = r.disk.clone()
	c.startReplicas(r.id)
	c.waitForConvergence(ids...)
	*r = first
	first.node.HandleConnect(ids[0])
	c.clock.Advance(time.Second)
	if r.failure == nil || !strings.Contains(r.failure.Error(), "second process") {
		t.Fatalf("the superseded process reported %v", r.failure)
	}
}

func TestEmptyDiskReplacesAPermanentlyLostReplica(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.crashReplicas(ids...)
	c.replaceDisk(ids[4], newEmptyDisk())
	c.startReplicas(ids[1:]...)
	c.requireWaiting(ids[1], "waiting for "+testNames[ids[0]-1])
	c.replaceDisk(ids[0], newEmptyDisk())
	c.startReplicas(ids[0])
	c.waitForConvergence(ids...)
}
