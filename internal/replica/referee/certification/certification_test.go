package certification_test

import (
	"math"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

func certifyLedger(c *refereetest.Cluster, n *referee.Node, quorum int) (log *ledger.CertifiedLog, err error) {
	isFinished := false
	n.RequestCertification(c.Leader.GetView().Size, quorum, func(result *ledger.CertifiedLog, failure error) {
		log, err, isFinished = result, failure, true
	})
	c.WaitUntil("the certification finishes", 3*time.Second, func() bool { return isFinished })
	return log, err
}

func TestEveryReplicaCertifiesEveryEntryWithEveryQuorum(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 2)
	for index, n := range c.Replicas {
		quorum := record.CertificationQuorum + index%3
		log := protocoltest.Require(certifyLedger(c, n, quorum))
		for index := range log.GetSize() {
			_, err := validity.VerifyCertified[record.Body](c.Genesis, protocoltest.Require(log.ProveEntry(index)), quorum)
			c.RequireSuccess(err)
		}
	}
}

func TestInvalidSignaturesOfTwoReplicasLeaveAQuorumOfThree(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		if signed, isSignature := m.Content.(*message.CheckpointSignature); isSignature {
			switch m.From {
			case c.Genesis.Referees[0].Key:
				signed.Signature[0]++
			case c.Genesis.Referees[1].Key:
				signed.Root[0]++
			}
		}
	}
	c.CreateKeys(c.Leader, 1)
	log := protocoltest.Require(certifyLedger(c, c.Replicas[2], 3))
	protocoltest.Require(validity.VerifyCertifiedCheckpoint(c.Genesis, log.GetSigned(), 3))
	_, err := certifyLedger(c, c.Replicas[2], 4)
	c.RequireRefusal(err, refusal.NoQuorum)
}

func TestLostSignaturesAreRepeated(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CheckpointSignature](m) }
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	c.Intercept = nil
	protocoltest.Require(certifyLedger(c, c.Leader, 3))
}

func TestReplicaSignsOnlyItsOwnAppliedLedgerAfterRejoining(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	liar, view := c.Followers[0].GetIdentityKey(), c.Leader.GetView()
	isolated := c.Followers[1].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == isolated && refereetest.HasType[*message.Replication](m)
		if signed, isSignature := m.Content.(*message.CheckpointSignature); isSignature && m.From != liar {
			if expected, err := view.ComputePrefixCheckpoint(signed.Size); err != nil || signed.Root != expected.Root {
				t.Errorf("a replica signed size %d with a root that is not its own", signed.Size)
			} else if m.From == isolated {
				t.Error("a replica signed before it had rejoined")
			}
		}
	}
	c.RestartReplica(c.Followers[1])
	for _, party := range c.Genesis.Referees {
		for _, size := range []uint64{0, 1, view.Size, view.Size + 1, math.MaxUint64} {
			c.SendMessage(liar, party.Key, &message.CheckpointSignature{Size: size, IsRepeated: true})
		}
	}
	c.Loop.Advance(time.Second)
}
