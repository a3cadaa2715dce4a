package verify_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestLedgerWithAJointRetirementThatCompletesWithoutAScanVerifies(t *testing.T) {
	f := newFixture()
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	members := f.IssueKey("vault", group.Ed25519).Session.Members[:2]
	names := []string{f.Genesis.Operators[members[0].Operator].Name, f.Genesis.Operators[members[1].Operator].Name}
	f.CommitAction(record.NewRetirement(names, false))
	f.IssueKey("vault", group.Ed25519)
	for _, member := range members {
		f.CommitBody(&record.CompleteRetirement{Operator: member.Operator})
	}
	checker := newChecker(f.Genesis)
	report := protocoltest.Require(checker.VerifyLedger(t.Context(), bytes.NewReader(exportLedger(f)), t.TempDir()))
	requireText(t, report.String(), "started the retirement of operators "+names[0]+", "+names[1])
	protocoltest.Require(checker.VerifyKey(bytes.NewReader(exportKey(f, "vault"))))
}
