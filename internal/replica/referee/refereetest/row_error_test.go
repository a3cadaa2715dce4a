package refereetest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/recovery"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// storeInvalidVaultRow gives every replica the same row that cannot be decoded.
func storeInvalidVaultRow(c *Cluster, vaultID string) {
	hash := protocoltest.Require(c.Leader.GetView().ComputeVaultHash(c.GetOwner(vaultID)))
	for _, storage := range c.storages {
		batch := storage.State.NewBatch()
		batch.Set(append([]byte{ledger.KeyPrefix, 'e'}, hash[:]...), []byte{0xff})
		c.RequireSuccess(batch.Commit(kv.Sync))
	}
}

func requireRowProblem(c *Cluster) {
	c.Helper()
	replica := c.Leader.GetStatus()
	if !replica.IsReady() || !slices.ContainsFunc(replica.Problems, func(problem status.Problem) bool {
		return strings.Contains(problem.Description, "a row of its ledger")
	}) {
		c.Fatalf("the problems are %v, expected a row error that does not block", replica.Problems)
	}
}

func TestSharedRowErrorFailsOnlyItsRequest(t *testing.T) {
	c := StartCluster(t, Options{})
	storeInvalidVaultRow(c, "invalid")
	if err := c.WaitForCall(c.StartCreate(c.Leader, "invalid"), time.Second); !errors.Is(err, ledger.ErrRow) {
		t.Fatalf("the create has error %v, expected %v", err, ledger.ErrRow)
	}
	c.CreateKeys(c.Leader, 1)
	requireRowProblem(c)
}

// The row becomes invalid after the leader has read it, so the replicas first meet it in a committed record.
func TestSharedRowErrorInARecordStopsNoReplica(t *testing.T) {
	c := StartCluster(t, Options{})
	c.Intercept = func(m *Message) {
		content, isReplication := m.Content.(*message.Replication)
		if isReplication && bytes.Contains(content.Payload, []byte("invalid")) {
			storeInvalidVaultRow(c, "invalid")
		}
	}
	err := c.WaitForCall(c.StartCreate(c.Leader, "invalid"), time.Second)
	if !errors.Is(err, ledger.ErrRow) || !errors.Is(err, replication.ErrCommandFailed) {
		t.Fatalf("the create has error %v, expected %v in a committed record", err, ledger.ErrRow)
	}
	c.CreateKeys(c.Leader, 1)
	requireRowProblem(c)

	c.RestartAllReplicas()
	c.WaitForLeader()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "valid"), 10*time.Second))
	c.Loop.Advance(time.Second)
	for _, n := range c.Replicas {
		if n.GetView().ComputeCheckpoint().Root != c.Leader.GetView().ComputeCheckpoint().Root {
			t.Fatal("the replicas have different ledgers")
		}
	}
}

// The possession check scans the vaults.
func TestSharedRowErrorInAScanStopsNoReplica(t *testing.T) {
	c := StartCluster(t, Options{})
	c.CreateKeys(c.Leader, 1)
	storeInvalidVaultRow(c, "invalid")
	c.WaitUntil("a row error", 10*time.Minute, func() bool {
		return c.GetMetric(c.Leader, "referee_row_errors_total") > 0
	})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "valid"), time.Second))
	requireRowProblem(c)
}

func TestInvalidRowOfAnOpenSessionStopsNoRestartedReplica(t *testing.T) {
	c := StartCluster(t, Options{})
	isolateOperators(c, len(c.Operators))
	c.StartCreate(c.Leader, "invalid")
	c.Loop.Advance(100 * time.Millisecond)
	sessions := protocoltest.Require(c.Leader.GetView().ListOpenSessions())
	c.RequireEqual("the number of open sessions", len(sessions), 1)
	for _, storage := range c.storages {
		batch := storage.State.NewBatch()
		batch.Set(binary.BigEndian.AppendUint64([]byte{ledger.KeyPrefix, 'x'}, sessions[0].OpenIndex), []byte{0xff})
		c.RequireSuccess(batch.Commit(kv.Sync))
	}
	c.Intercept = nil
	c.RestartAllReplicas()
	c.WaitForLeader()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "valid"), 10*time.Second))
	requireRowProblem(c)
}

// A restore derives every row from the entries, so it also repairs rows that keep all replicas from starting.
func TestRestoreFromTheReplicasDisksRepairsAnInvalidSessionRow(t *testing.T) {
	c := StartCluster(t, Options{})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	c.Loop.Advance(time.Second)
	key, disks := c.GetKey(c.Leader, "vault"), c.DestroyReplicas()
	fence := c.SignFence()
	for index := range 2 {
		batch := disks[index].State.NewBatch()
		batch.Set(binary.BigEndian.AppendUint64([]byte{ledger.KeyPrefix, 'x'}, key.Session.OpenIndex), []byte{0xff})
		batch.Set(binary.BigEndian.AppendUint64([]byte{ledger.KeyPrefix, 'v'}, key.Session.CloseIndex), []byte{0xff})
		c.RequireSuccess(batch.Commit(kv.Sync))
		if err := state.NewMachine(c.Genesis).LoadState(disks[index].State); !errors.Is(err, ledger.ErrRow) {
			t.Fatalf("loading the disk returns %v, expected %v", err, ledger.ErrRow)
		}
		_, err := c.RestoreFromWitnesses(index, RestoreSource{Disk: &disks[index]}, fence)
		c.RequireSuccess(err)
	}
	c.StartReplicas()
	c.Recover(recovery.Request{})
	c.RequireSharing(c.ExportShares(c.GetKey(c.Leader, "vault").Record.PublicKey), key.Record.PublicKey, 0, 4)
	c.CreateKeys(c.Leader, 1)
}
