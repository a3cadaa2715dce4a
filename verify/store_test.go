package verify_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/verify"
)

func TestStoreWithAnInvalidVersion3KeyIsRefused(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	checker := protocoltest.Require(verify.NewChecker(protocoltest.Require(json.Marshal(f.Genesis))))
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	foreignKey := f.OpenSession("other", group.Ed25519).IssueUnanimous()
	f.CommitCommand(ledgertest.NewIssueCommand(f.OpenSession("vault", group.Ed25519), foreignKey, nil))
	_, err := checker.VerifyStore(t.Context(), f.GetView(), t.TempDir(), func(*ledger.View) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "(public key ") {
		t.Errorf("the error is %v, expected one that names the invalid key", err)
	}
}
