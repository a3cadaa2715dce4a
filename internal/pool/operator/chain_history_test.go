package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func encodeNamedKey(name string) protocol.SpendingKey {
	return ledgertest.EncodeKey(protocoltest.NewKey(name).GetSigner())
}

// startAfterRelease050 starts an operator that has copied all of ledger without noting the history of a chain.
func (f *fixture) startAfterRelease050(ledger *ledgertest.Fixture) *process {
	p := f.startProcess(kvtest.NewMemory())
	p.rememberChain(protocoltest.Require(ledger.GetView().GetEnrollment("alice")).Chain)
	p.retention.storeProgress()
	f.loop.Advance(time.Second)
	database := p.crashProcess(0)
	batch := database.NewBatch()
	batch.Set([]byte(retentionProgressKey), wire.Encode(&retentionProgress{nextIndex: ledger.GetView().Size}))
	f.requireSuccess(batch.Commit(kv.Sync))
	return f.startProcess(database)
}

func TestUpgradedOperatorLearnsOfEarlierRemovalsAndEnrollments(t *testing.T) {
	f := newFixture(t)
	ledger, rootDigest, _ := f.newLedgerWithChain()
	root := protocoltest.Require(ledger.GetView().GetEnrollment("alice")).Chain.Root
	link := new(protocol.ChainLink)
	for _, approver := range []string{"removed", "other", "removed"} {
		link = &protocol.ChainLink{Sequence: link.ComputeNextEpochSequence(ledgertest.Now), SpendingKey: root.SpendingKey,
			Policy: &protocol.ApprovalPolicy{Quorum: 1,
				Approvers: []protocol.SpendingKey{encodeNamedKey("kept"), encodeNamedKey(approver)}}}
		link.Signature = ledgertest.SignDigest(ledgertest.GetRecoveryKey("alice"), link.ComputeDigest(rootDigest)).Value
		ledger.CommitBody(&record.ExtendChain{Chain: protocol.CredentialChain{Root: root, Latest: link}})
	}
	p := f.startAfterRelease050(ledger)
	p.sendRetainedRecords(0, ledger)
	p.sendRetainedRecords(1, ledger)
	p = f.startProcess(p.crashProcess(0))
	for name, expected := range map[string]bool{"removed": true, "kept": false} {
		if actual := protocoltest.Require(p.wasApproverRemoved(rootDigest, encodeNamedKey(name))); actual != expected {
			t.Errorf("the removal of approver %q is %t, expected %t", name, actual, expected)
		}
	}
	if p.readRoot(buildEnrolledRootKey(&root)) == nil || p.retention.nextIndex != ledger.GetView().Size {
		t.Errorf("the operator lacks link 0, or copies again from index %d", p.retention.nextIndex)
	}
}

func TestOnlyTheFirstActivatedEnrollmentIsLinkZero(t *testing.T) {
	f := newFixture(t)
	p, recoveryKey := f.startProcess(kvtest.NewMemory()), ledgertest.GetRecoveryKey("alice")
	enrollKey := func(sequence uint64, keyName string, isDelayed bool) {
		p.noteEnrollment(&record.Enroll{ID: record.EnrollmentID{Tenant: "alice", Sequence: sequence}, IsDelayed: isDelayed,
			Credential:  protocol.SpendingSignature{Key: encodeNamedKey(keyName)},
			RecoveryKey: ledgertest.EncodeKey(recoveryKey)})
	}
	requireFalseRoot := func(keyName string, expected bool) {
		t.Helper()
		root := protocol.ChainRoot{Tenant: "alice", SpendingKey: encodeNamedKey(keyName),
			RecoveryKey: ledgertest.EncodeKey(recoveryKey)}
		f.requireSuccess(p.storeActiveRoot(&root))
		if actual := p.hasFalseRoot(root.ComputeDigest(f.cluster.Genesis.ClusterID)); actual != expected {
			t.Errorf("hasFalseRoot is %t for key %q, expected %t", actual, keyName, expected)
		}
	}
	enrollKey(1, "canceled", true)
	p.noteEnrollment(&record.AdvanceEnrollment{ID: record.EnrollmentID{Tenant: "alice", Sequence: 1}})
	enrollKey(2, "first", true)
	p.noteEnrollment(&record.AdvanceEnrollment{ID: record.EnrollmentID{Tenant: "alice", Sequence: 2}, DelayStart: 1})
	enrollKey(1, "key of the replicas", false)
	requireFalseRoot("first", false)
	requireFalseRoot("canceled", true)
	requireFalseRoot("key of the replicas", true)
	p.recoveries.lossTerm = 1 // The operator waits for its reset.
	requireFalseRoot("after the last resort", false)
	p.retention.restartCopy(1)
	enrollKey(1, "after the last resort", false)
	requireFalseRoot("after the last resort", false)
	requireFalseRoot("first", true)
}
