package replication

import (
	"fmt"
	"testing"
	"time"
)

// checkAcknowledgedCommands is a testCluster.checkLog that knows what clients have seen.
func (c *testCluster) checkAcknowledgedCommands(r *testReplica, commands [][]byte) LogCheckResult {
	if r.machine.count+uint64(len(commands)) < c.acknowledgedCount {
		return LogContradicted
	}
	return LogConfirmed
}

func startCheckedCluster(t *testing.T) (*testCluster, []ReplicaID) {
	c, ids := startCluster(t, 1, Limits{})
	c.checkLog = c.checkAcknowledgedCommands
	c.commitCommands(ids[0], 5)
	return c, ids
}

func TestFourReplicasServeAfterAllFiveHaveStopped(t *testing.T) {
	for _, count := range []int{4, 3} {
		c, ids := startCheckedCluster(t)
		c.crashReplicas(ids...)
		started := ids[ReplicaCount-count:]
		c.startReplicas(started...)
		c.clock.Advance(20 * time.Second)
		c.requireWaiting(started[0], "all five must compare")
		c.waitForConvergence(started...)
		c.startReplicas(subtractElements(ids, started)...)
		c.waitForConvergence(ids...)
	}
}

func TestRejoinWithoutAllReplicasNeedsAConfirmationAndThreeHistories(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster, []ReplicaID){
		"no confirmation": func(c *testCluster, _ []ReplicaID) {
			c.checkLog = func(*testReplica, [][]byte) LogCheckResult { return LogUnconfirmed }
		},
		"two empty disks": func(c *testCluster, ids []ReplicaID) {
			c.replaceDisk(ids[2], newEmptyDisk())
			c.replaceDisk(ids[3], newEmptyDisk())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, ids := startCheckedCluster(t)
			c.crashReplicas(ids...)
			injectFault(c, ids)
			c.startReplicas(ids[:4]...)
			c.clock.Advance(2 * time.Minute)
			c.requireWaiting(ids[0], "all five must compare")
			c.startReplicas(ids[4])
			c.waitForConvergence(ids...)
		})
	}
}

func TestReplicaWithALeaderChecksNoLog(t *testing.T) {
	c, ids := startCheckedCluster(t)
	node := c.getReplica(ids[1]).node
	node.config.CheckLog = func([][]byte, func(LogCheckResult)) { t.Error("the follower has started a check") }
	sender := c.getReplica(ids[2]).node
	sender.sendMessage(sender.getPeer(ids[1]), &checkRequest{id: 1, last: node.log.getLast()})
	if c.clock.Advance(time.Second); c.sentCounts[kindCheckResponse] != 1 {
		t.Fatalf("the follower has sent %d responses, expected 1", c.sentCounts[kindCheckResponse])
	}
}

// commitBesideOldDisk commits on the first three replicas, stops all five, and rolls back the disk of the third.
func commitBesideOldDisk(c *testCluster, ids []ReplicaID) {
	c.clock.Advance(time.Second)
	disk := c.getReplica(ids[2]).disk.clone()
	c.crashReplicas(ids[3:]...)
	c.commitCommands(ids[0], 5)
	c.clock.Advance(time.Second)
	c.replaceDisk(ids[2], disk)
}

func TestOldDiskWaitsForTheReplicasWithTheAcknowledgedCommands(t *testing.T) {
	c, ids := startCheckedCluster(t)
	commitBesideOldDisk(c, ids)
	c.crashReplicas(ids[:2]...)
	c.startReplicas(ids[2:]...)
	c.clock.Advance(2 * time.Minute)
	c.requireWaiting(ids[2], "the reachable replicas lack")
	c.startReplicas(ids[0])
	c.waitForConvergence(ids[0], ids[2], ids[3], ids[4])
}

