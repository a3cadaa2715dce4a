package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerConfirmsAReadInOneRoundTrip(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.delay, c.jitter = 10*time.Millisecond, 0
	c.clock.Advance(time.Second)
	c.blocked[ids[2]][ids[1]] = true
	for range 5 {
		isConfirmed := c.readState(ids[1])
		c.waitUntil("the read succeeds", 2*c.delay, func() bool { return *isConfirmed })
		c.clock.Advance(confirmerRotationInterval)
	}
}

func TestLeaderAloneConfirmsNoReadOfAFollower(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	isConfirmed := c.readState(ids[1])
	c.waitUntil("the read succeeds", time.Second, func() bool { return *isConfirmed })
	c.partitionNetwork(ids[0], ids[1])
	isConfirmed = c.readState(ids[1])
	c.clock.Advance(4 * time.Second)
	if *isConfirmed {
		t.Fatal("the read succeeded, although two of five replicas took part")
	}
}

func TestOnlyAnswersOfOneTermToTheLatestQueryConfirmARead(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	answers := make(map[ReplicaID][]*raftMessage)
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		m, isRaft := content.(*raftMessage)
		isAnswer := isRaft && m.getType() == raftpb.MsgReadIndexResp
		if isAnswer && m.isReadQueryOrAnswer() {
			answers[from] = append(answers[from], m)
		}
		return isAnswer
	}
	c.readState(ids[1])
	c.clock.Advance(tickInterval)
	isConfirmed, earlierCount := c.readState(ids[1]), len(answers[ids[0]])
	c.clock.Advance(tickInterval)
	leader, confirmer, node := ids[0], ids[2], c.getReplica(ids[1]).node
	for name, corrupt := range map[string]func(m *raftMessage, from ReplicaID){
		"no change":     nil,
		"earlier query": func(m *raftMessage, from ReplicaID) { *m = *answers[from][0] },
		"later term":    func(m *raftMessage, _ ReplicaID) { m.term++ },
		"other boot":    func(m *raftMessage, _ ReplicaID) { m.context[0]++ },
		"unsent query":  func(m *raftMessage, _ ReplicaID) { m.context[len(m.context)-2]++ },
	} {
		for _, corrupted := range []ReplicaID{leader, confirmer} {
			barriers := node.reads
			barriers.barriers = slices.Clone(barriers.barriers)
			for _, from := range []ReplicaID{leader, confirmer} {
				answer := *answers[from][earlierCount]
				answer.context = slices.Clone(answer.context)
				if corrupt != nil && from == corrupted {
					corrupt(&answer, from)
				}
				node.getPeer(from).readAnswer = readAnswer{}
				node.handleRaftMessage(node.getPeer(from), &answer)
			}
			if *isConfirmed != (corrupt == nil) {
				t.Errorf("with %q in the answer of replica %d, isConfirmed is %t", name, corrupted, *isConfirmed)
			}
			node.reads, *isConfirmed = barriers, false
			node.getPeer(leader).readAnswer, node.getPeer(confirmer).readAnswer = readAnswer{}, readAnswer{}
		}
	}
}

// Its commit index may lack entries that the previous leader has acknowledged.
func TestLeaderConfirmsNoReadBeforeItsFirstCommit(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	isWithholding := true
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool {
		m, isRaft := content.(*raftMessage)
		return isWithholding && isRaft && m.getType() == raftpb.MsgAppResp
	}
	c.crashReplicas(ids[0])
	var follower ReplicaID
	c.waitUntil("a follower knows the next leader", 5*time.Second, func() bool {
		for _, id := range ids[1:] {
			if leader := c.getReplica(id).node.leadership.Leader; leader != 0 && leader != ids[0] {
				follower = id
			}
		}
		return follower != 0
	})
	isConfirmed := c.readState(follower)
	c.clock.Advance(5 * tickInterval)
	if *isConfirmed {
		t.Fatal("the read succeeded before the leader had committed an entry")
	}
	isWithholding = false
	c.waitUntil("the read succeeds", time.Second, func() bool { return *isConfirmed })
}

func BenchmarkReadBarrierLatency(b *testing.B) {
	c := newTestCluster(b, 1, Limits{})
	c.delay, c.jitter = time.Millisecond, 0
	c.startReplicas(allReplicas...)
	leader := c.waitForLeader(allReplicas...)
	c.clock.Advance(time.Second)
	var latencies []time.Duration
	messageCount := c.sentCounts[kindRaft]
	for b.Loop() {
		// Each follower starts 400 barriers a second, one per batch of reads.
		c.clock.Advance(c.drawDuration(1250 * time.Microsecond))
		follower := (leader+ReplicaID(c.random.IntN(ReplicaCount-1)))%ReplicaCount + 1
		startTime := c.clock.Now()
		c.getReplica(follower).node.RequestReadBarrier(func(error) { latencies = append(latencies, c.clock.Now()-startTime) })
	}
	slices.Sort(latencies)
	if len(latencies) > 0 {
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "virtual-p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "virtual-p99-ms")
	}
	b.ReportMetric(float64(c.sentCounts[kindRaft]-messageCount)/float64(b.N), "messages/op")
}
