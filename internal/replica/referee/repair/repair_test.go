package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestRepairSkipsAGenerationThatWasPrunedAfterTheScan(t *testing.T) {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	f.IssueKey("vault", group.Ed25519)
	f.ReshareKey("vault", 1)
	r := &repair{generation: f.GetVault("vault").GetCurrentGeneration()}
	f.ReshareKey("vault", 2)
	f.PruneEntries()
	if _, err := f.GetView().GetSession(r.generation.OpenIndex); !errors.Is(err, ledger.ErrPruned) {
		t.Fatalf("the scanned generation has the error %v, expected ErrPruned", err)
	}
	if err := r.loadVault(f.GetView(), time.Now()); err != nil || r.vault != nil {
		t.Errorf("the repair has the vault %v and the error %v, expected neither", r.vault, err)
	}
}
