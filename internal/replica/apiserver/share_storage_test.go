package apiserver_test

import (
	"context"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestResponsesWaitForTheSharesOfANewKey(t *testing.T) {
	s := startService(t)
	const body, unstoredText = `{"vault_id":"a"}`, "the shares are not stored"
	withholdShares := func(delaysReads bool) {
		wait := func(_ context.Context, _ []uint64, isRead bool) error {
			if isRead && !delaysReads {
				return nil
			}
			return refusal.New(refusal.TooFewOperators, unstoredText)
		}
		s.waitForShares.Store(&wait)
	}
	withholdShares(false)
	s.requireResponse(t, "CreateKey", body, unstoredText)
	s.requireResponse(t, "CreateKey", body, unstoredText) // The ledger now has the key.
	s.requireResponse(t, "GetKey", body, "public_key")
	withholdShares(true)
	for _, call := range [][2]string{{"GetKey", body}, {"GetVault", body}, {"ListKeys", "{}"}, {"ListEvents", "{}"},
		{"GetKeys", `{"lookups":[` + body + `]}`}} {
		s.requireResponse(t, call[0], call[1], unstoredText)
	}
	s.waitForShares.Store(nil)
	s.requireResponse(t, "CreateKey", body, "public_key")
}

func TestResharedKeyWaitsForItsFirstSharesUntilABackupContainsIt(t *testing.T) {
	s := startVersion3Service(t)
	const body, unstoredText = `{"vault_id":"v"}`, "the shares are not stored"
	s.issueGenerations("alice", 2)
	vault := protocoltest.Require(s.fixture.GetView().FindVault(log.Owner{Tenant: "alice", VaultID: "v"}))
	wait := func(_ context.Context, indices []uint64, _ bool) error {
		if slices.Contains(indices, vault.Generations[0].IssueIndex) {
			return refusal.New(refusal.TooFewOperators, unstoredText)
		}
		return nil
	}
	s.waitForShares.Store(&wait)
	s.requireResponse(t, "CreateKey", body, unstoredText)
	s.requireResponse(t, "GetKey", body, unstoredText)
	s.fixture.CommitBody(ledgertest.NewBackup(s.fixture.GetView()))
	s.requireResponse(t, "CreateKey", body, "public_key")
}
