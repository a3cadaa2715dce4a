package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// splitLogs is a cluster in which three replicas have served on the log of term 1000, while two have started that of
// term 1010. Only the leader has applied the last command.
type splitLogs struct {
	*testCluster
	later, followers []ReplicaID
	leader           ReplicaID
	repetition       Recovery
}

func startSplitLogs(t *testing.T) *splitLogs {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	rows := c.readRows(ids[0])
	for _, id := range ids {
		c.restoreRows(id, rows)
		c.getReplica(id).heldCommit = EntryID{}
	}
	c.clock.Advance(time.Second)
	checkpoint := Checkpoint{Size: uint64(len(c.history))}
	s := &splitLogs{testCluster: c, later: ids[:2], repetition: Recovery{RestartTerm: 1010, Checkpoint: checkpoint}}
	c.partitionNetwork(s.later...)
	c.lastCommit = EntryID{}
	for _, id := range ids {
		recovery := Recovery{RestartTerm: 1000, Checkpoint: checkpoint}
		if slices.Contains(s.later, id) {
			recovery = s.repetition
		}
		if err := c.getReplica(id).node.Recover(recovery); err != nil {
			t.Fatal(err)
		}
	}
	s.leader = c.waitForLeader(ids[2:]...)
	s.followers = subtractElements(ids[2:], []ReplicaID{s.leader})
	c.clock.Advance(3 * time.Second)
	commitIndex := c.getReplica(s.leader).node.applied.Index
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool {
		m, isRaft := content.(*raftMessage)
		return isRaft && m.commit > commitIndex
	}
	c.commitCommands(s.leader, 1)
	c.partitionNetwork(s.leader)
	c.blocked[s.later[0]][s.followers[0]], c.blocked[s.later[1]][s.followers[0]] = true, true
	c.intercept = nil
	for _, id := range ids {
		if r := c.getReplica(id); (r.machine.count == checkpoint.Size) == (id == s.leader) ||
			(r.node.applied.Index == 1010<<restartIndexShift) != slices.Contains(s.later, id) {
			t.Fatalf("replica %d has applied %d commands and entry %v", id, r.machine.count, r.node.applied)
		}
	}
	// checkRejoin counts the start of a log as a committed entry, which the later replicas must drop.
	c.allowsForks = true
	return s
}

// requireEarlierLog requires that the later log gets no leader, and that all replicas end with the whole history.
func (s *splitLogs) requireEarlierLog() {
	s.t.Helper()
	s.clock.Advance(20 * time.Second)
	if leader := s.findLeader(allReplicas...); leader != 0 &&
		s.getReplica(leader).machine.count < s.acknowledgedCount {
		s.t.Fatalf("leader %d has %d of %d acknowledged commands", leader, s.getReplica(leader).machine.count,
			s.acknowledgedCount)
	}
	s.removePartition()
	s.waitUntil("the later replicas leave their log", 30*time.Second, func() bool {
		return !slices.ContainsFunc(s.later, func(id ReplicaID) bool { return s.getReplica(id).node.isLogUnused() })
	})
	s.resumeChecks()
	s.waitForConvergence(allReplicas...)
}

func (c *testCluster) resumeChecks() {
	c.lastCommit, c.allowsForks = EntryID{}, false
	for _, r := range c.replicas {
		r.heldCommit, r.heldTerm = EntryID{}, 0
	}
}

func TestUnusedLogWinsNoElectionAgainstACommittedEntry(t *testing.T) {
	for name, isRepeated := range map[string]bool{"follower missed the repetition": false, "follower got it": true} {
		t.Run(name, func(t *testing.T) {
			s := startSplitLogs(t)
			s.partitionNetwork(s.leader, s.followers[0])
			if isRepeated {
				if err := s.getReplica(s.followers[1]).node.Recover(s.repetition); err != nil {
					t.Fatal(err)
				}
			}
			s.requireEarlierLog()
		})
	}
}

func TestUnusedLogWinsNoColdRejoinAgainstACommittedEntry(t *testing.T) {
	for name, selectRestarted := range map[string]func(*splitLogs) []ReplicaID{
		"one follower":       func(s *splitLogs) []ReplicaID { return s.followers[:1] },
		"the earlier quorum": func(s *splitLogs) []ReplicaID { return subtractElements(allReplicas, s.later) },
		"all replicas":       func(*splitLogs) []ReplicaID { return allReplicas },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSplitLogs(t)
			s.crashReplicas(selectRestarted(s)...)
			s.startReplicas(selectRestarted(s)...)
			s.removePartition()
			s.requireEarlierLog()
		})
	}
}

// Three replicas then lack the log, so only a recovery with a new checkpoint may continue.
func TestUnusedLogWaitsForARecoveryAfterAnotherDiskIsLost(t *testing.T) {
	s := startSplitLogs(t)
	if err := s.getReplica(s.followers[1]).node.Recover(s.repetition); err != nil {
		t.Fatal(err)
	}
	s.replaceDisk(s.followers[0], newEmptyDisk())
	s.startReplicas(s.followers[0])
	s.partitionNetwork(s.leader)
	s.clock.Advance(20 * time.Second)
	s.removePartition()
	s.clock.Advance(20 * time.Second)
	s.crashReplicas(s.later...)
	s.startReplicas(s.later...)
	s.clock.Advance(20 * time.Second)
	if leader := s.findLeader(allReplicas...); leader != 0 {
		t.Fatalf("replica %d leads with %d of %d commands", leader, s.getReplica(leader).machine.count, s.acknowledgedCount)
	}
	s.acceptLoss(2000)
	s.waitForLeader(allReplicas...)
	s.resumeChecks()
	s.waitForConvergence(allReplicas...)
}

