package refereetest

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/replication"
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

// AuthorizeRecovery lets every waiting replica continue from checkpoint.
func (c *Cluster) AuthorizeRecovery(checkpoint *record.Checkpoint) {
	c.Helper()
	for _, n := range c.Replicas {
		c.RequireSuccess(n.GetReplica().Recover(replication.Recovery{RestartTerm: uint64(c.ReadWallClock().Unix()),
			Checkpoint: replication.Checkpoint{Size: checkpoint.Size, Root: checkpoint.Root}}))
	}
}
