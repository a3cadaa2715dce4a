package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

func TestOneSignatureSufficesOnlyBeforeVersion3(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	checker := protocoltest.Require(verify.NewChecker(protocoltest.Require(json.Marshal(f.Genesis))))
	for _, vaultID := range []string{"old", "new"} {
		if vaultID == "new" {
			f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
		}
		f.IssueKey(vaultID, group.Ed25519)
		for signatureCount := 1; signatureCount <= 3; signatureCount++ {
			checkpoint := *ledgertest.CertifyView(f.GetView(), 3).GetSigned()
			checkpoint.Approvals = checkpoint.Approvals[:signatureCount]
			var keyFile, ledgerFile bytes.Buffer
			protocoltest.Require(0, errors.Join(export.WriteLedger(&ledgerFile, f.GetView(), &checkpoint),
				export.WriteKey(&keyFile, f.GetView(), f.GetVault(vaultID), ledgertest.DeriveSalt(vaultID), &checkpoint)))
			_, keyErr := checker.VerifyKey(bytes.NewReader(keyFile.Bytes()))
			_, ledgerErr := checker.VerifyLedger(t.Context(), bytes.NewReader(ledgerFile.Bytes()), t.TempDir())
			if (keyErr == nil) != (signatureCount == 3) || (ledgerErr == nil) != (signatureCount == 3) {
				t.Errorf("by default, %d signatures have the errors %v and %v", signatureCount, keyErr, ledgerErr)
			}
			report, keyErr := checker.WithUncertifiedFiles().VerifyKey(&keyFile)
			_, ledgerErr = checker.WithUncertifiedFiles().VerifyLedger(t.Context(), &ledgerFile, t.TempDir())
			isValid := vaultID == "old" || signatureCount == 3
			if (keyErr == nil) != isValid || (ledgerErr == nil) != isValid ||
				isValid && report.Checkpoint.IsCertified != (signatureCount == 3) {
				t.Errorf("vault %s with %d signatures: errors are %v and %v", vaultID, signatureCount, keyErr, ledgerErr)
			}
		}
	}
}
