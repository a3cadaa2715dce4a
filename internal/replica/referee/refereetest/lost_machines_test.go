package refereetest

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// switchMachines links all nodes to replicas on storages for a minute.
func (c *Cluster) switchMachines(storages [protocol.RefereeCount]replication.Storage, restartsOperators bool) {
	for index := range c.Replicas {
		c.stopReplica(index)
	}
	c.Loop.Advance(time.Second) // The transport delivers no message of a closed link on its successor.
	for index, storage := range storages {
		c.startReplicaOn(index, storage)
	}
	for id := 0; restartsOperators && id < len(c.Operators); id++ {
		c.RestartOperator(protocol.OperatorID(id))
	}
	c.Loop.Advance(time.Minute)
	c.WaitForLeader()
}

// dialLostMachines returns a recovered cluster whose nodes were linked to the longer, abandoned branch for a minute.
func dialLostMachines(t *testing.T, version protocol.Version, restartsOperators bool) *Cluster {
	c := StartCluster(t, Options{ProtocolVersion: version})
	backup := c.TakeBackup()
	c.CreateKeys(c.Leader, 10)
	c.Intercept = func(m *Message) { m.IsDropped = !protocol.ContainsParty(c.Genesis.Referees, m.To) }
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("abandoned")}))
	lost := c.storages
	c.Loop.Schedule(time.Second, func() { c.Intercept = nil })
	c.RestoreBackup(backup)
	c.AcceptLoss()
	recovered := c.storages
	c.switchMachines(lost, restartsOperators)
	c.switchMachines(recovered, restartsOperators)
	return c
}

func TestLostMachinesDoNotStopAnOperatorThatDialsThem(t *testing.T) {
	for name, test := range map[string]struct {
		version           protocol.Version
		restartsOperators bool
	}{
		"running":   {protocol.LatestVersion, false},
		"restarted": {protocol.LatestVersion, true},
		"version 4": {protocol.Version4, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := dialLostMachines(t, test.version, test.restartsOperators)
			for _, n := range c.Operators {
				c.RequireEqual("the fork count", len(n.GetStatus().Forks), 0)
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "later"), 10*time.Second))
		})
	}
}

func TestOperatorThatDialedLostMachinesStoresWhatItConfirms(t *testing.T) {
	c := dialLostMachines(t, protocol.LatestVersion, false)
	backup, tenant := c.TakeBackup(), c.Genesis.Tenants[0]
	c.RequireSuccess(c.SubmitAction(&record.RevokeTenant{Name: tenant.Name}))
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(c.Leader.CheckRetention(c.Leader.GetView().GetRetentionEndIndex()))
	c.RestoreBackup(backup)
	c.AcceptLoss()
	if !c.Leader.GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked {
		t.Fatal("the second recovery has lost the confirmed revocation")
	}
}
