package refereetest

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// replaceMachines links all nodes to replicas on storages.
func (c *Cluster) replaceMachines(storages [protocol.RefereeCount]replication.Storage) {
	for index := range c.Replicas {
		c.stopReplica(index)
	}
	c.Loop.Advance(time.Second) // The transport delivers no message of a closed link on its successor.
	for index, storage := range storages {
		c.startReplicaOn(index, storage)
	}
}

// switchMachines links all nodes to replicas on storages for a minute.
func (c *Cluster) switchMachines(storages [protocol.RefereeCount]replication.Storage, restartsOperators bool) {
	c.replaceMachines(storages)
	for id := 0; restartsOperators && id < len(c.Operators); id++ {
		c.RestartOperator(protocol.OperatorID(id))
	}
	c.Loop.Advance(time.Minute)
	c.WaitForLeader()
}

// dialLostMachines returns a recovered cluster whose nodes were linked to the longer, abandoned branch for a minute.
func dialLostMachines(t *testing.T, restartsOperators, hasRecoveredKey bool) *Cluster {
	c := StartCluster(t, Options{})
	backup := c.TakeBackup()
	c.CreateKeys(c.Leader, 10)
	c.Intercept = func(m *Message) { m.IsDropped = !protocol.ContainsParty(c.Genesis.Referees, m.To) }
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("abandoned")}))
	lost := c.storages
	c.Loop.Schedule(time.Second, func() { c.Intercept = nil })
	c.RestoreBackup(backup)
	c.AcceptLoss()
	if hasRecoveredKey {
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "recovered"), 10*time.Second))
		c.Loop.Advance(10 * time.Second)
	}
	recovered := c.storages
	c.switchMachines(lost, restartsOperators)
	c.switchMachines(recovered, restartsOperators)
	return c
}

func TestLostMachinesDoNotStopAnOperatorThatDialsThem(t *testing.T) {
	for name, test := range map[string]struct {
		restartsOperators bool
		hasRecoveredKey   bool
	}{
		"running":    {false, false},
		"restarted":  {true, false},
		"with a key": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := dialLostMachines(t, test.restartsOperators, test.hasRecoveredKey)
			for _, n := range c.Operators {
				c.RequireEqual("the fork count", len(n.GetStatus().Forks), 0)
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "later"), 10*time.Second))
		})
	}
}

// The first operator streams from a recovered replica, but has no proof of the recovery when the lost machines return.
func TestLostMachinesDoNotStopAnOperatorBeforeItFollowsTheRecovery(t *testing.T) {
	c := StartCluster(t, Options{})
	lost, late := c.storages, c.Genesis.Operators[0].SigningKey
	c.Intercept = func(m *Message) { m.IsDropped = m.To == late }
	backup := c.TakeBackup()
	c.CreateKeys(c.Leader, 10)
	c.Intercept = func(m *Message) { m.IsDropped = m.To == late && HasType[*message.CertifiedOutcomeBatch](m) }
	c.RestoreBackup(backup)
	c.Intercept = func(m *Message) { m.IsDropped = m.To == late && HasType[*message.CertifiedAction](m) }
	c.AcceptLoss()
	c.Loop.Advance(time.Minute)
	c.RequireEqual("the fork count", len(c.Operators[0].GetStatus().Forks), 0)
	c.switchMachines(lost, false)
	c.RequireEqual("the fork count after their return", len(c.Operators[0].GetStatus().Forks), 0)
}

func TestOperatorThatDialedLostMachinesStoresWhatItAcknowledges(t *testing.T) {
	c := dialLostMachines(t, false, false)
	backup, tenant := c.TakeBackup(), c.Genesis.Tenants[0]
	c.RequireSuccess(c.SubmitAction(&record.RevokeTenant{Name: tenant.Name}))
	c.Loop.Advance(5 * time.Second)
	c.RecoverWithoutLoss(backup)
	if !c.Leader.GetView().Registry.FindTenantByKey(tenant.Key).IsRevoked {
		t.Fatal("the second recovery has lost the acknowledged revocation")
	}
}

