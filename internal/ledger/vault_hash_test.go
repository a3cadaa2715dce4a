package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
)

func TestVersion3OpenNeedsTheHashOfItsOwner(t *testing.T) {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	command := f.NewOpenCommand("vault", group.Ed25519)
	for _, owner := range []ledger.Owner{{Tenant: "other", VaultID: "vault"},
		{Tenant: ledgertest.Tenant, VaultID: "other"}} {
		if command.Owner = &owner; !errors.Is(f.SubmitCommand(command).Rejection, ledger.ErrInvalid) {
			t.Errorf("the ledger binds the hash of another vault to %+v", owner)
		}
	}
	f.IssueKey("vault", group.Ed25519)
}
