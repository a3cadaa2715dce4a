package apiserver_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestVerdictIsReturnedOnlyOnceARestoreKeepsIt(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	session := s.issueKey(ledger.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
	s.isPoolUnreachable.Store(true)
	s.requireResponse(t, "ListVerdicts", `{}`, `"verdicts":[]`)
	index := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1)).Index
	requireResponses := func(expectedText string) {
		t.Helper()
		s.requireResponse(t, "ListVerdicts", `{}`, expectedText)
		s.requireResponse(t, "ExportEvidence", fmt.Sprintf(`{"ledger_index": %d}`, index), expectedText)
	}
	requireResponses("a restore could still lose the verdict")
	s.isPoolUnreachable.Store(false)
	requireResponses("equivocation")
	s.isPoolUnreachable.Store(true)
	s.fixture.CommitBody(ledgertest.NewBackup(s.fixture.GetView()))
	requireResponses("equivocation")
}
