package replication

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// injectMessage delivers content at once, as if the current boot of from had sent it.
func (c *testCluster) injectMessage(from, to ReplicaID, content body) {
	receiver := c.getReplica(to).node
	receiver.HandleMessage(from, c.getReplica(from).node.newEnvelope(receiver.boot, content).encode())
}

// drawMessage returns a well-formed message whose numbers are extreme or close to those that receiver expects.
func (c *testCluster) drawMessage(receiver *Node) body {
	drawNear := func(values ...uint64) uint64 {
		if c.random.IntN(12) == 0 {
			values = []uint64{0, 1 << 40, math.MaxUint64}
		}
		return values[c.random.IntN(len(values))] + []uint64{0, 0, 0, 1, 5, math.MaxUint64}[c.random.IntN(6)]
	}
	drawBool := func() bool { return c.random.IntN(2) == 0 }
	log, id := receiver.log, drawNear(receiver.requestCount, 0)
	drawIndex := func() uint64 { return drawNear(log.lastIndex, receiver.applied.Index, log.compacted.Index) }
	drawEntryID := func() EntryID { return EntryID{Term: drawNear(log.getLast().Term), Index: drawIndex()} }
	entries := make([]entry, c.random.IntN(3))
	for index := range entries {
		entries[index] = entry{term: drawNear(log.term), data: []byte{byte(c.random.IntN(4)), 1}[:c.random.IntN(3)]}
	}
	if drawBool() {
		return &raftMessage{messageType: uint8(c.random.IntN(19)), term: drawNear(log.term, log.term, 0),
			entryID: drawEntryID(), commit: drawIndex(), reject: drawBool(), rejectHint: drawIndex(), entries: entries,
			context: []byte("CampaignTransfer")[:[]int{0, 1, 8, 16}[c.random.IntN(4)]]}
	}
	bodies := []body{
		&announcement{superseded: drawBool(), phase: phase(c.random.IntN(5)), appliedIndex: drawIndex(),
			rejoinEntry: drawEntryID()},
		&pollResponse{id: id, initialized: drawBool(), term: drawNear(log.term), last: drawEntryID()},
		&logRequest{id: id, previous: drawEntryID(), target: drawEntryID()},
		&logResponse{id: id, result: logResult(c.random.IntN(5)), compacted: drawEntryID(), entries: entries},
		&stateRequest{id: id, sequence: drawNear(0), retransmit: drawBool()},
		&stateChunk{id: id, sequence: drawNear(0), applied: drawEntryID(), final: drawBool()},
		&summaryRequest{id: id, index: drawIndex()},
		&summaryResponse{id: id, summary: stateSummary{applied: drawEntryID()}},
		&probe{sendTime: c.clock.Now(), applied: drawEntryID(), exclusion: exclusion{replicas: replicaSet(drawNear(0))}},
		&probeResponse{sendTime: c.drawDuration(c.clock.Now())}, &exclusionReport{id: id},
	}
	return bodies[c.random.IntN(len(bodies))]
}

// One replica can fork the log, so this test checks each replica's records by themselves.
func TestNoMessageStopsReplicaOrRemovesRecord(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, ids := startCluster(t, seed, smallLimits)
			c.commitCommands(ids[0], 30)
			c.allowsForks = true
			sender := ids[seed%2]
			receivers, earlierStates := subtractElements(ids, []ReplicaID{sender}), map[ReplicaID]*listMachine{}
			for range 150 {
				r := c.getReplica(receivers[c.random.IntN(len(receivers))])
				if c.random.IntN(25) == 0 {
					_ = r.disk.state.Sync()
					c.crashReplicas(r.id)
					c.startReplicas(r.id)
					c.clock.Advance(c.drawDuration(20 * time.Millisecond))
				}
				for range c.random.IntN(12) {
					c.injectMessage(sender, r.id, c.drawMessage(r.node))
				}
				c.runUnderLoad(time.Millisecond)
				if earlier := earlierStates[r.id]; earlier != nil && r.failure == nil {
					r.failure = earlier.CheckSuccessor(r.disk.state)
					if r.node.applied.Index == 0 && earlier.CheckSuccessor(stagedReader{r.disk.state}) == nil {
						r.failure = nil
						continue
					}
				}
				earlierStates[r.id] = (&listMachine{state: r.disk.state.Clone()})
				if r.failure != nil {
					t.Fatalf("replica %d: %v", r.id, r.failure)
				}
			}
		})
	}
}

