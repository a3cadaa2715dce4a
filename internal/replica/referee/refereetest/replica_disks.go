package refereetest

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newEmptyStorage() replication.Storage {
	return replication.Storage{Log: kvtest.NewMemory(), State: kvtest.NewMemory()}
}

func (c *Cluster) newRestoredStorage(backup []byte) replication.Storage {
	storage, vaultHashKey := newEmptyStorage(), c.KeyFiles[c.Genesis.Referees[0].Name].DeriveVaultHashKey()
	c.RequireSuccess(archivetest.RestoreFile(backup, storage.State, c.Genesis, &vaultHashKey))
	c.RequireSuccess(replication.MarkRestored(storage, c.Genesis.ComputeDigest()))
	return storage
}

// stopReplica also closes the links of the replica at index.
func (c *Cluster) stopReplica(index int) {
	key := c.Genesis.Referees[index].Key
	c.Replicas[index].Stop()
	delete(c.handlers, key)
	for _, party := range slices.Concat(c.Genesis.Referees, c.Genesis.Coordinators) {
		if handler := c.handlers[party.Key]; handler != nil {
			handler.HandleDisconnect(key)
		}
	}
	for _, n := range c.Operators {
		n.HandleDisconnect(key)
	}
}

// startReplicaOn starts the stopped replica at index on storage, and links it to the running nodes.
func (c *Cluster) startReplicaOn(index int, storage replication.Storage) {
	party, peers := c.Genesis.Referees[index], slices.Clone(c.Genesis.Coordinators)
	for _, admitted := range c.Genesis.Operators {
		peers = append(peers, protocol.Party{Key: admitted.SigningKey})
	}
	c.storages[index] = storage
	c.startReplica(index)
	c.connectNode(party.Key, peers, c.Replicas[index])
}

// ReplaceDisk restarts the replica at index on an empty disk.
func (c *Cluster) ReplaceDisk(index int) {
	c.stopReplica(index)
	c.startReplicaOn(index, newEmptyStorage())
}

// RestoreDisk restarts the replica at index on a disk that holds only backup.
func (c *Cluster) RestoreDisk(index int, backup []byte) {
	c.stopReplica(index)
	c.startReplicaOn(index, c.newRestoredStorage(backup))
}

// RestartAllReplicas stops all replicas at once, and starts new processes on their disks.
func (c *Cluster) RestartAllReplicas() {
	for index := range c.Replicas {
		c.stopReplica(index)
	}
	c.Loop.Advance(0) // Completes their offloaded writes.
	for index, storage := range c.storages {
		c.startReplicaOn(index, storage)
	}
}

// AuthorizeRecovery lets every waiting replica continue from checkpoint.
func (c *Cluster) AuthorizeRecovery(checkpoint *record.Checkpoint) {
	c.Helper()
	authorization := SignRecovery(c.Authorities[c.Genesis.Operators[0].Name].GetAuthority(), checkpoint,
		c.ReadWallClock())
	for _, n := range c.Replicas {
		c.RequireSuccess(n.Recover(authorization))
	}
}

// SignRecovery returns the argument of referee.Node.Recover for a lossy recovery by the administrators of authority.
func SignRecovery(
	authority *protocol.Authority, checkpoint *record.Checkpoint, now time.Time,
) *record.SignedAction {
	action := &record.RecoverLedger{RestartTerm: uint64(now.Unix()), Size: checkpoint.Size, Root: checkpoint.Root,
		AcceptsLoss: true, SelectsVersion7: true}
	return ledgertest.SignCurrentAction(authority, action)
}
