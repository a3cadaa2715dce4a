package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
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

func TestWithdrawalSurvivesRestartsUntilALossyRecovery(t *testing.T) {
	for _, missesRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("missed=%v", missesRecovery), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			withdrawn := ids[1]
			c.getReplica(withdrawn).node.SetConflictingPeers(ids[2:], 0)
			c.clock.Advance(time.Second)
			for _, restarted := range [][]ReplicaID{{withdrawn}, ids} {
				c.crashReplicas(restarted...)
				c.startReplicas(restarted...)
				c.requireWaiting(withdrawn, "has withdrawn")
				c.waitForConvergence(subtractElements(ids, ids[1:2])...)
			}

			c.clock.Advance(time.Second)
			c.crashReplicas(ids...)
			for _, id := range ids[2:] {
				c.replaceDisk(id, newEmptyDisk())
			}
			c.startReplicas(ids...)
			if !missesRecovery {
				c.clock.Advance(time.Second)
			}
			c.acceptLoss(1000)
			node := c.getReplica(withdrawn).node
			if missesRecovery {
				node.rejoin = rejoinState{}
			}
			c.waitForConvergence(ids...)
			if (node.transferCount > 0) != missesRecovery {
				t.Fatalf("the withdrawn replica has made %d state transfers", node.transferCount)
			}
			c.crashReplicas(withdrawn)
			c.startReplicas(withdrawn)
			c.waitForConvergence(ids...)
		})
	}
}

func TestWithdrawnReplicaRefusesRecoveredStateOfAnotherBranch(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	withdrawn := ids[1]
	c.getReplica(withdrawn).node.SetConflictingPeers(ids[2:], 0)
	c.clock.Advance(time.Second)
	c.crashReplicas(ids...)
	batch := c.getReplica(withdrawn).disk.state.NewBatch()
	batch.Set(encodeListKey(0), []byte("another branch"))
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
	for _, id := range ids[2:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	// listRebuild verifies no root, so it would accept the other branch.
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		return from == withdrawn && content.getKind() == kindRebuildResponse
	}
	c.startReplicas(ids...)
	c.acceptLoss(1000)
	node := c.getReplica(withdrawn).node
	node.rejoin = rejoinState{}
	c.waitUntil("the copy is refused", time.Minute, func() bool { return node.sourceError != nil })
	c.requireWaiting(withdrawn, "has withdrawn")
}

func TestRestartBesideAWithdrawnAndADownReplicaNeedsNoAdministrator(t *testing.T) {
	for _, wipesDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("wiped=%v", wipesDisk), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			c.closesLinks = true
			withdrawn := ids[3]
			c.getReplica(withdrawn).node.SetConflictingPeers(ids[:3], 0)
			c.runUnderLoad(downTicks*tickInterval + 5*time.Second)
			c.crashReplicas(ids[4])
			for _, restarted := range ids[:3] {
				c.runUnderLoad(time.Second)
				c.crashReplicas(restarted)
				if wipesDisk {
					c.replaceDisk(restarted, newEmptyDisk())
				}
				c.startReplicas(restarted)
				c.waitForConvergence(ids[:3]...)
			}
			c.requireWaiting(withdrawn, "has withdrawn")
			c.replaceDisk(withdrawn, newEmptyDisk())
			c.startReplicas(ids[3:]...)
			c.waitForConvergence(ids...)
		})
	}
}

func TestWithdrawnReplicaIsExcludedAgainAfterEachOutageOfARollingRestart(t *testing.T) {
	for _, restartsWithdrawn := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarted=%v", restartsWithdrawn), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			c.closesLinks = true
			withdrawn := ids[3]
			c.getReplica(withdrawn).node.SetConflictingPeers(ids[:3], 0)
			c.runUnderLoad(downTicks*tickInterval + 5*time.Second)
			c.crashReplicas(ids[4])
			if restartsWithdrawn {
				c.crashReplicas(withdrawn)
				c.startReplicas(withdrawn)
			}
			c.runRollingRestart(ids[:3])
			c.requireWaiting(withdrawn, "has withdrawn")
			c.replaceDisk(withdrawn, newEmptyDisk())
			c.startReplicas(ids[3:]...)
			c.waitForConvergence(ids...)
		})
	}
}

// A disk whose applied entry has another branch's term gets logMismatch from every source, and repeats its rejoin.
func TestReplicaWhoseCatchUpsFailIsExcluded(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.closesLinks = true
	diverged, mismatchCount := ids[3], 0
	c.intercept = func(from, to ReplicaID, content body, _ func()) bool {
		response, isResponse := content.(*logResponse)
		if !isResponse || to != diverged {
			return false
		}
		response.result, response.entries = logMismatch, nil
		mismatchCount++
		c.clock.Schedule(0, func() { c.injectMessage(from, to, response) })
		return true
	}
	c.crashReplicas(diverged)
	c.startReplicas(diverged)
	c.runUnderLoad(downTicks*tickInterval + 5*time.Second)
	if mismatchCount < 2*ReplicaCount {
		t.Fatalf("replica %d received %d responses, expected it to repeat its rejoin", diverged, mismatchCount)
	}
	c.crashReplicas(ids[4])
	c.runRollingRestart(ids[:3])
	c.intercept = nil
	c.startReplicas(ids[4])
	c.waitForConvergence(ids...)
}

// runRollingRestart restarts each of quorum twice. Each outage lasts until both holders have dropped their exclusions.
func (c *testCluster) runRollingRestart(quorum []ReplicaID) {
	for index := range 2 * len(quorum) {
		restarted := quorum[index%len(quorum)]
		c.runUnderLoad(2 * time.Second)
		c.crashReplicas(restarted)
		c.clock.Advance(2 * reachabilityTicks * tickInterval)
		c.startReplicas(restarted)
		c.waitForConvergence(quorum...)
	}
}

func TestReplicaWhoseLaterCatchUpContinuesIsNotExcluded(t *testing.T) {
	for _, failureCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint("failures=", failureCount), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			c.closesLinks = true
			slow := c.getReplica(ids[2])
			c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() == kindLogResponse }
			c.crashReplicas(slow.id)
			c.startReplicas(slow.id)
			waitForPhase := func(expected phase) {
				c.waitUntil("the phase changes", time.Minute, func() bool { return slow.node.phase == expected })
				c.clock.Advance(time.Second)
			}
			for range failureCount {
				waitForPhase(phaseCatchingUp)
				for _, id := range ids {
					c.blocked[id][slow.id] = true
				}
				waitForPhase(phaseRejoining)
				c.removePartition()
			}
			waitForPhase(phaseCatchingUp)
			c.clock.Advance(downTicks*tickInterval + 5*time.Second)
			c.crashReplicas(ids[3:]...)
			c.intercept = nil
			c.waitForConvergence(ids[:3]...)
		})
	}
}

// Each source is refused only after 3 s, as after a state transfer.
func TestReplicaWhoseLongCatchUpsFailIsExcluded(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool { return content.getKind() == kindLogResponse }
	c.crashReplicas(ids[3])
	c.startReplicas(ids[3])
	for index := range 40 {
		c.clock.Advance(3 * time.Second)
		c.getReplica(ids[3]).node.abandonSource()
		if count := c.getReplica(ids[0]).node.GetStatus().ExcludedPeerCount; index >= 24 && count != 1 {
			t.Fatalf("after %d sources, ExcludedPeerCount is %d, expected 1", index, count)
		}
	}
}
