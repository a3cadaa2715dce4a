package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestRestartsBesideDownReplicasNeedNoAdministrator(t *testing.T) {
	t.Parallel()
	for _, downCount := range []int{1, 2} {
		for _, leaderIndex := range []int{0, 2, 4} {
			for _, wipesDisks := range []bool{false, true} {
				t.Run(fmt.Sprintf("down=%d,leader=%d,wiped=%v", downCount, leaderIndex, wipesDisks), func(t *testing.T) {
					c, ids := startCluster(t, 1, smallLimits)
					c.closesLinks = true
					ids[0], ids[leaderIndex] = ids[leaderIndex], ids[0]
					c.crashReplicas(ids[:downCount]...)
					for range 2 {
						c.runUnderLoad(time.Second)
						restarted := ids[downCount:QuorumSize]
						c.crashReplicas(restarted...)
						for _, id := range restarted {
							if wipesDisks {
								c.replaceDisk(id, newEmptyDisk())
							}
						}
						c.runUnderLoad(time.Minute)
						c.startReplicas(restarted...)
						c.waitForConvergence(ids[downCount:]...)
					}
				})
			}
		}
	}
}

func TestSilentReplicaIsExcludedAfterTimeout(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.crashReplicas(ids[4])
	c.runUnderLoad(downTicks*tickInterval + time.Second)
	c.crashReplicas(ids[2:4]...)
	c.startReplicas(ids[2:4]...)
	c.waitForConvergence(ids[:4]...)
}

func TestExclusionBindsUntilAHolderReleasesIt(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	c.partitionNetwork(ids[4])
	c.runUnderLoad(time.Second)
	c.crashReplicas(ids[:2]...)
	c.removePartition()
	c.requireWaiting(ids[2], testNames[ids[4]-1]+" was down")
	c.startReplicas(ids[0])
	c.waitForConvergence(ids[2:]...)
}

// The holders receive the exclusion, but not the entries or the term that preceded it.
func TestExclusionProvesNothingToLaggingHolders(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	c.intercept = func(_, to ReplicaID, content body, _ func()) bool {
		return content.getKind() == kindRaft && (to == ids[3] || to == ids[4])
	}
	c.commitCommands(ids[0], 3)
	c.partitionNetwork(ids[:2]...)
	c.runUnderLoad(time.Second)
	c.replaceDisk(ids[2], newEmptyDisk())
	c.startReplicas(ids[2])
	c.intercept = nil
	c.requireWaiting(ids[2], "waiting for "+testNames[min(ids[0], ids[1])-1])
}

// A boot that the holders never confirm rejoins through the leader, and commits without them.
func TestExclusionOfEarlierBootProvesNothing(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	holders, restarted, returning := ids[:2], ids[2], ids[3:]
	c.partitionNetwork(returning...)
	c.runUnderLoad(time.Second)
	c.crashReplicas(restarted)
	c.removePartition()
	c.runUnderLoad(time.Second)
	if _, err := c.getReplica(c.waitForLeader(ids...)).node.TransferLeadership(returning[0]); err != nil {
		t.Fatal(err)
	}
	for _, id := range holders {
		c.blocked[id][restarted], c.blocked[restarted][id] = true, true
	}
	c.startReplicas(restarted)
	c.runUnderLoad(time.Second)
	c.partitionNetwork(holders...)
	c.commitCommands(returning[0], 3)
	c.partitionNetwork(returning...)
	c.replaceDisk(restarted, newEmptyDisk())
	c.startReplicas(restarted)
	c.requireWaiting(restarted, "all five must compare")
}

func TestPollIsDiscardedWhenPeerRestarts(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		m, isRaft := content.(*raftMessage)
		return from == ids[1] && content.getKind() == kindPollResponse || isRaft && m.getType() == raftpb.MsgPreVote
	}
	c.crashReplicas(ids...)
	c.startReplicas(ids...)
	c.clock.Advance(time.Second)
	node := c.getReplica(ids[0]).node
	before := node.rejoin.poll.id
	c.crashReplicas(ids[1])
	c.startReplicas(ids[1])
	c.clock.Advance(time.Second)
	if node.rejoin.poll.id == before {
		t.Fatalf("poll %d keeps the responses that preceded the restart of replica %d", before, ids[1])
	}
}

func TestReplicasWithoutProbesHoldNoExclusion(t *testing.T) {
	c := newTestCluster(t, 1, Limits{})
	c.closesLinks = true
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() > kindStateChunk }
	c.startReplicas(allReplicas...)
	c.waitForConvergence(allReplicas...)
	c.crashReplicas(5)
	c.runUnderLoad(10 * time.Second)
	c.startReplicas(5)
	c.waitForConvergence(allReplicas...)
}

