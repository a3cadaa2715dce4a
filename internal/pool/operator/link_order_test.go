package operator

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// A ledger of protocol version 6 accepts a link of a later epoch and an earlier time.
func TestOperatorTakesALinkOutOfTimeOrderOnlyIfItLacksThePreviousOne(t *testing.T) {
	f := newFixture(t)
	ledger, _ := f.newLedgerWithAdmission(protocol.Version6)
	tenantKey := protocoltest.NewKey("alice")
	ledger.CommitAction(&record.AddTenant{Party: protocol.Party{Name: "alice", Key: tenantKey.GetPublicKey()}})
	ledger.CommitBody(ledgertest.NewEnroll(ledger.GetView(), "alice", tenantKey.GetSigner(),
		protocoltest.NewKey("leaked").GetSigner(), nil))
	root := protocoltest.Require(ledger.GetView().GetEnrollment("alice")).Chain.Root
	rootDigest := root.ComputeDigest(f.cluster.Genesis.ClusterID)
	commitLink := func(sequence uint64, keyName string) uint64 {
		link := &protocol.ChainLink{Sequence: sequence,
			SpendingKey: ledgertest.EncodeKey(protocoltest.NewKey(keyName).GetSigner())}
		link.Signature = ledgertest.SignDigest(ledgertest.GetRecoveryKey("alice"), link.ComputeDigest(rootDigest)).Value
		ledger.CommitBody(&record.ExtendChain{Chain: protocol.CredentialChain{Root: root, Latest: link}})
		return sequence
	}
	requireSequence := func(p *process, expected uint64) {
		t.Helper()
		p.sendRetainedRecords(0, ledger)
		if actual := protocoltest.Require(p.readLink(rootDigest)).Sequence; actual != expected {
			t.Errorf("the operator stores link %d, expected %d", actual, expected)
		}
	}
	running, linkZero := f.startProcess(kvtest.NewMemory()), new(protocol.ChainLink)
	replacement := commitLink(linkZero.ComputeNextSequence(ledgertest.Now), "next")
	requireSequence(running, replacement)
	earlier := commitLink(linkZero.ComputeNextEpochSequence(ledgertest.Now.Add(-time.Hour)), "leaked")
	requireSequence(running, replacement)
	requireSequence(f.startProcess(kvtest.NewMemory()), earlier)
}
