package operator

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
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

func TestOperatorTakesALinkOutOfTimeOrderOnlyIfItLacksThePreviousOne(t *testing.T) {
	f := newFixture(t)
	ledger, rootDigest, commitLink := f.newLedgerWithChain()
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

func TestKnownIssueOperatorRefusesALinkThatItMissedBeforeTheUpgrade(t *testing.T) {
	f := newFixture(t)
	ledger, rootDigest, commitLink := f.newLedgerWithChain()
	absent, linkZero := f.startProcess(kvtest.NewMemory()), new(protocol.ChainLink)
	previous := commitLink(linkZero.ComputeNextSequence(ledgertest.Now), "second")
	absent.sendRetainedRecords(0, ledger)
	if stored := protocoltest.Require(absent.readLink(rootDigest)).Sequence; stored != previous {
		t.Fatalf("the operator stores link %d, expected %d", stored, previous)
	}
	current := commitLink(linkZero.ComputeNextEpochSequence(ledgertest.Now.Add(-time.Hour)), "third")
	ledger.CommitAction(&record.SetProtocolVersion{Version: protocol.Version7})
	knownissue.Bug{Name: "operator-refuses-version-6-link-after-upgrade"}.ExpectFailure(t, func() error {
		absent.sendRetainedRecords(0, ledger)
		if stored := protocoltest.Require(absent.readLink(rootDigest)).Sequence; stored != current {
			return fmt.Errorf("the operator stores link %d, expected the ledger's link %d", stored, current)
		}
		return nil
	})
	next := commitLink((&protocol.ChainLink{Sequence: current}).ComputeNextSequence(ledgertest.Now.Add(time.Hour)), "next")
	absent.sendRetainedRecords(0, ledger)
	if stored := protocoltest.Require(absent.readLink(rootDigest)).Sequence; stored != next {
		t.Errorf("the operator stores link %d, expected the next link %d", stored, next)
	}
}
