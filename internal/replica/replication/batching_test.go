package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// countMessages runs start 1,000 times in 100 ms, waits for the results, and returns the number of
// Raft messages to receiver that isCounted accepts.
func (c *testCluster) countMessages(
	receiver ReplicaID, isCounted func(*raftMessage) bool, start func(index int) *bool,
) (count int) {
	c.intercept = func(_, to ReplicaID, content body, _ func()) bool {
		if m, isRaft := content.(*raftMessage); isRaft && to == receiver && isCounted(m) {
			count++
		}
		return false
	}
	var results []*bool
	for index := range 1000 {
		results = append(results, start(index))
		c.clock.Advance(100 * time.Microsecond)
	}
	c.intercept = nil
	c.clock.Advance(2 * minProposalInterval)
	if index := slices.IndexFunc(results, func(isDone *bool) bool { return !*isDone }); index >= 0 {
		c.t.Fatalf("request %d did not succeed", index)
	}
	return count
}

func TestProposalsShareAppends(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	count := c.countMessages(ids[1], func(m *raftMessage) bool { return len(m.entries) > 0 }, func(int) *bool {
		return c.proposeCommand(ids[0])
	})
	if limit := int(100*time.Millisecond/minProposalInterval) + maxProposalBurst; count > limit {
		t.Fatalf("a follower received %d appends, expected at most %d", count, limit)
	}
}

func TestOnlyProposalsBeyondABurstWait(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.clock.Advance(time.Second)
	for count := 1; count <= maxProposalBurst+1; count++ {
		// An entry that Raft has received is in the leader's log.
		lastIndex := c.getReplica(ids[0]).node.log.lastIndex
		c.proposeCommand(ids[0])
		c.clock.Advance(minProposalInterval / (maxProposalBurst + 1) * 9 / 10)
		if isSubmitted := c.getReplica(ids[0]).node.log.lastIndex > lastIndex; isSubmitted != (count <= maxProposalBurst) {
			t.Fatalf("isSubmitted is %t for proposal %d, and a burst has %d", isSubmitted, count, maxProposalBurst)
		}
	}
}

func TestReadsOfAllReplicasShareHeartbeats(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	count := c.countMessages(ids[1], func(m *raftMessage) bool { return m.getType() == raftpb.MsgHeartbeat },
		func(index int) *bool { return c.readState(ids[index%ReplicaCount]) })
	if limit := int(100*time.Millisecond/minHeartbeatInterval) + 1; count > limit {
		t.Fatalf("a follower received %d heartbeats, expected at most %d", count, limit)
	}
}

func TestReadIndexOfAnEarlierBootConfirmsNothing(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	var responses []*raftMessage
	isWithholding := false
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool {
		m, isRaft := content.(*raftMessage)
		if isRaft && m.isReadQueryOrAnswer() { // As replicas of protocol version 3 do.
			return true
		}
		if isRaft && m.getType() == raftpb.MsgReadIndexResp {
			responses = append(responses, m)
			return isWithholding
		}
		return false
	}
	for range 1000 { // The earlier boot reaches a higher sequence than the next one does.
		c.readState(ids[1])
		c.clock.Advance(2 * readPipelineInterval)
	}
	stale := responses[len(responses)-1]
	c.crashReplicas(ids[1])
	c.startReplicas(ids[1])
	c.waitForConvergence(allReplicas...)
	isWithholding = true
	isConfirmed := c.readState(ids[1])
	c.clock.Advance(tickInterval)
	node := c.getReplica(ids[1]).node
	node.handleRaftMessage(node.getPeer(ids[0]), stale)
	if *isConfirmed {
		t.Fatal("the response to the earlier boot confirmed the read")
	}
	node.handleRaftMessage(node.getPeer(ids[0]), responses[len(responses)-1])
	if !*isConfirmed {
		t.Fatal("the response to this boot did not confirm the read")
	}
}

func TestSaturatedLeaderSendsLargerBatches(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.getReplica(ids[0]).node.config.IsSaturatedByOwnWork = func() bool { return true }
	appendCount := 0
	c.intercept = func(_, to ReplicaID, content body, _ func()) bool {
		if m, isRaft := content.(*raftMessage); isRaft && to == ids[1] && len(m.entries) > 0 {
			appendCount++
		}
		return false
	}
	var isDone *bool
	for range 300 {
		isDone = c.proposeCommand(ids[0])
		c.clock.Advance(time.Millisecond)
	}
	c.clock.Advance(2 * saturatedProposalInterval)
	if limit := int(300*time.Millisecond/saturatedProposalInterval) + maxProposalBurst; appendCount > limit || !*isDone {
		t.Fatalf("a follower received %d appends, expected at most %d; the last is applied: %t", appendCount, limit, *isDone)
	}
}
