package replication

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"
)

var failingCommand = []byte("failing")

func (c *testCluster) injectApplyFailure(ids ...ReplicaID) {
	for _, id := range ids {
		c.getReplica(id).machine.rejectsCommand = func(command []byte) bool { return bytes.Equal(command, failingCommand) }
	}
}

// proposeFailingCommand returns the error of the proposal, which is nil until it has ended.
func (c *testCluster) proposeFailingCommand(leader ReplicaID) *error {
	c.t.Helper()
	result := new(error)
	if err := c.getReplica(leader).node.Propose(failingCommand, func(_ any, err error) { *result = err }); err != nil {
		c.t.Fatal(err)
	}
	return result
}

func TestCommandThatFailsAtAQuorumFailsOnlyItsProposal(t *testing.T) {
	for downCount := range 3 {
		t.Run(fmt.Sprintf("down=%d", downCount), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			running, down := ids[:ReplicaCount-downCount], ids[ReplicaCount-downCount:]
			c.injectApplyFailure(ids...)
			c.crashReplicas(down...)
			before, first, between := c.proposeCommand(ids[0]), c.proposeFailingCommand(ids[0]), c.proposeCommand(ids[0])
			second, after := c.proposeFailingCommand(ids[0]), c.proposeCommand(ids[0])
			c.waitUntil("the last command is acknowledged", 5*time.Second, func() bool { return *after })
			if !*before || !*between || !errors.Is(*first, ErrCommandFailed) || !errors.Is(*second, ErrCommandFailed) {
				t.Fatalf("the results are %v, %v, %v and %v", *before, *first, *between, *second)
			}
			c.waitForConvergence(running...)

			c.crashReplicas(running...)
			c.startReplicas(ids...)
			c.injectApplyFailure(down...) // The others must skip the entries even if those no longer fail.
			c.waitForConvergence(ids...)
		})
	}
}

func TestSkippedEntryStaysSkippedAfterAPowerLoss(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.clock.Advance(time.Second)
	r := c.getReplica(ids[1])
	earlierState := r.disk.state.Clone()
	c.injectApplyFailure(ids...)
	c.proposeFailingCommand(ids[0])
	c.waitForConvergence(ids...)
	c.crashReplicas(r.id)
	r.disk.state = earlierState
	c.startReplicas(r.id)
	c.waitForConvergence(ids...)
}

func TestCommandThatAPeerHasAppliedIsNeverSkipped(t *testing.T) {
	for failingCount := 1; failingCount < ReplicaCount; failingCount++ {
		t.Run(fmt.Sprintf("failing=%d", failingCount), func(t *testing.T) {
			c, ids := startCluster(t, 1, Limits{})
			failing := ids[:failingCount]
			c.injectApplyFailure(failing...)
			c.proposeFailingCommand(ids[0])
			c.clock.Advance(100 * time.Millisecond)
			isServed := c.readState(ids[0])
			c.clock.Advance(5 * time.Second)
			for _, id := range failing {
				if r := c.getReplica(id); *isServed || !errors.Is(r.failure, ErrCommandFailed) {
					t.Fatalf("replica %d has error %v, and the read has result %v", id, r.failure, *isServed)
				}
			}
			c.crashReplicas(failing...)
			c.startReplicas(failing...)
			c.waitForConvergence(ids...)
		})
	}
}

func TestOneFalseReportSkipsNoEntry(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	r, liar := c.getReplica(ids[1]), ids[2]
	c.injectApplyFailure(r.id)
	c.proposeFailingCommand(ids[0])
	c.waitUntil("the entry fails", time.Second, func() bool { return r.node.failedEntry != nil })
	c.partitionNetwork(r.id, liar)
	report := &failureReport{entryID: r.node.failedEntry.id, hasFailed: true}
	r.node.HandleMessage(liar, c.getReplica(liar).node.newEnvelope(r.node.boot, report).encode())
	c.clock.Advance(10 * time.Second)
	if f := r.node.failedEntry; f == nil || len(f.reports) != 1 || f.isSkipQueued {
		t.Fatalf("the failed entry is %+v, expected one report and no skip", f)
	}
}

func TestLaggingReplicaSkipsEntryBesideAPeerThatCopiedTheState(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	lagging, emptied := ids[3], ids[4]
	c.injectApplyFailure(ids...)
	c.crashReplicas(lagging)
	c.proposeFailingCommand(ids[0])
	c.commitCommands(ids[0], 3)
	c.replaceDisk(emptied, newEmptyDisk())
	c.startReplicas(emptied)
	c.waitForConvergence(ids[0], emptied)
	c.startReplicas(lagging)
	c.injectApplyFailure(lagging)
	c.waitForConvergence(ids...)
	if count := len(c.getReplica(lagging).node.skippedEntries); count != 1 {
		t.Fatalf("the lagging replica has skipped %d entries, expected 1", count)
	}
}

func TestFailingCommandsUnderMessageLossAndLeaderCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c, ids := startCluster(t, seed, smallLimits)
		c.lossRate, c.jitter = 0.05, 5*time.Millisecond
		c.injectApplyFailure(ids...)
		for range 5 {
			leader := c.waitForLeader(ids...)
			c.proposeCommand(leader)
			c.proposeFailingCommand(leader)
			c.proposeCommand(leader)
			c.clock.Advance(c.drawDuration(40 * time.Millisecond))
			c.crashReplicas(leader)
			c.startReplicas(leader)
			c.injectApplyFailure(leader)
			c.waitForConvergence(ids...)
		}
	}
}
