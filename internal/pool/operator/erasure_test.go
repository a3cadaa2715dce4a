package operator

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestRetiredOperatorWithOnlyAnUnrecordedShareKeepsItsKeyFile(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess(kvtest.NewMemory())
	f.loop.Advance(time.Second)
	unrecorded := &sharestore.Entry{PublicKey: []byte("lost"), Epoch: 1, State: sharestore.StateLost}
	p.updateShares(func(t *sharestore.Transaction) error {
		t.PutUnrecorded(unrecorded)
		return nil
	})
	p.erasure.sweptEpoch = record.FinalEpoch
	p.erasure.erasableEpoch = record.FinalEpoch // The tests of referee/erasure cover its certification.
	f.registration = message.Registration{Membership: message.MembershipRetired, RetiredEpoch: math.MaxUint32}
	f.loop.Advance(time.Minute)
	f.requireEpochs(0, 1)
	if status := p.GetStatus(); status.Membership != "retired" || !status.KeyFileNeeded ||
		!strings.Contains(status.Reason, "shares that the ledger lacks") {
		t.Fatalf("the status with an unrecorded share is %+v", status)
	}

	p.updateShares(func(t *sharestore.Transaction) error { return p.shares.DeleteClosed(t, unrecorded.PublicKey, 1) })
	f.sendFromReplica(f.leader, new(message.EpochStatus))
	f.loop.Advance(time.Second)
	f.requireEpochs(0)
	if status := p.GetStatus(); status.KeyFileNeeded {
		t.Fatalf("the status without an unrecorded share is %+v", status)
	}
}

func TestErasureFromAReplicaWithoutTheFollowedRecoveryIsIgnored(t *testing.T) {
	for restartTerm, expectedEpoch := range map[uint64]uint32{0: 1, 1000: 0} {
		f := newFixture(t)
		p, genesis := f.startProcess(kvtest.NewMemory()), f.cluster.Genesis
		p.retention.restartTerm = restartTerm
		entry := &record.CertifiedEntry{
			Entry: wire.Encode(&record.Record{Body: &record.EraseEpoch{SigningKey: p.signingKey, Epoch: 1}})}
		entry.Checkpoint = record.Checkpoint{Size: 1, Root: record.ComputeEntryDigest(entry.Entry)}
		entry.Checkpoint.Approvals = ledgertest.SignAsReplicas(genesis, entry.Checkpoint.ComputeDigest(genesis.ClusterID),
			record.ErasureQuorum)
		f.sendFromReplica(f.leader, &message.EpochStatus{Erasure: entry})
		f.loop.Advance(time.Second)
		if p.erasure.erasableEpoch != expectedEpoch {
			t.Errorf("erasableEpoch is %d with restartTerm %d, expected %d", p.erasure.erasableEpoch, restartTerm, expectedEpoch)
		}
	}
}

func TestOneReplicaDelaysAnErasureOnlyUntilATimeout(t *testing.T) {
	const eraseIndex = 7
	for timeout, status := range map[time.Duration]message.EpochStatus{
		statusTimeout:       {EraseIndex: eraseIndex - 1},
		pendingAuditTimeout: {EraseIndex: eraseIndex, HasPendingAudits: true},
	} {
		f := newFixture(t)
		p := f.startProcess(kvtest.NewMemory())
		f.loop.Advance(time.Second)
		protocoltest.Require(p.RotateEpoch())
		f.registration.RetiredEpoch = 1
		f.loop.Advance(time.Second)
		for index := range p.erasure.statuses {
			p.erasure.statuses[index].EraseIndex = eraseIndex
		}
		p.erasure.statuses[0] = status
		p.permitErasure(1, eraseIndex)
		f.loop.Advance(timeout - time.Second)
		f.requireEpochs(2, 1, 2)
		f.loop.Advance(2 * time.Second)
		f.requireEpochs(2, 2)
	}
}
