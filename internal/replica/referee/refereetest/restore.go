package refereetest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// EncodeBackup returns a backup of the leader's whole ledger.
func (c *Cluster) EncodeBackup() []byte {
	var keys []*signature.PrivateKey
	for _, party := range c.Genesis.Referees {
		keys = append(keys, c.KeyFiles[party.Name].SigningKey)
	}
	return archivetest.EncodeLog(archivetest.CertifyView(c.Leader.GetView(), keys...))
}

// TakeBackup returns a backup of the leader, and records it.
func (c *Cluster) TakeBackup() []byte {
	c.Helper()
	view, backup := c.Leader.GetView(), c.EncodeBackup()
	isRecorded := false
	c.Leader.SubmitAdminAction(ledgertest.NewBackup(view), func(_ uint64, err error) {
		c.RequireSuccess(err)
		isRecorded = true
	})
	c.WaitUntil("the backup is recorded", 5*time.Second, func() bool { return isRecorded })
	return backup
}

// RestoreBackup destroys the machines of all replicas at once, and starts new ones, of which the first holds backup.
func (c *Cluster) RestoreBackup(backup []byte) {
	c.Helper()
	for index, party := range c.Genesis.Referees {
		c.stopReplica(index)
		delete(c.Authorities, party.Name)
	}
	c.Loop.Advance(time.Minute)
	c.startReplicaOn(0, c.newRestoredStorage(backup))
	for index := 1; index < len(c.Replicas); index++ {
		c.startReplicaOn(index, newEmptyStorage())
	}
	c.Loop.Advance(time.Second)
	// A replica accepts the link of an operator that is not in the genesis once it knows the admission.
	for _, n := range c.Operators[min(len(c.Operators), len(c.Genesis.Operators)):] {
		key := c.KeyFiles[n.GetStatus().Name].SigningKey.GetPublicKey()
		for index, replica := range c.Replicas {
			if _, isKnown := replica.FindPeer(key); isKnown {
				c.connectNode(key, c.Genesis.Referees[index:][:1], n)
			}
		}
	}
}

// AcceptLoss is AcceptLossAsAdministrators, after which the first tenant is resumed.
func (c *Cluster) AcceptLoss() {
	c.Helper()
	c.AcceptLossAsAdministrators()
	c.AcceptLossAsTenant()
}

// AcceptLossAsTenant records a backup, and ends the suspension of the first tenant.
func (c *Cluster) AcceptLossAsTenant() {
	c.Helper()
	c.TakeBackup()
	isFinished := false
	c.Leader.SubmitTenantRecord(ledgertest.NewResumption(c.Leader.GetView(), c.Genesis.Tenants[0].Name),
		func(_ uint64, err error) {
			c.RequireSuccess(err)
			isFinished = true
		})
	c.WaitUntil("the tenant is resumed", 5*time.Second, func() bool { return isFinished })
}

// AcceptLossAsAdministrators completes RestoreBackup on the replicas.
func (c *Cluster) AcceptLossAsAdministrators() {
	c.Helper()
	c.AuthorizeRecovery(slices.MaxFunc(c.Replicas, func(a, b *referee.Node) int {
		return cmp.Compare(a.GetView().Size, b.GetView().Size)
	}).GetView().ComputeCheckpoint())
	c.WaitForLeader()
	c.Loop.Advance(recoveryWitnessingDelay)
	c.ResetOperators()
}

// ResetOperators runs "operator reset" on each operator that a last resort has halted.
func (c *Cluster) ResetOperators() {
	c.Helper()
	c.Loop.Advance(3 * time.Second)
	for _, n := range c.Operators {
		if n.GetStatus().NeedsReset {
			c.RequireSuccess(n.ResetCheckpoint())
		}
	}
	c.Loop.Advance(7 * time.Second)
}

// ExportShares returns the shares of publicKey that the operators export.
func (c *Cluster) ExportShares(publicKey []byte) (shares []*operator.Share) {
	c.Helper()
	finishedCount := 0
	for _, n := range c.Operators {
		n.ExportShare(publicKey, func(share *operator.Share, err error) {
			finishedCount++
			if err == nil {
				shares = append(shares, share)
			}
		})
	}
	c.WaitUntil("every export finishes", time.Minute, func() bool { return finishedCount == len(c.Operators) })
	return shares
}

// RequireSharing fails the test unless expectedCount of shares have generation, and those yield publicKey.
func (c *Cluster) RequireSharing(shares []*operator.Share, publicKey []byte, generation uint32, expectedCount int) {
	c.Helper()
	var indices []int
	var values []group.Scalar
	for _, share := range shares {
		if share.Generation == generation {
			indices, values = append(indices, int(share.Index)), append(values, share.Value)
		}
	}
	c.RequireEqual(fmt.Sprintf("the share count of generation %d of key %x", generation, publicKey), len(values),
		expectedCount)
	g := protocoltest.Require(group.Get(shares[0].Curve))
	if !bytes.Equal(g.NewPoint().MultiplyBase(vss.Interpolate(g, indices, values)).AppendPublic(nil), publicKey) {
		c.Fatalf("the shares of generation %d do not yield key %x", generation, publicKey)
	}
}

// HasEpochs reports whether the key file of every active operator holds exactly the expected epochs.
func (c *Cluster) HasEpochs(expected ...uint32) bool {
	return !slices.ContainsFunc(c.Leader.GetView().Registry.Operators, func(admitted *state.Operator) bool {
		return admitted.Status == state.StatusActive && !slices.EqualFunc(c.KeyFiles[admitted.Name].Epochs, expected,
			func(stored identity.EpochSecret, epoch uint32) bool { return stored.Epoch == epoch })
	})
}
