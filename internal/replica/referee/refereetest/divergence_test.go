package refereetest

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// withholdRecord commits an action that victims receive damaged, and therefore reject. They also miss its checkpoint.
func (c *Cluster) withholdRecord(victims []*referee.Node) {
	c.Loop.Advance(time.Second)
	c.Intercept = func(m *Message) {
		if !slices.ContainsFunc(victims, func(n *referee.Node) bool { return n.GetIdentityKey() == m.To }) {
			return
		}
		if content, isReplication := m.Content.(*message.Replication); isReplication {
			content.Payload = bytes.ReplaceAll(content.Payload, []byte("withheld"), []byte("replaced"))
		}
		m.IsDropped = HasType[*message.CheckpointSignature](m)
	}
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("withheld")}))
	c.Loop.Advance(time.Second)
	c.Intercept = nil
	c.RequireEqual("the size of a victim's ledger", int(victims[0].GetView().Size), int(c.Leader.GetView().Size)-1)
}

func hasProblem(n *referee.Node, text string) bool {
	return slices.ContainsFunc(n.GetStatus().Problems, func(p status.Problem) bool {
		return strings.Contains(p.Description, text)
	})
}

func (c *Cluster) requireWithdrawal(victims ...*referee.Node) {
	c.Helper()
	c.Loop.Advance(3 * time.Second)
	for _, n := range victims {
		if !hasProblem(n, "has withdrawn") || n.CheckReadiness() == nil || n.IsLeading() || waitForReadBarrier(c, n) == nil {
			c.Fatalf("a diverged replica serves or leads, with the problems %+v", n.GetStatus().Problems)
		}
	}
}

func TestDivergedLeaderOnShorterBranchWithdraws(t *testing.T) {
	c := StartCluster(t, Options{})
	victims := c.Followers[:2]
	c.withholdRecord(victims)
	_, err := c.Leader.GetReplica().TransferLeadership(replication.ReplicaID(slices.Index(c.Replicas, victims[0]) + 1))
	c.RequireSuccess(err)
	c.WaitUntil("a victim leads", 5*time.Second, victims[0].IsLeading)
	c.WaitForLeader()
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")}))
	c.requireWithdrawal(victims...)

	c.WaitForLeader()
	if !hasProblem(c.Leader, "different ledgers") {
		t.Fatalf("the leader reports the problems %+v", c.Leader.GetStatus().Problems)
	}
	c.CreateKeys(c.Leader, 1)

	index, checkpoint := slices.Index(c.Replicas, victims[0]), victims[0].GetView().ComputeCheckpoint()
	restarted := c.RestartReplica(victims[0])
	c.CreateKeys(c.Leader, 2)
	c.requireWithdrawal(restarted)
	if kept, err := c.LoadDurableView(index).ComputePrefixCheckpoint(checkpoint.Size); err != nil ||
		kept.Root != checkpoint.Root {
		t.Fatalf("the replica has not kept its ledger: %v", err)
	}

	c.stopReplica(index)
	c.startReplicaOn(index, newEmptyStorage())
	c.WaitUntil("the emptied replica serves", 10*time.Second, func() bool {
		return c.Replicas[index].CheckReadiness() == nil
	})
}

func TestWithdrawnReplicaNeverServesAfterRestart(t *testing.T) {
	c := StartCluster(t, Options{})
	c.withholdRecord(c.Followers[:1])
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")}))
	c.requireWithdrawal(c.Followers[0])

	key := c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *Message) { m.IsDropped = m.To == key && HasType[*message.CheckpointSignature](m) }
	restarted := c.RestartReplica(c.Followers[0])
	for range 3000 {
		if c.Loop.Advance(time.Millisecond); restarted.GetReplica().GetStatus().Running {
			t.Fatal("the diverged replica has rejoined before its peers repeated their signatures")
		}
	}
	c.requireWithdrawal(restarted)
	c.CreateKeys(c.Leader, 1)
}

func TestIdleClusterDetectsDivergenceAfterRestart(t *testing.T) {
	c := StartCluster(t, Options{})
	index := slices.Index(c.Replicas, c.Followers[0])
	c.withholdRecord(c.Followers[:1])
	c.Intercept = func(m *Message) { m.IsDropped = HasType[*message.CheckpointSignature](m) }
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")}))
	c.Loop.Advance(time.Second)
	c.RestartAllReplicas()
	c.Intercept = nil
	c.requireWithdrawal(c.Replicas[index])
}

func TestRecoveryContinuesTheBranchOfWithdrawnReplicas(t *testing.T) {
	c := StartCluster(t, Options{})
	victims := c.Followers[:2]
	c.withholdRecord(victims)
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("later")}))
	c.requireWithdrawal(victims...)

	for index, n := range c.Replicas {
		if !slices.Contains(victims, n) {
			c.stopReplica(index)
			c.startReplicaOn(index, newEmptyStorage())
		}
	}
	c.Loop.Advance(5 * time.Second)
	c.AuthorizeRecovery(victims[0].GetView().ComputeCheckpoint())
	c.WaitUntil("all replicas serve", 3*time.Minute, func() bool {
		return !slices.ContainsFunc(c.Replicas, func(n *referee.Node) bool { return n.CheckReadiness() != nil })
	})
}

func TestTwoPeersCannotMakeAReplicaWithdraw(t *testing.T) {
	c := StartCluster(t, Options{})
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	// Two peers sign another root, and send that on their own links. The third signature is only relayed.
	other := record.Checkpoint{Size: c.Leader.GetView().Size}
	for index, signer := range c.Followers[:3] {
		key := c.KeyFiles[c.Genesis.Referees[slices.Index(c.Replicas, signer)].Name].SigningKey
		signed := &message.CheckpointSignature{Size: other.Size,
			Signature: key.Sign(other.ComputeDigest(c.Genesis.ClusterID))}
		c.SendMessage(c.Followers[index%2].GetIdentityKey(), c.Leader.GetIdentityKey(), signed)
		c.SendMessage(c.Genesis.Operators[0].SigningKey, c.Leader.GetIdentityKey(), signed)
	}
	c.Loop.Advance(time.Second)
	if !hasProblem(c.Leader, "different ledgers") || !c.Leader.IsLeading() {
		t.Fatalf("the leader has the problems %+v, expected it to report the conflict and lead",
			c.Leader.GetStatus().Problems)
	}
}
