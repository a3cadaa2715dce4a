package verify_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestLedgerReportTellsALosslessRecoveryFromALoss(t *testing.T) {
	f := newFixture()
	f.IssueKey("before", group.Ed25519)
	lossIndex := f.CommitAction(ledgertest.NewRecovery(f.GetView(), 1, true)).Index
	f.ResumeTenant(f.Genesis.Tenants[0].Name)
	f.CommitAction(ledgertest.NewRecovery(f.GetView(), 2, false))
	f.IssueKey("after", group.Ed25519)

	checker := newChecker(f.Genesis)
	report := protocoltest.Require(checker.VerifyLedger(t.Context(), bytes.NewReader(exportLedger(f)), t.TempDir()))
	requireText(t, report.String(), "Keys: 2.", "suspended all tenants", "ended the suspension", "without a loss")
	if len(report.Events) != 1 || report.Events[0].LedgerIndex != lossIndex {
		t.Errorf("the events are %v, expected only the loss at ledger index %d", report.Events, lossIndex)
	}
	for _, vaultID := range []string{"before", "after"} {
		protocoltest.Require(checker.VerifyKey(bytes.NewReader(exportKey(f, vaultID))))
	}
}