// All replicas are reachable for longer than the wait of followStalledRecovery.
func TestFollowerWithAnUnappliedCommitFollowsNoStalledRecovery(t *testing.T) {
	s := startSplitLogs(t)
	if err := s.getReplica(s.followers[1]).node.Recover(s.repetition); err != nil {
		t.Fatal(err)
	}
	for _, id := range []ReplicaID{s.leader, s.followers[0]} {
		s.replaceDisk(id, newEmptyDisk())
		s.startReplicas(id)
	}
	s.removePartition()
	s.clock.Advance(90 * time.Second)
	if leader := s.findLeader(allReplicas...); leader != 0 {
		t.Fatalf("replica %d leads with %d of %d commands", leader, s.getReplica(leader).machine.count, s.acknowledgedCount)
	}
}

// The rebuild has dropped whatever the replica had acknowledged on that log.
func TestReplicaOnAnUnusedLogGrantsNoVoteToAnEarlierLog(t *testing.T) {
	s := startSplitLogs(t)
	node, candidate := s.getReplica(s.later[0]).node, s.followers[0]
	node.handleRaftMessage(node.getPeer(candidate), &raftMessage{messageType: uint8(raftpb.MsgVote), term: 1020,
		entryID: EntryID{Term: 1019, Index: 1000<<restartIndexShift + 1}})
	if node.log.vote == candidate {
		t.Fatalf("replica %d has voted for replica %d", s.later[0], candidate)
	}
}

func TestThirdReplicaRebuildsBesideTwoRunningSurvivors(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.clock.Advance(time.Second)
	for _, id := range ids[2:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.startReplicas(ids[2:]...)
	c.requireWaiting(ids[2], "of 5")
	c.recoverReplicas(1000, ids...)
	c.waitForConvergence(ids...)
}

// The start of a log has the ID that an ordinary entry has after term<<restartIndexShift others.
func TestOrdinaryEntryIsNotMistakenForTheStartOfALog(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.crashReplicas(ids...)
	const term = 20
	for _, r := range c.replicas {
		batch := r.disk.state.NewBatch()
		writeStateMarker(batch, testGenesisDigest, EntryID{Term: term / 2, Index: term<<restartIndexShift - 40})
		if err := batch.Commit(kv.Sync); err != nil {
			t.Fatal(err)
		}
	}
	c.history, c.acknowledgedCount, c.allowsForks = nil, 0, true
	c.startReplicas(ids...)
	leader := c.getReplica(c.waitForLeader(ids...)).node
	for range term - leader.log.term {
		c.clock.Advance(time.Second)
		target, err := leader.TransferLeadership(leader.peers[0].id)
		if err != nil {
			t.Fatal(err)
		}
		leader = c.getReplica(c.waitForLeader(target)).node
	}
	c.clock.Advance(time.Second)
	for leader.applied.Index < term<<restartIndexShift {
		c.proposeCommand(leader.config.ID)
		c.clock.Advance(10 * time.Millisecond)
		c.waitUntil("the entry is applied", time.Second, func() bool { return leader.applied.Index >= leader.log.lastIndex })
	}
	if leader.applied != (EntryID{Term: term, Index: term << restartIndexShift}) {
		t.Fatalf("the leader has applied %v, expected the entry %d of term %d", leader.applied, term<<restartIndexShift, term)
	}
	succeeded := c.readState(leader.config.ID)
	c.clock.Advance(3 * time.Second)
	for _, r := range c.replicas {
		if r.node.applied != leader.applied || r.machine.loadCount != 1 || !*succeeded {
			t.Fatalf("replica %d has applied %v and loaded its state %d times, and the read's result is %t", r.id,
				r.node.applied, r.machine.loadCount, *succeeded)
		}
	}
}

func TestLeaderOfAnEarlierLogStepsDownForAQuorumOnALaterOne(t *testing.T) {
	for _, lastTerm := range []uint64{1011, 1012, 1020} {
		c, ids := startCluster(t, 1, Limits{})
		c.commitCommands(ids[0], 5)
		c.loseAllDisks(ids)
		c.allowsForks = true
		c.recoverReplicas(1000, ids[:2]...)
		c.recoverReplicas(1010, ids[2])
		c.waitUntil("the replica that is alone on its log wins an election", 10*time.Second, func() bool {
			return c.getReplica(ids[2]).node.raft.BasicStatus().RaftState == raft.StateLeader
		})
		c.recoverReplicas(lastTerm, ids[3:]...)
		c.waitForLeader(ids...)
		c.clock.Advance(5 * time.Second)
		c.resumeChecks()
		c.waitForConvergence(ids...)
	}
}

func TestReplicaThatRestartsOnAnUnusedLogJoinsTheEarlierOne(t *testing.T) {
	s := startSplitLogs(t)
	s.partitionNetwork(s.later...)
	s.crashReplicas(s.later...)
	s.startReplicas(s.later...)
	s.requireEarlierLog()
}