func TestHighestTermDoesNotEndElections(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.injectMessage(ids[4], ids[0], &raftMessage{messageType: uint8(raftpb.MsgHeartbeat), term: math.MaxUint64})
	c.waitForConvergence(ids...)
	c.crashReplicas(ids...)
	c.startReplicas(ids...)
	c.waitForConvergence(ids...)
}

func TestInventedSnapshotIsIgnored(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	r := c.getReplica(ids[1])
	c.injectMessage(ids[0], r.id, &raftMessage{messageType: uint8(raftpb.MsgSnap), term: r.node.log.term,
		entryID: EntryID{Term: r.node.log.term, Index: 1000}})
	if !r.node.GetStatus().Running {
		t.Fatalf("the follower has status %+v", r.node.GetStatus())
	}
}

func TestForgedStateIsNotInstalled(t *testing.T) {
	for name, forge := range map[string]func(body){
		"value": func(content body) {
			if chunk, isChunk := content.(*stateChunk); isChunk {
				chunk.pairs[len(chunk.pairs)-1].value[0] ^= 1
			}
		},
		"endless state": func(content body) {
			if chunk, isChunk := content.(*stateChunk); isChunk {
				chunk.pairs, chunk.final = append(chunk.pairs, pair{[]byte("forged"), make([]byte, 512)}), false
			}
		},
	} {
		for _, wipesDisk := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",wiped=", wipesDisk), func(t *testing.T) {
				c, ids := startCluster(t, 1, smallLimits)
				c.crashReplicas(ids[1])
				if wipesDisk {
					c.replaceDisk(ids[1], newEmptyDisk())
				}
				c.commitCommands(ids[0], 200)
				var firstSource ReplicaID
				c.intercept = func(from, to ReplicaID, content body, _ func()) bool {
					if content.getKind() != kindStateChunk || firstSource != 0 && from != firstSource {
						return false
					}
					firstSource = from
					forge(content)
					c.clock.Schedule(0, func() { c.injectMessage(from, to, content) })
					return true
				}
				c.startReplicas(ids[1])
				r := c.getReplica(ids[1])
				c.waitUntil("the replica runs", 10*time.Second, func() bool { return r.node.GetStatus().Running })
				c.waitForConvergence(ids...)
				if firstSource == 0 {
					t.Fatal("the replica did not copy the state")
				}
			})
		}
	}
}

func TestStateOfOnePeerIsNotTrusted(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.intercept = func(from, _ ReplicaID, content body, _ func()) bool {
		return content.getKind() == kindSummaryResponse && from != ids[0]
	}
	c.replaceDisk(ids[1], newEmptyDisk())
	c.startReplicas(ids[1])
	c.clock.Advance(10 * time.Second)
	if count := c.sentCounts[kindStateChunk]; count != 0 || c.sentCounts[kindSummaryResponse] == 0 {
		t.Fatalf("the replica requested %d chunks of an unconfirmed state", count)
	}
}

func TestStateThatLacksAppliedRecordIsNotInstalled(t *testing.T) {
	c, ids := startCluster(t, 1, smallLimits)
	r := c.getReplica(ids[1])
	c.partitionNetwork(r.id)
	batch := r.disk.state.NewBatch()
	batch.Set(encodeListKey(0), []byte("record of another branch"))
	if err := batch.Commit(kv.Sync); err != nil {
		t.Fatal(err)
	}
	before := c.readRows(r.id)
	c.commitCommands(ids[0], 300)
	c.removePartition()
	c.clock.Advance(10 * time.Second)
	if c.sentCounts[kindStateChunk] == 0 || r.failure != nil || !reflect.DeepEqual(c.readRows(r.id), before) {
		t.Fatalf("after %d chunks, the replica changed its state or stopped: %v", c.sentCounts[kindStateChunk], r.failure)
	}
}
