package apiserver_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestStatusDoesNotCountClosedKeysAsUnpinned(t *testing.T) {
	s := startService(t)
	alice, f := s.openClient(t, "alice", client.Config{}), s.fixture
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	requireUnpinnedCount := func(expected int) {
		t.Helper()
		if count := protocoltest.Require(alice.GetStatus(t.Context())).GetUnpinnedKeyCount(); count != uint64(expected) {
			t.Fatalf("unpinned_key_count is %d, expected %d", count, expected)
		}
	}
	vaultIDs := []string{"first", "second"}
	for _, vaultID := range vaultIDs {
		s.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
	}
	for index, vaultID := range vaultIDs {
		publicKey := protocoltest.Require(alice.GetKey(t.Context(), vaultID)).PublicKey
		request := ledgertest.NewClosingRequest(f.GetView(), publicKey, "alice", false, ledgertest.Now)
		command := state.NewCommand(ledgertest.Now, request)
		command.Owner = &log.Owner{Tenant: "alice", VaultID: vaultID}
		f.CommitCommand(command)
		for number := range uint32(record.LastClosingStep + 1) {
			requireUnpinnedCount(len(vaultIDs) - index)
			f.CommitBody(ledgertest.NewClosingStep(f.GetView(), request.ClosingID, number))
		}
		requireUnpinnedCount(len(vaultIDs) - index - 1)
	}
}