func TestOperatorsDoNotDealForLostMachines(t *testing.T) {
	for name, restartsOperators := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c := StartCluster(t, Options{})
			backup := c.TakeBackup()
			c.CreateKeys(c.Leader, 10)
			lost := c.storages
			c.RestoreBackup(backup)
			c.AcceptLoss()
			c.Loop.Advance(5 * time.Second)
			c.Intercept = func(m *Message) { // An operator that streams from a recovered replica sees no lost ledger.
				_, m.IsDropped = m.Content.(*message.CertifiedOutcomeBatch)
			}
			c.switchMachines(lost, restartsOperators)
			if c.WaitForCall(c.StartCreate(c.Leader, "abandoned"), time.Minute) == nil {
				t.Fatal("the lost machines have issued a key")
			}
			c.Intercept = nil
			c.RestoreBackup(backup) // It lacks the first recovery.
			c.AcceptLoss()
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "later"), 10*time.Second))
		})
	}
}

// The coordinators reach no recovered replica, and the lost machines have not yet recorded the operators as offline.
func TestLostMachinesObtainNoSignatureOrKey(t *testing.T) {
	for name, recoverReferee := range map[string]func(*Cluster, []byte){
		"without loss": (*Cluster).RecoverWithoutLoss,
		"last resort": func(c *Cluster, backup []byte) {
			c.RestoreBackup(backup)
			c.AcceptLoss()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := enrollTenant(StartCluster(t, Options{}))
			backup, lost := c.TakeBackup(), c.storages
			recoverReferee(c.Cluster, backup)
			credential, recovered := protocoltest.NewKey("enrolled").GetSigner(), c.storages
			c.Intercept = func(m *Message) { m.IsDropped = HasType[*message.CertifiedOutcomeBatch](m) }
			c.replaceMachines(lost)
			c.WaitForLeader()
			c.RequireEqual("the term of the lost machines", int(c.Leader.GetView().GetTerm()), 0)
			c.Loop.Advance(time.Second)
			create := c.StartCreate(c.Leader, "abandoned")
			if c.requestSignature(credential) == nil {
				t.Error("the lost machines have obtained a signature")
			}
			if c.Loop.Advance(time.Minute); create.IsFinished && create.Err == nil {
				t.Error("the lost machines have issued a key")
			}
			c.Intercept = nil
			c.switchMachines(recovered, false)
			c.RequireSuccess(c.requestSignature(credential))
		})
	}
}

func TestOperatorRequestsALostProofOfTheRecovery(t *testing.T) {
	c := StartCluster(t, Options{})
	c.RestoreBackup(c.TakeBackup())
	operator, follower := c.Genesis.Operators[0].SigningKey, c.Genesis.Referees[0].Key
	c.AcceptLoss()
	c.Loop.Advance(3 * time.Second)
	if c.Leader == c.Replicas[0] {
		follower = c.Genesis.Referees[1].Key
	}
	c.Intercept = func(m *Message) {
		m.IsDropped = m.From == follower && m.To == operator && HasType[*message.CertifiedAction](m)
	}
	c.RestartOperator(0)
	c.Loop.Advance(3 * time.Second)
	heartbeatCount, requestCount := 0, 0
	c.Intercept = func(m *Message) {
		if m.From == operator && m.To == follower && HasType[*message.Heartbeat](m) {
			heartbeatCount++
		} else if m.From == operator && HasType[*message.ActionRequest](m) {
			requestCount++
		}
	}
	for range 15 {
		c.SendMessage(follower, operator, new(message.HeartbeatRequest))
		c.Loop.Advance(100 * time.Millisecond)
	}
	c.RequireEqual("the count of requests for the proof", requestCount, 1)
	if heartbeatCount == 0 {
		t.Error("the operator answered none of 15 heartbeat requests in 1.5 s")
	}
}

// Three replaced machines can form a second quorum with two partitioned replicas. Its check passes while the ledger is
// idle, and it learns of the other quorum's entries only from the heads.
func TestHeadsBeyondTheLedgerRenewNoLease(t *testing.T) {
	c := StartCluster(t, Options{})
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	c.RequireSuccess(c.Leader.CheckReadLease())
	reportCount := 0
	c.Intercept = func(m *Message) {
		if report, isReport := m.Content.(*message.HeadReport); isReport {
			report.Head.Size = c.Leader.GetView().GetSize() + 1
			reportCount++
		}
	}
	c.Loop.Advance(segment.LeaseDuration + time.Second)
	for index, n := range c.Replicas {
		if reportCount == 0 || n.CheckReadLease() == nil {
			t.Fatalf("replica %d has a lease after %d reports of an entry that it lacks", index, reportCount)
		}
	}
	c.Intercept = nil
	c.Loop.Advance(2 * time.Second)
	for _, n := range c.Replicas {
		c.RequireSuccess(n.CheckReadLease())
	}
}
