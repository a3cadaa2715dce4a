package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newLedgerWithChain returns a ledger of protocol version 6, which accepts a link of a later epoch and an earlier time.
func (f *fixture) newLedgerWithChain() (
	ledger *ledgertest.Fixture, rootDigest protocol.Digest, commitLink func(sequence uint64, keyName string) uint64,
) {
	ledger, _ = f.newLedgerWithAdmission(protocol.Version6)
	tenantKey := protocoltest.NewKey("alice")
	ledger.CommitAction(&record.AddTenant{Party: protocol.Party{Name: "alice", Key: tenantKey.GetPublicKey()}})
	ledger.CommitBody(ledgertest.NewEnroll(ledger.GetView(), "alice", tenantKey.GetSigner(),
		protocoltest.NewKey("leaked").GetSigner(), nil))
	root := protocoltest.Require(ledger.GetView().GetEnrollment("alice")).Chain.Root
	rootDigest = root.ComputeDigest(f.cluster.Genesis.ClusterID)
	return ledger, rootDigest, func(sequence uint64, keyName string) uint64 {
		link := &protocol.ChainLink{Sequence: sequence,
			SpendingKey: ledgertest.EncodeKey(protocoltest.NewKey(keyName).GetSigner())}
		link.Signature = ledgertest.SignDigest(ledgertest.GetRecoveryKey("alice"), link.ComputeDigest(rootDigest)).Value
		ledger.CommitBody(&record.ExtendChain{Chain: protocol.CredentialChain{Root: root, Latest: link}})
		return sequence
	}
}

func TestOperatorTakesALinkOfVersion6ThatItMissedBeforeTheUpgrade(t *testing.T) {
	f := newFixture(t)
	ledger, rootDigest, commitLink := f.newLedgerWithChain()
	requireSequence := func(p *process, expected uint64) {
		t.Helper()
		p.sendRetainedRecords(0, ledger)
		if actual := protocoltest.Require(p.readLink(rootDigest)).Sequence; actual != expected {
			t.Errorf("the operator stores link %d, expected %d", actual, expected)
		}
	}
	absent, linkZero := f.startProcess(kvtest.NewMemory()), new(protocol.ChainLink)
	requireSequence(absent, commitLink(linkZero.ComputeNextSequence(ledgertest.Now), "second"))
	current := commitLink(linkZero.ComputeNextEpochSequence(ledgertest.Now.Add(-time.Hour)), "third")
	ledger.CommitAction(&record.SetProtocolVersion{Version: protocol.Version7})
	requireSequence(absent, current)
	requireSequence(f.startProcess(kvtest.NewMemory()), current)
	requireSequence(absent,
		commitLink((&protocol.ChainLink{Sequence: current}).ComputeNextSequence(ledgertest.Now.Add(time.Hour)), "next"))
}

// Three replicas certify a withheld link as a record of protocol version 6.
func TestOperatorOrdersLinksByTimeAfterTheSelectionOrAnAttestation(t *testing.T) {
	for _, isSelectionWithheld := range []bool{false, true} {
		f, database := newFixture(t), kvtest.NewMemory()
		ledger, rootDigest, commitLink := f.newLedgerWithChain()
		p, linkZero := f.startProcess(database), new(protocol.ChainLink)
		replacement := commitLink(linkZero.ComputeNextSequence(ledgertest.Now), "next")
		p.sendRetainedRecords(0, ledger)
		if isSelectionWithheld {
			p.attestLink(f.cluster.Genesis.Referees[0].Key, &message.LinkQuery{RootDigest: rootDigest,
				PoolDigest: protocol.ComputePoolDigest(p.ListAdmittedKeys())})
		} else {
			upgraded, _, _ := f.newLedgerWithChain()
			upgraded.CommitAction(&record.SetProtocolVersion{Version: protocol.Version7})
			p.sendRetainedRecords(1, upgraded)
		}
		commitLink(linkZero.ComputeNextEpochSequence(ledgertest.Now.Add(-time.Hour)), "leaked")
		p = f.startProcess(database.Clone())
		p.sendRetainedRecords(0, ledger)
		if actual := protocoltest.Require(p.readLink(rootDigest)).Sequence; actual != replacement {
			t.Errorf("with a withheld selection (%t), the operator stores link %d, expected %d", isSelectionWithheld, actual,
				replacement)
		}
	}
}
