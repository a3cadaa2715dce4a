package replication

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// startCluster returns a converged cluster and its replicas, the leader first.
func startCluster(t *testing.T, seed uint64, limits Limits) (*testCluster, []ReplicaID) {
	t.Helper()
	c := newTestCluster(t, seed, limits)
	c.startReplicas(allReplicas...)
	c.clock.Advance(3 * time.Second)
	c.waitForConvergence(allReplicas...)
	leader := c.findLeader(allReplicas...)
	return c, slices.Concat(allReplicas[leader-1:], allReplicas[:leader-1])
}

func (c *testCluster) requireWaiting(id ReplicaID, expected string) {
	c.t.Helper()
	succeeded := c.readState(id)
	c.clock.Advance(5 * time.Second)
	if status := c.getReplica(id).node.GetStatus(); *succeeded || !strings.Contains(status.WaitingFor, expected) {
		c.t.Fatalf("replica %d has status %+v and read result %v, expected it to wait for %q", id, status, *succeeded,
			expected)
	}
}

func TestFailoverTakesAboutOneSecond(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name              string
		roundTrip, limit  time.Duration
		reportsDisconnect bool
	}{
		{"silent leader", time.Millisecond, 700 * time.Millisecond, false},
		{"silent leader at 80 ms", 80 * time.Millisecond, 1000 * time.Millisecond, false},
		{"closed links", time.Millisecond, 150 * time.Millisecond, true},
		{"closed links at 80 ms", 80 * time.Millisecond, 400 * time.Millisecond, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			var slowest time.Duration
			for seed := range uint64(20) {
				c, ids := startCluster(t, seed, Limits{})
				c.delay = test.roundTrip / 2
				c.commitCommands(ids[0], 3)
				c.clock.Advance(c.drawDuration(time.Second))
				c.crashReplicas(ids[0])
				if test.reportsDisconnect {
					c.clock.Advance(c.delay)
					for _, id := range ids[1:] {
						c.getReplica(id).node.HandleDisconnect(ids[0])
					}
				}
				slowest = max(slowest, c.waitUntil("a new leader is ready", test.limit, func() bool {
					return c.findLeader(ids...) != 0
				}))
			}
			t.Logf("slowest failover in virtual time: %v", slowest)
		})
	}
}

func TestStarvedReplicasStopElecting(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, 1, Limits{})
	c.maxWriteDelay = 400 * time.Millisecond
	for c.clock.Now() < 5*time.Minute {
		for _, r := range c.replicas {
			if r.pausedUntil <= c.clock.Now() {
				c.proposeCommand(r.id)
				if c.random.IntN(10) == 0 {
					r.pausedUntil = c.clock.Now() + c.drawDuration(1500*time.Millisecond)
				}
			}
		}
		c.clock.Advance(100 * time.Millisecond)
	}
	t.Logf("%d leaders and %d commands in five virtual minutes", len(c.leaders), len(c.history))
	if len(c.leaders) > 15 || len(c.history) < 1000 {
		t.Fatal("expected at most 15 leaders and at least 1000 commands")
	}
}

func TestIsolatedFollowerDoesNotDisturbLeader(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	before := c.getReplica(ids[0]).node.GetStatus().Leadership
	c.partitionNetwork(ids[1])
	c.requireWaiting(ids[1], "waiting for a leader")
	c.removePartition()
	c.waitForConvergence(ids...)
	if after := c.getReplica(ids[0]).node.GetStatus().Leadership; after != before {
		t.Fatalf("leadership changed from %+v to %+v", before, after)
	}
}

func TestIsolatedLeaderFailsProposalsAndReads(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.partitionNetwork(ids[0], ids[1])
	node := c.getReplica(ids[0]).node
	var proposalErr, readErr error
	if err := node.Propose([]byte("lost"), func(_ any, err error) { proposalErr = err }); err != nil {
		t.Fatal(err)
	}
	c.commitCommands(c.waitForLeader(ids[2:]...), 1)
	node.RequestReadBarrier(func(err error) { readErr = err })
	c.clock.Advance(4 * time.Second)
	if !errors.Is(proposalErr, ErrLeadershipLost) || !errors.Is(readErr, ErrUnavailable) {
		t.Fatalf("the proposal ended with %v and the read with %v", proposalErr, readErr)
	}
}

