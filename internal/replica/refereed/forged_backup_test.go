package refereed_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestRestoreReportsInvalidRecordsFromBeforeVersion3(t *testing.T) {
	// Replicas of protocol version 2 do not verify the draw proof of a new key.
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	c.RegisterFirstEpochs()
	open := protocoltest.Require(c.Leader.GetView().GetVault(protocol.Digest{1})).PlanOpen(
		protocol.KeyType{Curve: group.Ed25519})
	open.ProveDraw(c.Genesis.ClusterID, protocoltest.NewKey("chosen"))
	command := state.NewCommand(c.ReadWallClock(), open)
	command.Owner = new(c.GetOwner("vault"))
	c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	issue := &record.Issue{SessionID: open.DeriveSessionID(),
		Key: *protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519).IssueUnanimous()}
	command = state.NewCommand(c.ReadWallClock(), issue)
	c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion}))
	backupPath := filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess(os.WriteFile(backupPath, c.TakeBackup(), 0o600))
	report, err := refereed.RestoreBackup(t.Context(), c.Genesis, refereed.RestoreOptions{}, backupPath, t.TempDir())
	c.RequireSuccess(err)
	c.RequireEqual("the number of invalid records", len(report.InvalidRecords), 2)
	for index, expected := range []string{"draw proof", fmt.Sprintf("public key %x", issue.Key.PublicKey)} {
		if cause := report.InvalidRecords[index].Cause; !strings.Contains(cause.Error(), expected) {
			t.Errorf("cause %d is %v, expected it to contain %q", index, cause, expected)
		}
	}
}

func TestRestoreRefusesAnInvalidKeyOfTwoReplicas(t *testing.T) {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	foreignKey := f.OpenSession("other", group.Ed25519).IssueUnanimous()
	f.CommitCommand(ledgertest.NewIssueCommand(f.OpenSession("vault", group.Ed25519), foreignKey, nil))
	backupPath := filepath.Join(t.TempDir(), "backup")
	backup := archivetest.EncodeLog(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum))
	protocoltest.Require(0, os.WriteFile(backupPath, backup, 0o600))
	directory := t.TempDir()
	_, err := refereed.RestoreBackup(t.Context(), f.Genesis, refereed.RestoreOptions{}, backupPath, directory)
	if !errors.Is(err, ledger.ErrInvalidKey) {
		t.Fatalf("the restore returned %v, expected ErrInvalidKey", err)
	}
	options := refereed.RestoreOptions{SkipsKeyVerification: true}
	report := protocoltest.Require(refereed.RestoreBackup(t.Context(), f.Genesis, options, backupPath, directory))
	if report.EntryCount != f.GetView().Size {
		t.Errorf("the repeated restore has %d entries, expected %d", report.EntryCount, f.GetView().Size)
	}
}