// The restarted replica has excluded one absent replica, and has committed with it through the other.
func TestExclusionMustCoverEveryAbsentReplica(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	leader, restarted, excluded, holders := ids[0], ids[1], ids[2], ids[3:]
	c.blocked[excluded][restarted] = true
	c.getReplica(restarted).node.HandleDisconnect(excluded)
	c.runUnderLoad(time.Second)
	c.partitionNetwork(holders...)
	c.commitCommands(leader, 3)
	c.partitionNetwork(leader, excluded)
	c.replaceDisk(restarted, newEmptyDisk())
	c.startReplicas(restarted)
	c.requireWaiting(restarted, "all five must compare")
}

func TestCopiedStateSurvivesLossOfBothSources(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	c.closesLinks = true
	c.commitCommands(ids[0], 100)
	c.clock.Advance(time.Second)
	c.partitionNetwork(ids[3:]...)
	c.runUnderLoad(time.Second)
	c.replaceDisk(ids[2], newEmptyDisk())
	c.startReplicas(ids[2])
	c.waitForConvergence(ids[:3]...)
	for _, id := range ids[:2] {
		c.replaceDisk(id, newEmptyDisk())
		c.startReplicas(id)
	}
	c.removePartition()
	c.waitForConvergence(ids...)
}

func TestExclusionSurvivesRejoinEntryOfNextBoot(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	c.crashReplicas(ids[3:]...)
	c.runUnderLoad(time.Second)
	c.crashReplicas(ids[2])
	c.blocked[ids[2]][ids[1]] = true
	c.startReplicas(ids[2])
	c.clock.Advance(300 * time.Millisecond)
	c.removePartition()
	c.waitForConvergence(ids[:3]...)
}

func TestExclusionSurvivesUncommittedEntryOfCrashedLeader(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	c.crashReplicas(ids[4])
	c.runUnderLoad(time.Second)
	c.blocked[ids[0]][ids[2]], c.blocked[ids[0]][ids[3]] = true, true
	c.proposeCommand(ids[0])
	for _, id := range ids[:2] {
		c.clock.Advance(20 * time.Millisecond)
		c.replaceDisk(id, newEmptyDisk())
	}
	c.removePartition()
	c.startReplicas(ids[:2]...)
	c.waitForConvergence(ids[:4]...)
}

func TestExclusionSurvivesLinksThatCloseOneByOne(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%v", isStopped), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			c.closesLinks = true
			c.crashReplicas(ids[3:]...)
			c.runUnderLoad(time.Second)
			node := c.getReplica(ids[2]).node
			if isStopped {
				node.Stop()
			}
			c.blocked[ids[0]][ids[2]], c.blocked[ids[2]][ids[0]] = true, true
			node.HandleDisconnect(ids[0])
			c.clock.Advance(500 * time.Millisecond)
			c.crashReplicas(ids[2])
			c.removePartition()
			c.startReplicas(ids[2])
			c.waitForConvergence(ids[:3]...)
		})
	}
}

func TestRepeatedCrashesBesideDownReplicasNeedNoAdministrator(t *testing.T) {
	for name, isDue := range map[string]func(*Node) bool{
		"when it runs":   func(n *Node) bool { return n.phase == phaseRunning },
		"when it serves": func(n *Node) bool { return n.GetStatus().WaitingFor == "" },
		"while it copies the state": func(n *Node) bool {
			return n.catchUp != nil && n.catchUp.transfer != nil && n.catchUp.transfer.durableCount > 8
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, ids := startCluster(t, 1, smallLimits)
			c.closesLinks = true
			c.commitCommands(ids[0], 100)
			c.crashReplicas(ids[3:]...)
			c.runUnderLoad(time.Second)
			for range 4 {
				c.replaceDisk(ids[2], newEmptyDisk())
				c.startReplicas(ids[2])
				c.waitUntil("the next crash is due", 10*time.Second, func() bool { return isDue(c.getReplica(ids[2]).node) })
			}
			c.waitForConvergence(ids[:3]...)
		})
	}
}

// The second boot has an empty disk, so its own log does not bound what the first one has committed.
func TestInheritedExclusionProvesNothingToLaggingHolders(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	c.commitCommands(ids[0], 3)
	c.crashReplicas(ids[3:]...)
	c.runUnderLoad(time.Second)
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() == kindLogResponse }
	committed := c.lastCommit
	c.replaceDisk(ids[2], newEmptyDisk())
	c.startReplicas(ids[2])
	c.expireObjectionTimeout(ids[2])
	c.clock.Advance(500 * time.Millisecond)
	held := c.getReplica(ids[0]).node.getPeer(ids[2]).probes.exclusion
	absent := replicaSet(1<<ids[3] | 1<<ids[4])
	lagging := pollTally{term: committed.Term, last: EntryID{Term: committed.Term, Index: committed.Index - 1}}
	if held.replicas != absent || held.coversReplicas(absent, lagging) {
		t.Fatalf("the holder holds the exclusion %+v, expected one of %b that is bounded by %v", held, absent, committed)
	}
}

