package refereetest

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// RestoreOperator replaces an operator of the genesis by a process with an empty disk, and with the key file from
// before its first epoch.
func (c *Cluster) RestoreOperator(id protocol.OperatorID) {
	c.replaceOperator(id, c.StartOperator)
}

// RestartOperator replaces an operator of the genesis by a process with its key file, and with what it has synced.
func (c *Cluster) RestartOperator(id protocol.OperatorID) {
	c.replaceOperator(id, func(name string) {
		c.startOperatorOn(name, c.KeyFiles[name], c.operatorDisks[name].CloneDurable(), c.WitnessDisks[name].CloneDurable())
	})
}

// DeleteOperatorRow deletes the row with key from the disk of an operator of the genesis.
func (c *Cluster) DeleteOperatorRow(id protocol.OperatorID, key string) {
	batch := c.operatorDisks[c.Genesis.Operators[id].Name].NewBatch()
	_, err := batch.Get([]byte(key))
	c.RequireSuccess(err)
	batch.Delete([]byte(key))
	c.RequireSuccess(batch.Commit(kv.Sync))
}

func (c *Cluster) replaceOperator(id protocol.OperatorID, startOperator func(name string)) {
	admitted := c.Genesis.Operators[id]
	for _, peer := range slices.Concat(c.Genesis.Referees, c.Genesis.Coordinators) {
		c.Operators[id].HandleDisconnect(peer.Key)
		c.handlers[peer.Key].HandleDisconnect(admitted.SigningKey)
	}
	operatorCount := len(c.Operators)
	startOperator(admitted.Name)
	c.Operators[id], c.Operators = c.Operators[operatorCount], c.Operators[:operatorCount]
}
