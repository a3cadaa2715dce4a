package referee

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestCopiedLedgerMustExtendTheLocalOne(t *testing.T) {
	cluster := ledgertest.NewCluster(6, 4, 3)
	buildStore := func(vaultIDs ...string) kv.Store {
		store := kvtest.NewMemory()
		fixture := ledgertest.NewFixture(cluster, store)
		for _, vaultID := range vaultIDs {
			fixture.OpenSession(vaultID, group.Ed25519)
		}
		return store
	}
	local := &replicatedLedger{config: &machine.Config{Genesis: cluster.Genesis},
		ledger: protocoltest.Require(ledger.Load(buildStore("a", "b"), cluster.Genesis))}
	if err := local.CheckSuccessor(buildStore("a", "b", "c")); err != nil {
		t.Errorf("a longer ledger returned %v", err)
	}
	for _, vaultIDs := range [][]string{{"a"}, {"a", "c"}, {"a", "c", "b"}} {
		if local.CheckSuccessor(buildStore(vaultIDs...)) == nil {
			t.Errorf("the ledger with vaults %v replaces the one with a and b", vaultIDs)
		}
	}
}
