package offline

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestExportWithAChangedEntryIsRefused(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitBody(&record.Abort{SessionID: f.OpenSession("vault", group.Ed25519).SessionID, Reason: "original"})
	var file strings.Builder
	protocoltest.Require(0, export.WriteLedger(&file, f.GetView(), ledgertest.CertifyView(f.GetView(), 3).GetSigned()))
	for _, reason := range []string{"original", "modified"} {
		content := strings.Replace(file.String(), fmt.Sprintf("%x", "original"), fmt.Sprintf("%x", reason), 1)
		err := RecoverShares(t.Context(), Options{Genesis: f.Genesis, Export: strings.NewReader(content),
			Keys: &identity.KeyFile{SigningKey: f.Operators[0].SigningKey}, Scratch: kvtest.NewMemory()})
		if (err == nil) != (reason == "original") {
			t.Errorf("the error for the %s entry is %v", reason, err)
		}
	}
}
