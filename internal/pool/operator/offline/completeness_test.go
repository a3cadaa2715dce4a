package offline

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newLedgerFixture(version protocol.Version) *ledgertest.Fixture {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = version
	return ledgertest.NewFixture(cluster, kvtest.NewMemory())
}

func exportLedger(f *ledgertest.Fixture) string {
	var file strings.Builder
	checkpoint := ledgertest.CertifyView(f.GetView(), record.CertificationQuorum).GetSigned()
	protocoltest.Require(0, export.WriteLedgerWithRecoveryData(&file, f.GetView(), checkpoint))
	return file.String()
}

// recoverAllShares uses a key file of the first operator, in which its secret has the number epoch.
func recoverAllShares(
	t *testing.T, f *ledgertest.Fixture, file string, epoch uint32,
) (shares []control.Share, err error) {
	keys := &identity.KeyFile{SigningKey: f.Operators[0].SigningKey,
		Epochs: []identity.EpochSecret{{Epoch: epoch, Secret: f.Operators[0].Secret}}}
	err = RecoverShares(t.Context(), Options{Genesis: f.Genesis, Keys: keys, Export: strings.NewReader(file),
		Scratch:   kvtest.NewMemory(),
		OnShare:   func(share control.Share) error { shares = append(shares, share); return nil },
		OnFailure: func(publicKey []byte, cause error) { t.Errorf("key %x: %v", publicKey, cause) }})
	return shares, err
}

func TestClosedVaultsAreRecoveredUnlessTheirEpochIsErased(t *testing.T) {
	f := newLedgerFixture(protocol.Version3)
	f.IssueKey("vault", group.Ed25519)
	issueIndex := f.IssueKey("vault", group.Ed25519).Index
	publicKey := protocoltest.Require(f.GetView().GetKeyRecord(issueIndex)).PublicKey
	f.CommitBody(ledgertest.NewClosingRequest(f.GetView(), publicKey, ledgertest.Tenant, false, ledgertest.Now))
	for f.GetVault("vault").Closing.State != state.VaultClosed {
		closing, step := f.GetVault("vault").Closing, new(record.AdvanceClosing)
		step.ClosingID, step.Number = closing.Request.ClosingID, closing.NextStep
		for signer, replica := range f.Genesis.Referees[:record.ClockQuorum] {
			step.Approvals = append(step.Approvals, protocol.Approval{Signer: uint8(signer),
				Signature: protocoltest.NewKey(replica.Name).Sign(step.ComputeDigest(f.Genesis.ClusterID))})
		}
		f.CommitBody(step)
	}
	if shares, err := recoverAllShares(t, f, exportLedger(f), 1); err != nil || len(shares) != 1 ||
		shares[0].LedgerIndex != issueIndex {
		t.Fatalf("recovered %v with error %v, expected the share of the last generation", shares, err)
	}
	if shares, err := recoverAllShares(t, f, exportLedger(f), 2); err != nil || len(shares) > 0 {
		t.Fatalf("recovered %v with error %v after the erasure, expected neither", shares, err)
	}
}

func TestExportWithRecoveryDataIsRefusedIfItLacksALine(t *testing.T) {
	f := newLedgerFixture(protocol.Version5)
	for _, vaultID := range []string{"first", "second"} {
		dispute := f.OpenSession(vaultID, group.Ed25519)
		keyRecord, data := dispute.IssueDisputed(0b0111, 0b1000)
		f.CommitIssue(dispute, keyRecord, data)
	}
	file := exportLedger(f)
	if shares, err := recoverAllShares(t, f, file, 1); err != nil || len(shares) != 2 {
		t.Fatalf("recovered %v with error %v, expected 2 shares", shares, err)
	}
	lines := strings.SplitAfter(file, "\n")
	firstRecoveryLine := int(f.GetView().Size) + 1
	if !strings.Contains(lines[firstRecoveryLine+1], `"recovery":`) {
		t.Fatal("the export lacks two lines of recovery data")
	}
	for name, damaged := range map[string]string{
		"cut before the recovery data": strings.Join(lines[:firstRecoveryLine], ""),
		"cut within the recovery data": strings.Join(lines[:firstRecoveryLine+1], ""),
		"without one line":             strings.Replace(file, lines[firstRecoveryLine], "", 1),
		"with a line after the end":    file + lines[firstRecoveryLine],
	} {
		if _, err := recoverAllShares(t, f, damaged, 1); err == nil {
			t.Errorf("%s: the export is accepted", name)
		}
	}
}