// The two running replicas have applied commands that nobody has acknowledged, at indices that the others use again.
func TestReplicaWithDroppedCommandsServesNoRead(t *testing.T) {
	c, ids := startCheckedCluster(t)
	acknowledgedCount := c.acknowledgedCount
	commitBesideOldDisk(c, ids)
	c.acknowledgedCount, c.allowsForks = acknowledgedCount, true
	c.partitionNetwork(ids[:2]...)
	c.startReplicas(ids[2:]...)
	c.clock.Advance(40 * time.Second)
	leader := c.getReplica(c.waitForLeader(ids[2:]...)).node
	if stale := c.getReplica(ids[1]).node; leader.applied.Index >= stale.applied.Index ||
		leader.log.term < stale.log.term+maxTermJump {
		t.Fatalf("the leader has applied %v, and the absent replica %v", leader.applied, stale.applied)
	}
	c.removePartition()
	for range 20 {
		succeeded := c.readState(ids[1])
		if c.clock.Advance(time.Second); *succeeded {
			t.Fatal("a replica on the dropped branch has served a read")
		}
	}
	c.replaceDisk(ids[1], newEmptyDisk())
	c.startReplicas(ids[1])
	c.clock.Advance(5 * time.Second)
	c.waitUntil("the emptied replica serves", time.Minute, func() bool {
		succeeded := c.readState(ids[1])
		c.clock.Advance(time.Second)
		return *succeeded
	})
}

// A replica excludes two others, restarts and commits with them, and returns to the holders with an old disk.
func TestExclusionThatARejoinHasBrokenAdmitsNoOldDisk(t *testing.T) {
	c, ids := startCheckedCluster(t)
	c.crashReplicas(ids...)
	c.startReplicas(ids...)
	c.waitForConvergence(ids...)
	holders, others, id := ids[:2], ids[2:], ids[2]
	c.closesLinks = true
	c.crashReplicas(ids[3:]...)
	c.waitForConvergence(ids[:3]...)
	c.clock.Advance(5 * time.Second)
	c.crashReplicas(id)
	disk := c.getReplica(id).disk.clone()
	c.partitionNetwork(holders...)
	c.startReplicas(others...)
	c.waitForConvergence(others...)

	c.replaceDisk(id, disk)
	c.partitionNetwork(ids[:3]...)
	c.startReplicas(id)
	c.checkLog = func(*testReplica, [][]byte) LogCheckResult { return LogUnconfirmed }
	c.clock.Advance(time.Minute)
	c.requireWaiting(id, "witnesses must confirm")
	c.checkLog = c.checkAcknowledgedCommands
	c.clock.Advance(time.Minute)
	c.requireWaiting(id, "the reachable replicas lack")
	c.removePartition()
	c.waitForConvergence(ids...)
}

// Each fault lasts for about the wait of a rejoin by a check. Here the check knows every commit, so all invariants
// of the harness hold.
func TestRandomLongOutages(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &faultSchedule{testCluster: newTestCluster(t, seed, Limits{})}
			s.closesLinks, s.jitter = seed%2 == 0, s.drawDuration(30*time.Millisecond)
			s.checkLog = func(r *testReplica, _ [][]byte) LogCheckResult {
				if r.node.log.coversEntryID(s.lastCommit) {
					return LogConfirmed
				}
				return LogContradicted
			}
			s.startReplicas(allReplicas...)
			s.waitForConvergence(allReplicas...)
			for range 5 {
				s.runLongOutage()
			}
			s.removePartition()
			s.startStoppedReplicas(allReplicas)
			s.waitForConvergence(allReplicas...)
		})
	}
}

func (s *faultSchedule) startStoppedReplicas(ids []ReplicaID) {
	for _, id := range ids {
		if s.getReplica(id).node == nil {
			s.startReplicas(id)
		}
	}
}

// runLongOutage restarts some replicas, up to two on old disks, while one or two others are down or partitioned.
func (s *faultSchedule) runLongOutage() {
	var ids []ReplicaID
	for _, index := range s.random.Perm(ReplicaCount) {
		ids = append(ids, allReplicas[index])
		s.updateDamage(s.replicas[index])
		s.oldDisks[index] = append(s.oldDisks[index], s.replicas[index].disk.clone())
	}
	absent, present := ids[:1+s.random.IntN(2)], ids[2:]
	if s.random.IntN(2) == 0 { // Only one of the present replicas gets these commands.
		s.partitionNetwork(present[1:]...)
		s.runUnderLoad(2 * time.Second)
	}
	s.partitionNetwork(absent...)
	if s.random.IntN(2) == 0 {
		s.crashReplicas(absent...)
	}
	for _, id := range present {
		switch s.random.IntN(4) {
		case 0:
		case 1:
			s.damageDisk(s.getReplica(id))
		default:
			s.crashReplicas(id)
		}
	}
	s.startStoppedReplicas(subtractElements(ids, absent))
	s.clock.Advance(29 * time.Second)
	s.runUnderLoad(s.drawDuration(8 * time.Second))
}