// The returning replica stopped first, so its previous boot has no exclusion of the lost one.
func TestReturningReplicaDoesNotBlockRejoinByExclusion(t *testing.T) {
	for _, wipesDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("wiped=%v", wipesDisk), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			c.closesLinks = true
			restarted, returning, lost := ids[2], ids[3], ids[4]
			for _, id := range []ReplicaID{returning, lost, restarted} {
				c.crashReplicas(id)
				c.runUnderLoad(3 * time.Second)
			}
			if wipesDisk {
				c.replaceDisk(restarted, newEmptyDisk())
			}
			c.startReplicas(returning)
			c.requireWaiting(returning, "all five must compare")
			c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() == kindPollResponse }
			c.startReplicas(restarted)
			c.requireWaiting(restarted, "waiting for "+testNames[lost-1]+":")
			c.intercept = nil
			c.waitForConvergence(ids[:4]...)
		})
	}
}

// The restarted replica has excluded the lost one, and has committed with it through the returning one.
func TestExclusionMustCoverReturningReplica(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	returning, restarted, lost, holders := ids[0], ids[1], ids[2], ids[3:]
	c.blocked[lost][restarted] = true
	c.getReplica(restarted).node.HandleDisconnect(lost)
	c.runUnderLoad(time.Second)
	c.partitionNetwork(holders...)
	c.commitCommands(returning, 3)
	c.partitionNetwork(lost)
	c.replaceDisk(restarted, newEmptyDisk())
	c.replaceDisk(returning, newEmptyDisk())
	c.startReplicas(restarted, returning)
	c.requireWaiting(restarted, "all five must compare")
	c.removePartition()
	c.waitForConvergence(ids...)
}

func TestSecondCrashBesideAReturningReplicaNeedsNoAdministrator(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	restarted, returning, lost := ids[2], ids[3], ids[4]
	for _, id := range []ReplicaID{returning, lost, restarted} {
		c.crashReplicas(id)
		c.runUnderLoad(3 * time.Second)
	}
	c.startReplicas(returning)
	c.requireWaiting(returning, "all five must compare")
	for range 3 {
		c.startReplicas(restarted)
		c.waitUntil("the replica runs", 10*time.Second, func() bool {
			return c.getReplica(restarted).node.phase == phaseRunning
		})
		c.clock.Advance(20 * time.Millisecond)
		c.crashReplicas(restarted)
		c.clock.Advance(time.Second)
	}
	if phase := c.getReplica(returning).node.phase; phase != phaseRejoining {
		t.Fatalf("the returning replica is in phase %d, expected it to wait", phase)
	}
	c.startReplicas(restarted)
	c.waitForConvergence(ids[:4]...)
}

// The restart offsets cover the period of probes.
func TestRestartedReplicaVotesAsSoonAsItIsReady(t *testing.T) {
	for _, stoppedIndex := range []int{0, 3} {
		for offset := time.Duration(0); offset < probeTicks*tickInterval; offset += 10 * time.Millisecond {
			t.Run(fmt.Sprint("stopped=", stoppedIndex, ",offset=", offset), func(t *testing.T) {
				c, ids := startCluster(t, 1, Limits{})
				c.closesLinks = true
				restarted, stopped := ids[2], ids[stoppedIndex:][:2]
				c.crashReplicas(restarted)
				c.clock.Advance(time.Second + offset)
				c.startReplicas(restarted)
				c.waitUntil("the replica is ready", 5*time.Second, func() bool {
					return c.getReplica(restarted).node.GetStatus().WaitingFor == ""
				})
				c.crashReplicas(stopped...)
				c.waitForConvergence(subtractElements(ids, stopped)...)
			})
		}
	}
}

// The holders stop before they confirm the withdrawal, so the exclusion binds. Its subject does not know of it.
func TestStatusOfExcludedReplicaNamesTheHoldersToStart(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	restarted, holders := ids[2], ids[3:]
	c.crashReplicas(restarted)
	c.clock.Advance(time.Second)
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		return slices.Contains(holders, from) && content.getKind() == kindProbeResponse
	}
	c.startReplicas(restarted)
	c.clock.Advance(time.Second)
	c.crashReplicas(holders...)
	c.intercept = nil
	c.requireWaiting(restarted, "confirms its return; start one of "+testNames[slices.Min(holders)-1])
	requireExcludedPeerCount := func(expected int) {
		t.Helper()
		if actual := c.getReplica(ids[1]).node.GetStatus().ExcludedPeerCount; actual != expected {
			t.Fatalf("ExcludedPeerCount is %d, expected %d", actual, expected)
		}
	}
	requireExcludedPeerCount(1)
	c.startReplicas(holders...)
	c.waitForConvergence(ids...)
	requireExcludedPeerCount(0)
}
