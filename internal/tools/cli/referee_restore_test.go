package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestVerifyBackupFindsAnInvalidKeyThatTwoReplicasHaveSigned(t *testing.T) {
	t.Chdir(t.TempDir())
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	foreignKey := f.OpenSession("other", group.Ed25519).IssueUnanimous()
	f.CommitCommand(ledgertest.NewIssueCommand(f.OpenSession("vault", group.Ed25519), foreignKey, nil))
	backup := archivetest.EncodeLog(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum))
	protocoltest.Require(0, os.WriteFile("backup", backup, 0o600))
	protocoltest.Require(0, os.WriteFile("genesis.json", protocoltest.EncodeGenesis(f.Genesis), 0o600))
	var output strings.Builder
	status := Run(t.Context(), strings.Fields("referee verify-backup backup --genesis genesis.json"), &output, &output)
	if status != 1 || !strings.Contains(output.String(), "(public key ") {
		t.Errorf("the status is %d and the output is %q, expected 1 and the invalid key", status, output.String())
	}
}
