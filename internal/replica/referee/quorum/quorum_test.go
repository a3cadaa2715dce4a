package quorum_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestCollectorKeepsTheLatestValidStatementOfEachReplica(t *testing.T) {
	genesis := protocoltest.NewCluster(4, 4, 3).Genesis
	signStatement := func(statement byte, signer int) protocol.Approval {
		return ledgertest.SignAsReplicas(genesis, protocol.Digest{statement}, protocol.RefereeCount)[signer]
	}
	var c quorum.Collector[byte]
	requireAdded := func(statement byte, approval protocol.Approval, expected bool) {
		t.Helper()
		isAdded := c.AddSignature(genesis.GetAuthority(), statement, protocol.Digest{statement}, approval)
		if isAdded != expected {
			t.Fatalf("AddSignature for signer %d returns %t, expected %t", approval.Signer, isAdded, expected)
		}
	}
	for _, signer := range []int{4, 0, 2, 0} {
		requireAdded(1, signStatement(1, signer), true)
	}
	requireAdded(2, signStatement(2, 2), true)
	requireAdded(1, signStatement(2, 0), false)
	for _, signer := range []uint8{1, protocol.RefereeCount} {
		requireAdded(1, protocol.Approval{Signer: signer, Signature: signStatement(1, 0).Signature}, false)
		if c.HasSigner(signer) {
			t.Errorf("signer %d has a statement", signer)
		}
	}
	approvals, statements := c.ListApprovals(protocol.Digest{1}), c.ListStatements()
	if !slices.Equal(approvals, []protocol.Approval{signStatement(1, 0), signStatement(1, 4)}) ||
		!slices.Equal(statements, []byte{1, 2, 1}) {
		t.Errorf("the approvals are %v and the statements %v, expected signers 0 and 4, and 1, 2, 1", approvals, statements)
	}
}
