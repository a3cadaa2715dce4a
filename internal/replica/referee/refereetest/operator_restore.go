package refereetest

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// RestoreOperator replaces an operator of the genesis by a process with an empty disk, and with the key file from
// before its first epoch.
func (c *Cluster) RestoreOperator(id protocol.OperatorID) {
	c.replaceOperator(id, c.StartOperator)
}

// RestartOperator replaces an operator by a process with its key file, and with what it has synced.
func (c *Cluster) RestartOperator(id protocol.OperatorID) {
	c.replaceOperator(id, func(name string) {
		c.startOperatorOn(name, c.KeyFiles[name], c.operatorDisks[name].CloneDurable(), c.headerDisks[name].CloneDurable(),
			c.WitnessDisks[name].CloneDurable())
	})
}

// EmptyDataDirectory restarts an operator of the genesis with only its key file and its witness store.
func (c *Cluster) EmptyDataDirectory(id protocol.OperatorID) {
	name := c.Genesis.Operators[id].Name
	c.operatorDisks[name], c.headerDisks[name] = kvtest.NewMemory(), kvtest.NewMemory()
	c.RestartOperator(id)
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
	name := c.operatorNames[id]
	for _, peer := range slices.Concat(c.Genesis.Referees, c.Genesis.Coordinators) {
		c.Operators[id].HandleDisconnect(peer.Key)
		if handler := c.handlers[peer.Key]; handler != nil {
			handler.HandleDisconnect(protocoltest.NewKey(name).GetPublicKey())
		}
	}
	operatorCount := len(c.Operators)
	startOperator(name)
	c.Operators[id], c.Operators = c.Operators[operatorCount], c.Operators[:operatorCount]
}

// EmptyWitnessStore restarts an operator without its witness store.
func (c *Cluster) EmptyWitnessStore(id protocol.OperatorID) {
	c.WitnessDisks[c.operatorNames[id]] = kvtest.NewMemory()
	c.RestartOperator(id)
}

// AdmitOperator admits and starts an operator in a failure domain of its own.
func (c *Cluster) AdmitOperator(name string) {
	c.Helper()
	isAdmitted := false
	admission := ledgertest.NewAdmission(c.Genesis, name, name)
	c.Leader.SubmitAdminAction(&record.Admit{Admission: admission}, func(_ uint64, err error) {
		c.RequireSuccess(err)
		isAdmitted = true
	})
	c.WaitUntil("the operator is admitted", 5*time.Second, func() bool { return isAdmitted })
	c.Loop.Advance(time.Second)
	c.StartOperator(name)
}
