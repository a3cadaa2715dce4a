package replication

import (
	"fmt"
	"testing"
	"time"
)

func (c *testCluster) setSpareDiskSpace(spareBytes uint64) {
	for _, r := range c.replicas {
		if r.node != nil {
			r.node.SetSpareDiskSpace(spareBytes)
		}
	}
}

// startLoad proposes 20 KB a second on the leader, if there is one, until stop.
func (c *testCluster) startLoad() (stop func()) {
	isStopped := false
	var proposeNext func()
	proposeNext = func() {
		if leader := c.findLeader(allReplicas...); leader != 0 {
			c.commandCount++
			command := fmt.Appendf(nil, "%d-%400s", c.commandCount, "")
			_ = c.getReplica(leader).node.Propose(command, func(any, error) {}) // A refusal only lowers the load.
		}
		if !isStopped {
			c.clock.Schedule(20*time.Millisecond, proposeNext)
		}
	}
	proposeNext()
	return func() { isStopped = true }
}

// startSlowCopy wipes the second replica under load. Its copy takes about ten times as long as the load needs to fill
// Limits.MaxLogBytes, which is 2% of the state.
func startSlowCopy(t *testing.T, spareBytes uint64) (c *testCluster, ids []ReplicaID, stopLoad func()) {
	c, ids = startCluster(t, 1, Limits{MinLogBytes: 4 << 10, MaxLogBytes: 20 << 10, ChunkBytes: 2 << 10})
	c.commitLargeCommands(ids[0], 1000, 1000)
	c.replaceDisk(ids[1], newEmptyDisk())
	c.startReplicas(ids[1])
	c.limitLinks(ids[1], 100_000)
	c.setSpareDiskSpace(spareBytes)
	return c, ids, c.startLoad()
}

func TestWipedReplicaCatchesUpUnderLoadWithOneCopy(t *testing.T) {
	t.Parallel()
	for _, restartsLeader := range []bool{false, true} {
		c, ids, stopLoad := startSlowCopy(t, 10<<20)
		wiped := c.getReplica(ids[1])
		if c.clock.Advance(3 * time.Second); restartsLeader {
			restarted := ids[2]
			if wiped.node.catchUp.source.id == restarted {
				restarted = ids[3]
			}
			c.crashReplicas(restarted)
			c.startReplicas(restarted)
			c.setSpareDiskSpace(10 << 20)
			c.waitUntil("the restarted replica leads", 5*time.Second, func() bool {
				if leader := c.findLeader(ids...); leader != 0 && leader != restarted {
					c.getReplica(leader).node.startHandover(c.getReplica(leader).node.getPeer(restarted))
					c.clock.Advance(500 * time.Millisecond)
				}
				return c.findLeader(ids...) == restarted
			})
		}
		c.waitUntil("the wiped replica is current", time.Minute, func() bool {
			return wiped.machine.count+5 >= uint64(len(c.history))
		})
		c.clock.Advance(2 * time.Second)
		if wiped.machine.loadCount != 1 {
			t.Errorf("the replica has copied the state %d times, expected once", wiped.machine.loadCount)
		}
		if size := c.getReplica(ids[0]).node.GetStatus().LogBytes; size > 2*c.limits.MaxLogBytes {
			t.Errorf("the log still has %d bytes, expected at most %d", size, 2*c.limits.MaxLogBytes)
		}
		stopLoad()
		c.waitForConvergence(ids...)
	}
}

func TestLogOfACatchUpStaysWithinTheSpareDiskSpace(t *testing.T) {
	t.Parallel()
	const spareBytes = 60 << 10
	c, ids, stopLoad := startSlowCopy(t, spareBytes)
	c.clock.Advance(8 * time.Second)
	if size := c.getReplica(ids[0]).node.GetStatus().LogBytes; size < spareBytes*3/4 || size > spareBytes*5/4 {
		t.Errorf("the log has %d bytes, expected about %d", size, spareBytes)
	}
	stopLoad()
	c.waitForConvergence(ids...)
}

func TestLogShrinksOnceACopyingReplicaIsDown(t *testing.T) {
	t.Parallel()
	c, ids, _ := startSlowCopy(t, 10<<20)
	c.clock.Advance(5 * time.Second)
	c.crashReplicas(ids[1])
	c.intercept = nil
	c.clock.Advance(logRetentionTicks*tickInterval + time.Second)
	if size := c.getReplica(ids[0]).node.GetStatus().LogBytes; size > 2*c.limits.MaxLogBytes {
		t.Errorf("the log has %d bytes, expected at most %d", size, 2*c.limits.MaxLogBytes)
	}
}

func TestOnlyASlowLogKeepsMinLogBytes(t *testing.T) {
	t.Parallel()
	limits := Limits{MinLogBytes: 32 << 10, MaxLogBytes: 1 << 20, ChunkBytes: 1 << 10}
	c, ids := startCluster(t, 1, limits)
	stopLoad := c.startLoad()
	c.clock.Advance(10 * time.Second)
	for _, id := range ids {
		if size := c.getReplica(id).node.GetStatus().LogBytes; size >= limits.MinLogBytes*3/4 {
			t.Errorf("the fast log of replica %d has %d bytes, expected well below %d", id, size, limits.MinLogBytes)
		}
	}
	c.crashReplicas(ids[1])
	c.clock.Advance(5 * time.Second)
	c.startReplicas(ids[1])
	stopLoad()
	c.waitForConvergence(ids...)
	if loadCount := c.getReplica(ids[1]).machine.loadCount; loadCount != 1 {
		t.Errorf("the restarted replica has loaded %d states, expected only its own", loadCount)
	}
	for range 60 {
		c.commitLargeCommands(ids[0], 1, 1000)
		c.clock.Advance(maxFastSegmentTicks * tickInterval / 2)
	}
	if size := c.getReplica(ids[0]).node.GetStatus().LogBytes; size < limits.MinLogBytes {
		t.Errorf("the slow log has %d bytes, expected at least %d", size, limits.MinLogBytes)
	}
}
