package replication

import (
	"encoding/binary"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// listRebuild copies one command per request. Its checkpoints have no root.
type listRebuild struct {
	store            kv.Store
	size, targetSize uint64
}

func (m *listMachine) NewRebuild(checkpoint Checkpoint) (Rebuild, error) {
	if m.count > checkpoint.Size {
		return nil, errors.New("the checkpoint does not extend the list")
	}
	return &listRebuild{m.state.(kv.Store), m.count, checkpoint.Size}, nil
}

func (m *listMachine) ServeRebuild(request []byte, _ int) []byte {
	command, _ := m.state.Get(request) // An absent command is an empty response.
	return command
}

func (r *listRebuild) IsConsistent() bool { return true }
func (r *listRebuild) ChangeSource()      {}
func (r *listRebuild) GetSize() uint64    { return r.size }

func (r *listRebuild) NextRequest() ([]byte, bool, error) {
	return encodeListKey(r.size), r.size == r.targetSize, nil
}

func (r *listRebuild) AddResponse(command []byte) error {
	batch := r.store.NewBatch()
	batch.Set(encodeListKey(r.size), command)
	r.size++
	batch.Set(countKey, binary.BigEndian.AppendUint64(nil, r.size))
	return batch.Commit(kv.NoSync)
}

// readRows returns the state machine's rows, as a backup holds them.
func (c *testCluster) readRows(id ReplicaID) pairList {
	c.t.Helper()
	rows, _, err := readPairs(c.getReplica(id).disk.state, nil, 1<<30)
	if err != nil {
		c.t.Fatal(err)
	}
	return rows
}

func (c *testCluster) restoreRows(id ReplicaID, rows pairList) {
	c.t.Helper()
	c.replaceDisk(id, newEmptyDisk())
	storage := c.getReplica(id).disk.getStorage()
	batch := storage.State.NewBatch()
	rows.writeTo(batch)
	if err := errors.Join(batch.Commit(kv.NoSync), MarkRestored(storage, testGenesisDigest)); err != nil {
		c.t.Fatal(err)
	}
	c.startReplicas(id)
}

// acceptLoss authorizes the recovery of the whole history. The new log contains no entry ID of the old one.
func (c *testCluster) acceptLoss(restartTerm uint64) {
	c.t.Helper()
	c.lastCommit = EntryID{}
	for _, r := range c.replicas {
		r.heldCommit = EntryID{}
		recovery := Recovery{RestartTerm: restartTerm, Checkpoint: Checkpoint{Size: uint64(len(c.history))}}
		if err := r.node.Recover(recovery); err != nil {
			c.t.Fatal(err)
		}
	}
}

// loseAllDisks restores the whole history on the first of ids, and starts the others with empty disks.
func (c *testCluster) loseAllDisks(ids []ReplicaID) {
	c.restoreRows(ids[0], c.readRows(ids[0]))
	for _, id := range ids[1:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.startReplicas(ids[1:]...)
	c.requireWaiting(ids[0], "only 0 of 5")
}

func TestRestoredReplicaAdoptsTheStateOfItsPeers(t *testing.T) {
	for _, limits := range []Limits{{}, smallLimits} {
		c, ids := startCluster(t, 1, limits)
		c.commitCommands(ids[0], 5)
		backup := c.readRows(ids[0])
		c.commitCommands(ids[0], 100)
		c.restoreRows(ids[1], backup)
		c.waitForConvergence(ids...)
	}
}

func TestLossyRecoveryResumesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		c, ids := startCluster(t, seed, Limits{})
		c.commitCommands(ids[0], 20)
		c.loseAllDisks(ids)
		c.acceptLoss(1000)
		c.clock.Advance(c.drawDuration(300 * time.Millisecond))
		c.crashReplicas(ids...)
		c.startReplicas(ids...)
		c.clock.Advance(5 * time.Second)
		if c.findLeader(ids...) == 0 {
			c.acceptLoss(2000)
		}
		c.waitForConvergence(ids...)
	}
}

