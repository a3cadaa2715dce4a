package apiserver_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestVaultIsShownAsClosedOnlyOnceARestoreKeepsThat(t *testing.T) {
	s := startService(t)
	f := s.fixture
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	key := protocoltest.Require(s.openClient(t, "alice", client.Config{}).CreateKey(t.Context(), "vault",
		client.CreateOptions{}))
	request := ledgertest.NewClosingRequest(f.GetView(), key.PublicKey, "alice", false, ledgertest.Now)
	command := ledger.NewCommand(ledgertest.Now, request)
	command.Owner = &ledger.Owner{Tenant: "alice", VaultID: "vault"}
	f.CommitCommand(command)
	requireResponses := func(expectedText string) {
		t.Helper()
		s.requireResponse(t, "GetVault", `{"vault_id": "vault"}`, expectedText)
		s.requireResponse(t, "GetKey", `{"vault_id": "vault"}`, expectedText)
		s.requireResponse(t, "GetKeys", `{"lookups": [{"vault_id": "vault"}]}`, expectedText)
		s.requireResponse(t, "ListKeys", `{}`, expectedText)
	}
	s.isPoolUnreachable.Store(true)
	for number := range uint32(record.LastClosingStep + 1) {
		requireResponses(`"closing"`)
		f.CommitBody(ledgertest.NewClosingStep(f.GetView(), request.ClosingID, number))
	}
	requireResponses("a restore could still lose the closing")
	s.isPoolUnreachable.Store(false)
	requireResponses(`"closed"`)
	s.isPoolUnreachable.Store(true)
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	requireResponses(`"closed"`)
}
