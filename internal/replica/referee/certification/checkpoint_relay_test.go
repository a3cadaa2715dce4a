package certification_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/certification"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

func TestFollowersThatReachOnlyTheLeaderCertify(t *testing.T) {
	for _, followerCount := range []int{2, 4} {
		t.Run(strconv.Itoa(followerCount), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			for _, stopped := range c.Followers[followerCount:] {
				stopped.Stop()
			}
			leader := c.Leader.GetIdentityKey()
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = m.From != leader && m.To != leader && protocol.FindParty(c.Genesis.Referees, m.From) >= 0 &&
					protocol.FindParty(c.Genesis.Referees, m.To) >= 0
			}
			c.CreateKeys(c.Leader, 1)
			for _, follower := range c.Followers[:followerCount] {
				log, err := certifyLedger(c, follower, record.CertificationQuorum)
				c.RequireSuccess(err)
				protocoltest.Require(validity.VerifyCertified[record.Body](c.Genesis,
					protocoltest.Require(log.ProveEntry(log.GetSize()-1)), record.CertificationQuorum))
			}
		})
	}
}

func newRelayedCheckpoint(
	c *refereetest.Cluster, checkpoint record.Checkpoint, signers ...uint8,
) *message.RelayedCheckpoint {
	digest := checkpoint.ComputeDigest(c.Genesis.ClusterID)
	for _, signer := range signers {
		checkpoint.Approvals = append(checkpoint.Approvals,
			protocol.Approval{Signer: signer, Signature: c.KeyFiles[c.Genesis.Referees[signer].Name].SigningKey.Sign(digest)})
	}
	return &message.RelayedCheckpoint{Checkpoint: checkpoint}
}

func TestInvalidRelayedCheckpointsHaveNoEffect(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	receiver := c.Followers[0]
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CheckpointRequest](m) ||
			m.To == receiver.GetIdentityKey() && refereetest.HasType[*message.CheckpointSignature](m)
	}
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("added")}))
	c.Loop.Advance(time.Second)
	local := *receiver.GetView().ComputeCheckpoint()
	forged := newRelayedCheckpoint(c, local, 0, 1, 2)
	forged.Approvals[2].Signature[0]++
	for _, relayed := range []*message.RelayedCheckpoint{
		forged, newRelayedCheckpoint(c, local, 0, 1), newRelayedCheckpoint(c, local, 0, 1, 1),
		newRelayedCheckpoint(c, record.Checkpoint{Size: local.Size}, 0, 1, 2, 3, 4),
		newRelayedCheckpoint(c, record.Checkpoint{}, 0, 1, 2),
		newRelayedCheckpoint(c, record.Checkpoint{Size: math.MaxUint64}, 0, 1, 2),
	} {
		for _, sender := range c.Followers[1:] {
			c.SendMessage(sender.GetIdentityKey(), receiver.GetIdentityKey(), relayed)
		}
	}
	_, err := certifyLedger(c, receiver, record.CertificationQuorum)
	c.RequireRefusal(err, refusal.NoQuorum)
	c.RequireSuccess(receiver.CheckReadiness())
	for _, problem := range receiver.GetStatus().Problems {
		if problem.Remedy == certification.ForkRemedy {
			t.Errorf("a relayed checkpoint caused the problem %q", problem.Description)
		}
	}
	c.SendMessage(c.Followers[1].GetIdentityKey(), receiver.GetIdentityKey(), newRelayedCheckpoint(c, local, 0, 1, 2))
	_, err = certifyLedger(c, receiver, record.CertificationQuorum)
	c.RequireSuccess(err)
	_, err = certifyLedger(c, receiver, record.ErasureQuorum)
	c.RequireRefusal(err, refusal.NoQuorum)
}

func TestRelayedCheckpointWaitsForItsEntries(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	receiver, isLagging := c.Followers[0], true
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.CheckpointRequest](m) || m.To == receiver.GetIdentityKey() &&
			(refereetest.HasType[*message.CheckpointSignature](m) || isLagging && refereetest.HasType[*message.Replication](m))
	}
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("added")}))
	for _, checkpoint := range []record.Checkpoint{*c.Leader.GetView().ComputeCheckpoint(), {Size: math.MaxUint64}} {
		c.SendMessage(c.Leader.GetIdentityKey(), receiver.GetIdentityKey(), newRelayedCheckpoint(c, checkpoint, 0, 1, 2))
	}
	_, err := certifyLedger(c, receiver, record.CertificationQuorum)
	c.RequireRefusal(err, refusal.NoQuorum)
	isLagging = false
	_, err = certifyLedger(c, receiver, record.CertificationQuorum)
	c.RequireSuccess(err)
}