func TestLaterRecoveryReplacesOneThatNoPeerCanServe(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 5)
	c.loseAllDisks(ids)
	for _, r := range c.replicas {
		if err := r.node.Recover(Recovery{RestartTerm: 1000, Checkpoint: Checkpoint{Size: 1000}}); err != nil {
			t.Fatal(err)
		}
	}
	c.requireWaiting(ids[1], "of 1000 records")
	c.acceptLoss(1001)
	c.waitForConvergence(ids...)
}

func TestRecoveryRefusesARestartTermOfTheCurrentLog(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.commitCommands(ids[0], 1)
	c.loseAllDisks(ids)
	c.acceptLoss(1000)
	c.waitForConvergence(ids...)
	for _, restartTerm := range []uint64{1000, 1 << 63} {
		err := c.getReplica(ids[0]).node.Recover(Recovery{RestartTerm: restartTerm, Checkpoint: Checkpoint{Size: 1000}})
		if err == nil || !strings.Contains(err.Error(), "expected 1001 to") {
			t.Errorf("the error for term %d is %v", restartTerm, err)
		}
	}
}

func TestStaleBackupsDoNotOutvoteSurvivingDisk(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	c.keepOneDisk(ids)
	c.acceptLoss(1000)
	c.waitForConvergence(ids...)
}

// keepOneDisk commits commands, and cuts the power. The first of ids keeps its disk, and the others get a backup.
func (c *testCluster) keepOneDisk(ids []ReplicaID) {
	c.t.Helper()
	backup, survivor := c.readRows(ids[0]), c.getReplica(ids[0])
	c.commitCommands(ids[0], 10)
	c.waitUntil("the state is durable", time.Second, func() bool {
		return survivor.disk.state.CountUnsynced() == 0
	})
	survivor.disk.state = survivor.disk.state.Crash(0)
	c.crashReplicas(ids...)
	for _, id := range ids[1:] {
		c.restoreRows(id, backup)
	}
	c.startReplicas(ids[0])
	c.requireWaiting(ids[1], "only 1 of 5")
	if count := survivor.machine.count; count != c.acknowledgedCount {
		c.t.Fatalf("the state has %d of %d commands", count, c.acknowledgedCount)
	}
}

func TestDiskWithLostHistoryIsKept(t *testing.T) {
	c, ids := startCluster(t, 1, Limits{})
	backup, backupCount := c.readRows(ids[0]), c.getReplica(ids[0]).machine.count
	c.commitCommands(ids[0], 5)
	newerDisk := c.getReplica(ids[0]).disk.clone()
	c.restoreRows(ids[0], backup)
	for _, id := range ids[1:] {
		c.replaceDisk(id, newEmptyDisk())
	}
	c.startReplicas(ids[1:]...)
	c.requireWaiting(ids[0], "only 0 of 5")
	c.history, c.acknowledgedCount = c.history[:backupCount], backupCount
	c.acceptLoss(1000)
	c.waitForConvergence(ids...)
	c.commitCommands(c.waitForLeader(ids...), 10)

	c.replaceDisk(ids[0], newerDisk)
	c.startReplicas(ids[0])
	r := c.getReplica(ids[0])
	before := c.readRows(r.id)
	c.requireWaiting(r.id, "restored from an older backup")
	if r.failure != nil || !reflect.DeepEqual(c.readRows(r.id), before) {
		t.Fatalf("the replica changed its state or stopped: %v", r.failure)
	}
}

func TestPowerLossDuringARecoveryKeepsTheSurvivingDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		c, ids := startCluster(t, seed, smallLimits)
		c.keepOneDisk(ids)
		c.acceptLoss(1000)
		c.clock.Advance(c.drawDuration(10 * time.Millisecond))
		c.crashReplicas(ids...)
		c.startReplicas(ids...)
		c.requireWaiting(ids[1], "of 5")
		c.acceptLoss(2000)
		c.waitForConvergence(ids...)
	}
}
