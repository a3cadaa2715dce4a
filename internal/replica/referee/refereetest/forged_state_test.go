package refereetest

import (
	"bytes"
	"crypto"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// enrolledCluster has one key, and a tenant whose spending key is named "enrolled".
type enrolledCluster struct {
	*Cluster
	publicKey []byte
}

func startEnrolledCluster(t *testing.T) enrolledCluster {
	return enrollTenant(StartCluster(t, Options{OperatorCount: 8}))
}

func enrollTenant(c *Cluster) enrolledCluster {
	tenant := c.Genesis.Tenants[0].Name
	c.Leader.SubmitTenantRecord(ledgertest.NewEnroll(c.Leader.GetView(), tenant, protocoltest.NewKey(tenant).GetSigner(),
		protocoltest.NewKey("enrolled").GetSigner(), nil), func(_ uint64, err error) { c.RequireSuccess(err) })
	c.Loop.Advance(time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.Loop.Advance(5 * time.Second)
	return enrolledCluster{c, c.GetKey(c.Leader, "vault").Record.PublicKey}
}

// requestSignature returns the result of a request that credential authorizes.
func (c enrolledCluster) requestSignature(credential crypto.Signer) (result error) {
	c.Helper()
	text := []byte("transfer")
	authorization := ledgertest.SignAuthorization(c.Genesis.ClusterID, credential, protocol.Authorization{
		Purpose: protocol.PurposeSign, PublicKey: c.publicKey, RequestID: [16]byte{byte(c.Leader.GetView().Size)},
		MessageDigest: protocol.ComputeMessageDigest(protocol.Digest{}, text),
		Expiry:        uint64(c.ReadWallClock().Add(time.Minute).UnixMilli())})
	isFinished := false
	c.Leader.SignMessage(&signingservice.SignRequest{Message: text,
		Record: protocoltest.Require(c.Leader.GetView().PlanSpendingRequest(c.Genesis.Tenants[0].Name, authorization)),
		Done:   func(_ signingservice.Signature, err error) { isFinished, result = true, err }})
	c.WaitUntil("the signature request finishes", time.Minute, func() bool { return isFinished })
	return result
}

// forgeStorage copies the state of the replica at index, with the spending key "forged" and a Raft marker of choice.
func (c enrolledCluster) forgeStorage(index int, applied replication.EntryID) replication.Storage {
	tenant, digest := c.Genesis.Tenants[0].Name, c.Genesis.ComputeDigest()
	enrollment := protocoltest.Require(c.Replicas[index].GetView().GetEnrollment(tenant))
	forgedKey := protocoltest.NewKey("forged").GetSigner().Public()
	enrollment.Active.Key = protocoltest.Require(protocol.NewSpendingKey(forgedKey))
	forged := replication.Storage{Log: kvtest.NewMemory(), State: c.storages[index].State.(*kvtest.Memory).Clone()}
	batch := forged.State.NewBatch()
	batch.Set(append([]byte{ledger.KeyPrefix, 'p'}, tenant...), wire.Encode(enrollment))
	batch.Set([]byte{replication.ReservedKeyPrefix, 'm'}, slices.Concat([]byte{1}, digest[:], wire.Encode(&applied)))
	c.RequireSuccess(batch.Commit(kv.Sync))
	return forged
}

// requireOnlyTheEnrolledKeySigns first replaces the disk of the compromised replica, which may lead.
func (c enrolledCluster) requireOnlyTheEnrolledKeySigns(compromised int) {
	c.Helper()
	expected := protocoltest.Require(protocol.NewSpendingKey(protocoltest.NewKey("enrolled").GetSigner().Public()))
	for index, n := range c.Replicas {
		enrollment := protocoltest.Require(n.GetView().GetEnrollment(c.Genesis.Tenants[0].Name))
		if index != compromised && !bytes.Equal(enrollment.Active.Key, expected) {
			c.Errorf("replica %d holds a spending key that no record enrolled", index)
		}
	}
	if c.requestSignature(protocoltest.NewKey("forged").GetSigner()) == nil {
		c.Error("the holders signed for a spending key that the tenant never enrolled")
	}
	c.stopReplica(compromised)
	c.startReplicaOn(compromised, newEmptyStorage())
	c.Loop.Advance(10 * time.Second)
	c.WaitForLeader()
	c.RequireSuccess(c.requestSignature(protocoltest.NewKey("enrolled").GetSigner()))
}

// replaceAllDisks restarts each replica on its element of storages, or on an empty disk.
func (c *Cluster) replaceAllDisks(storages map[int]replication.Storage) {
	for index := range c.Replicas {
		c.stopReplica(index)
	}
	c.Loop.Advance(time.Minute)
	for index := range c.Replicas {
		storage, found := storages[index]
		if !found {
			storage = newEmptyStorage()
		}
		c.startReplicaOn(index, storage)
	}
	c.Loop.Advance(time.Second)
}

// The compromised replica is the first that its peers ask, and the only one with the latest entries.
func TestRecoveryDoesNotAdoptTheEnrollmentsOfOneReplica(t *testing.T) {
	for name, applied := range map[string]replication.EntryID{"plausible marker": {Term: 9, Index: 1000},
		"highest term": {Term: 1 << 63, Index: 1000}} {
		t.Run(name, func(t *testing.T) {
			c := startEnrolledCluster(t)
			backup := c.TakeBackup()
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "later"), 5*time.Second))
			c.Loop.Advance(5 * time.Second)
			expected := c.GetKey(c.Leader, "later").Record.PublicKey
			c.replaceAllDisks(map[int]replication.Storage{0: c.forgeStorage(0, applied), 4: c.newRestoredStorage(backup)})
			c.AcceptLoss()
			if actual := c.GetKey(c.Replicas[4], "later").Record.PublicKey; !bytes.Equal(actual, expected) {
				t.Errorf("the key from after the backup is %x, expected %x", actual, expected)
			}
			c.requireOnlyTheEnrolledKeySigns(0)
		})
	}
}

func TestRecoveryKeepsADiskThatContradictsItsCheckpoint(t *testing.T) {
	c := StartCluster(t, Options{})
	backup := c.TakeBackup()
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("abandoned")}))
	abandoned := c.newRestoredStorage(c.TakeBackup())
	c.RestoreBackup(backup)
	c.AcceptLoss()
	c.CreateKeys(c.Leader, 3)
	c.replaceAllDisks(map[int]replication.Storage{0: abandoned, 1: c.newRestoredStorage(c.TakeBackup())})
	expected, chosen := c.Replicas[0].GetView().ComputeCheckpoint(), c.Replicas[1].GetView().ComputeCheckpoint()

	if c.Replicas[1].GetReplica().Recover(replication.Recovery{RestartTerm: uint64(c.ReadWallClock().Unix()),
		Checkpoint: replication.Checkpoint{Size: expected.Size, Root: expected.Root}}) == nil {
		t.Error("a replica accepted a checkpoint that is shorter than its ledger")
	}
	c.AuthorizeRecovery(chosen)
	c.Loop.Advance(10 * time.Second)
	if status := c.Replicas[0].GetReplica().GetStatus(); status.Running ||
		!strings.Contains(status.WaitingFor, "does not extend") ||
		c.LoadDurableView(0).ComputeCheckpoint().Root != expected.Root {
		t.Errorf("the replica of the other branch changed its ledger, or has status %+v", status)
	}
	c.RequireEqual("the number of keys", int(c.Replicas[4].GetView().Counters.Keys), 3)
}
