package replication

import (
	"slices"
	"testing"
	"time"
)

// recoverReplicas authorizes the recovery of the whole history on ids, one second apart.
func (c *testCluster) recoverReplicas(restartTerm uint64, ids ...ReplicaID) {
	c.t.Helper()
	c.lastCommit = EntryID{}
	for _, r := range c.replicas {
		r.heldCommit = EntryID{}
	}
	for _, id := range ids {
		recovery := Recovery{RestartTerm: restartTerm, Checkpoint: Checkpoint{Size: uint64(len(c.history))}}
		node := c.getReplica(id).node
		if node.applied.Index > recovery.getRestartEntryID().Index { // It has joined the new log by itself.
			continue
		}
		if err := node.Recover(recovery); err != nil {
			c.t.Fatal(err)
		}
		c.clock.Advance(time.Second)
	}
}

func TestRepeatedRecoveryCompletesOneThatTwoReplicasHaveFinished(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.loseAllDisks(ids)
	c.recoverReplicas(1000, ids[:2]...)
	for _, id := range ids[:2] {
		if !c.getReplica(id).node.GetStatus().Running {
			t.Fatalf("replica %d does not run, expected it to have finished the first recovery", id)
		}
	}
	c.recoverReplicas(1001, ids...)
	c.commitCommands(c.waitForLeader(ids...), 1)
	c.waitForConvergence(ids...)
}

func TestReplicaThatAloneFinishesARepeatedRecoveryJoinsTheEarlierLog(t *testing.T) {
	for laterCount := 1; laterCount <= 2; laterCount++ {
		c, ids := startCluster(t, 1, Limits{})
		c.commitCommands(ids[0], 5)
		rows := c.readRows(ids[0])
		for _, id := range ids {
			c.restoreRows(id, rows)
		}
		c.clock.Advance(time.Second)
		// The later replicas receive no more announcements, so they rebuild although a quorum runs.
		later, earlier := ids[:laterCount], ids[laterCount:]
		c.intercept = func(from, to ReplicaID, _ body, _ func()) bool {
			return slices.Contains(earlier, from) && slices.Contains(later, to)
		}
		c.lastCommit = EntryID{}
		for index, id := range ids {
			c.getReplica(id).heldCommit = EntryID{}
			recovery := Recovery{RestartTerm: 1000, Checkpoint: Checkpoint{Size: uint64(len(c.history))}}
			if index < laterCount {
				recovery.RestartTerm++
			}
			if err := c.getReplica(id).node.Recover(recovery); err != nil {
				t.Fatal(err)
			}
		}
		c.commitCommands(c.waitForLeader(earlier...), 5)
		for _, id := range later {
			if applied := c.getReplica(id).node.applied; applied.Index != 1001<<restartIndexShift {
				t.Fatalf("replica %d has applied %+v, expected the start of the log of term 1001", id, applied)
			}
		}
		// checkRejoin counts the start of a log as a committed entry, which the later replicas must drop.
		c.intercept, c.allowsForks = nil, true
		c.waitUntil("the later replicas leave their log", 5*time.Second, func() bool {
			c.readState(later[0])
			c.getReplica(later[0]).node.GetStatus() // The status must be readable in every phase.
			return !slices.ContainsFunc(later, func(id ReplicaID) bool { return c.getReplica(id).node.isLogUnused() })
		})
		c.lastCommit, c.allowsForks = EntryID{}, false
		for _, id := range later {
			c.getReplica(id).heldCommit = EntryID{}
		}
		c.waitForConvergence(ids...)
		c.crashReplicas(ids...)
		c.startReplicas(ids...)
		c.waitForConvergence(ids...)
	}
}

// The state then records the second term, although the log has started in the first.
func TestReplicaWithdrawsAfterARecoveryWasRepeatedOnRunningReplicas(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.loseAllDisks(ids)
	c.acceptLoss(1000)
	c.waitForConvergence(ids...)
	c.recoverReplicas(2000, ids...)
	node := c.getReplica(ids[0]).node
	if term := node.applied.Index >> restartIndexShift; term != 1000 {
		t.Fatalf("the log has started in term %d, expected 1000", term)
	}
	node.SetConflictingPeers(ids[2:], 2000)
	c.clock.Advance(time.Second)
	c.requireWaiting(ids[0], "has withdrawn")
	c.waitForConvergence(ids[1:]...)
}