func TestProposeRefusals(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	leader, ignoreResult := c.getReplica(ids[0]).node, func(any, error) {}
	if err := c.getReplica(ids[1]).node.Propose(nil, ignoreResult); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower returned %v", err)
	}
	if err := leader.Propose(make([]byte, MaxCommandSize+1), ignoreResult); err == nil {
		t.Error("an oversized command was accepted")
	}
	var err error
	for count := 0; err == nil && count <= maxPendingProposalBytes/MaxCommandSize; count++ {
		err = leader.Propose(make([]byte, MaxCommandSize), ignoreResult)
	}
	if !errors.Is(err, ErrOverloaded) {
		t.Errorf("a full queue returned %v", err)
	}
}

func TestConcurrentReadsShareOneRequest(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	requestCount, queryCount := 0, 0
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool {
		if m, ok := content.(*raftMessage); ok && m.getType() == raftpb.MsgReadIndex {
			if m.isReadQueryOrAnswer() {
				queryCount++
			} else {
				requestCount++
			}
		}
		return false
	}
	var last *bool
	for range 1000 {
		last = c.readState(ids[1])
	}
	c.waitUntil("the reads succeed", time.Second, func() bool { return *last })
	if requestCount > 1 || queryCount != ReplicaCount-1 {
		t.Fatalf("1000 reads sent %d ReadIndex requests and %d queries", requestCount, queryCount)
	}
}

func TestLogIsBoundedAndKeptForAbsentReplica(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	leader, slack := c.getReplica(ids[0]).node, 2*chunksPerSegment*smallLimits.ChunkBytes
	commitAndCheckSize := func(commandCount int, limit uint64) {
		t.Helper()
		for range commandCount {
			c.commitCommands(ids[0], 1)
			c.clock.Advance(50 * time.Millisecond)
		}
		c.clock.Advance(time.Second)
		var storedBytes uint64
		_ = c.getReplica(ids[0]).disk.log.Scan(nil, nil, func(_, value []byte) (bool, error) {
			storedBytes += uint64(len(value))
			return true, nil
		})
		if size := max(leader.GetStatus().LogBytes, storedBytes); size > limit+slack {
			t.Fatalf("the log has %d bytes, expected at most %d", size, limit+slack)
		}
	}
	commitAndCheckSize(200, smallLimits.MinLogBytes)

	c.crashReplicas(ids[1])
	commitAndCheckSize(40, smallLimits.MaxLogBytes)
	c.startReplicas(ids[1])
	c.waitForConvergence(ids...)
	if c.sentCounts[kindStateChunk] != 0 {
		t.Fatal("a replica that was briefly down copied the whole state")
	}

	c.crashReplicas(ids[1])
	commitAndCheckSize(300, smallLimits.MaxLogBytes)
	c.startReplicas(ids[1])
	c.waitForConvergence(ids...)
	if c.sentCounts[kindStateChunk] == 0 {
		t.Fatal("a replica behind the compacted log did not copy the state")
	}
}

func TestLaggingFollowerCopiesStateWithoutQuorum(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	c.partitionNetwork(ids[1])
	c.commitCommands(ids[0], 300)
	c.clock.Advance(time.Second)
	c.crashReplicas(ids[3], ids[4])
	c.removePartition()
	c.waitForConvergence(ids[:3]...)
	if count := c.getReplica(ids[1]).machine.loadCount; count != 2 {
		t.Fatalf("the follower loaded its state %d times, expected 2", count)
	}
}

func TestTransferSurvivesLossOfSource(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	c.commitCommands(ids[0], 300)
	c.replaceDisk(ids[1], newEmptyDisk())
	c.startReplicas(ids[1])
	c.waitUntil("the transfer is in progress", time.Second, func() bool {
		return c.sentCounts[kindStateChunk] > 2*transferWindow
	})
	source := c.getReplica(ids[1]).node.catchUp.source.id
	c.crashReplicas(source)
	c.requireWaiting(ids[1], "copying the state from "+testNames[source-1])
	c.waitForConvergence(subtractElements(ids, []ReplicaID{source})...)
}

func TestTransferRespectsWindow(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	c.commitCommands(ids[0], 300)
	c.intercept = func(_, _ ReplicaID, content body, _ func()) bool {
		if m, ok := content.(*stateChunk); ok && m.sequence >= transferWindow {
			t.Fatalf("chunk %d was sent although none was acknowledged", m.sequence)
		}
		return content.getKind() == kindStateChunk
	}
	c.replaceDisk(ids[1], newEmptyDisk())
	c.startReplicas(ids[1])
	c.requireWaiting(ids[1], "copying the state")
	c.intercept = nil
	c.waitForConvergence(ids...)
}

// TestCrashAtEveryWrite fails each write of a rejoin with state transfer in turn.
func TestCrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	for name, getStore := range map[string]func(testDisk) *kvtest.Memory{
		"log":   func(d testDisk) *kvtest.Memory { return d.log },
		"state": func(d testDisk) *kvtest.Memory { return d.state },
	} {
		t.Run(name, func(t *testing.T) {
			for successCount := 0; ; successCount++ {
				c, ids := startCluster(t, 1, smallLimits)
				r := c.getReplica(ids[1])
				c.crashReplicas(r.id)
				c.commitCommands(ids[0], 100)
				c.clock.Advance(time.Second)
				getStore(r.disk).FailAfter(successCount)
				c.startReplicas(r.id)
				c.clock.Advance(time.Second)
				c.commitCommands(ids[0], 3)
				c.clock.Advance(time.Second)
				if r.failure == nil {
					if successCount < 5 {
						t.Fatalf("the rejoin made only %d writes", successCount)
					}
					return
				}
				if !errors.Is(r.failure, kvtest.ErrWriteFailed) || r.node.GetStatus().Running {
					t.Fatalf("write %d failed, and the replica reported %v", successCount+1, r.failure)
				}
				// The interrupted replica must count as intact, beside two wiped ones.
				c.crashReplicas(ids...)
				c.replaceDisk(ids[0], newEmptyDisk())
				c.replaceDisk(ids[2], newEmptyDisk())
				c.startReplicas(ids...)
				c.waitForConvergence(ids...)
			}
		})
	}
}

func TestDamagedStorageIsRefused(t *testing.T) {
	for expected, damage := range map[string]func(*Config){
		"belongs to genesis": func(config *Config) { config.GenesisDigest = [32]byte{2} },
		"the state ends at":  func(config *Config) { config.Storage.State = kvtest.NewMemory() },
		"format version is 9": func(config *Config) {
			batch := config.Storage.Log.NewBatch()
			batch.Set(logMetadataKey, []byte{9})
			_ = batch.Commit(kv.Sync)
		},
		"replica ID is 6": func(config *Config) { config.ID = 6 },
	} {
		disk := newTestCluster(t, 1, Limits{}).getReplica(1).disk
		config := Config{ID: 1, GenesisDigest: testGenesisDigest, Storage: disk.getStorage(),
			Random: bytes.NewReader(make([]byte, 32))}
		damage(&config)
		if _, err := NewNode(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("NewNode returned %v, expected %q", err, expected)
		}
	}
}

func TestMissingLogEntryStopsLeader(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{ChunkBytes: 64})
	c.partitionNetwork(ids[1])
	c.commitCommands(ids[0], 50)
	leader := c.getReplica(ids[0])
	batch := leader.disk.log.NewBatch()
	batch.Delete(encodeLogKey(entryPrefix, leader.node.log.lastIndex-30))
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
	c.removePartition()
	c.waitForConvergence(ids[1:]...)
	if leader.failure == nil || !strings.Contains(leader.failure.Error(), "is missing from the disk") {
		t.Fatalf("the leader reported %v", leader.failure)
	}
}

func TestBootstrapRefusesUsedStorage(t *testing.T) {
	storage := newTestCluster(t, 1, Limits{}).getReplica(1).disk.getStorage()
	if err := Bootstrap(storage, testGenesisDigest, writeTestGenesis); err == nil {
		t.Fatal("Bootstrap overwrote existing storage")
	}
}

func TestLogIsBoundedWhileTwoReplicasAreDown(t *testing.T) {
	limits := smallLimits
	limits.MaxDegradedLogBytes = 2 * limits.MaxLogBytes
	c, ids := startCluster(t, 1, limits)
	c.crashReplicas(ids[3:]...)
	c.commitCommands(ids[0], 1000)
	c.clock.Advance(time.Second)
	if size := c.getReplica(ids[0]).node.GetStatus().LogBytes; size <= limits.MaxLogBytes ||
		size > limits.MaxDegradedLogBytes {
		t.Fatalf("the log has %d bytes, expected %d to %d", size, limits.MaxLogBytes, limits.MaxDegradedLogBytes)
	}
	c.startReplicas(ids[3:]...)
	c.waitForConvergence(ids...)
}
