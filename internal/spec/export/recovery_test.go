package export_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

// disputedLedger holds one key with recovery data, at the size of certified.
type disputedLedger struct {
	*ledgertest.Fixture
	certified  *ledger.CertifiedLog
	issueIndex uint64
	recovery   []byte
}

func newDisputedLedger() *disputedLedger {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.LatestVersion
	administrators := cluster.Genesis.Administrators
	cluster.Genesis.Sign(protocoltest.NewKey(administrators[0].Name), protocoltest.NewKey(administrators[1].Name))
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	session := f.OpenSession("vault", group.Ed25519)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	issueIndex := f.CommitIssue(session, keyRecord, recoveryData).Index
	return &disputedLedger{f, ledgertest.CertifyView(f.GetView(), record.CertificationQuorum), issueIndex,
		wire.Encode(recoveryData)}
}

func (l *disputedLedger) reshareKey() { l.IssueKey("vault", group.Ed25519) }

// deleteRecoveryData releases the data, and records a backup of that release.
func (l *disputedLedger) deleteRecoveryData() {
	l.reshareKey()
	l.CommitBody(ledgertest.NewBackup(l.GetView()))
}

func (l *disputedLedger) formatRecoveryLine() string {
	return fmt.Sprintf("{\"index\":%d,\"recovery\":\"%x\"}\n", l.issueIndex, l.recovery)
}

func (l *disputedLedger) verifyExport(t *testing.T, file string) error {
	checker := protocoltest.Require(verify.NewChecker(protocoltest.Require(json.Marshal(l.Genesis))))
	_, err := checker.VerifyLedger(t.Context(), strings.NewReader(file), t.TempDir())
	return err
}

// interruptingWriter calls interrupt at its first write.
type interruptingWriter struct {
	content   bytes.Buffer
	interrupt func()
}

func (w *interruptingWriter) Write(data []byte) (int, error) {
	if w.content.Len() == 0 {
		w.interrupt()
	}
	return w.content.Write(data)
}

func TestExportHoldsRecoveryDataThatIsReleasedAfterItsCheckpoint(t *testing.T) {
	for _, name := range []string{"released before the export", "deleted during the export"} {
		t.Run(name, func(t *testing.T) {
			l := newDisputedLedger()
			output := &interruptingWriter{interrupt: l.deleteRecoveryData}
			if name == "released before the export" {
				l.reshareKey()
			}
			if err := export.WriteLedgerWithRecoveryData(output, l.GetView(), l.certified.GetSigned()); err != nil {
				t.Fatal(err)
			}
			if backupSize := protocoltest.Require(l.GetView().GetBackupSize()); backupSize <= l.certified.GetSize() {
				t.Fatalf("the recorded backup has %d entries, expected one of the release", backupSize)
			}
			if count := strings.Count(output.content.String(), l.formatRecoveryLine()); count != 1 {
				t.Errorf("the export has %d lines with the recovery data, expected 1", count)
			}
			if err := l.verifyExport(t, output.content.String()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestBackupFileHoldsRecoveryDataThatIsDeletedWhileItIsWritten(t *testing.T) {
	l := newDisputedLedger()
	l.reshareKey()
	var deleted bool
	output := &interruptingWriter{interrupt: func() { l.deleteRecoveryData(); deleted = true }}
	if err := archive.WriteFile(output, l.certified); err != nil || !deleted {
		t.Fatalf("the error is %v and deleted is %t, expected nil and true", err, deleted)
	}
	rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), l.Genesis, nil))
	protocoltest.Require(0, archive.RestoreFile(t.Context(), &output.content, nil, rebuilder, nil))
	if restored := protocoltest.Require(rebuilder.GetView().FindEncodedRecoveryData(l.issueIndex)); !bytes.Equal(restored,
		l.recovery) {
		t.Errorf("the backup has %d bytes of recovery data, expected %d", len(restored), len(l.recovery))
	}
}

func TestCopyIsRefusedOnceABackupHasDeletedItsRecoveryData(t *testing.T) {
	l := newDisputedLedger()
	l.deleteRecoveryData()
	var output strings.Builder
	for _, err := range []error{export.WriteLedgerWithRecoveryData(&output, l.GetView(), l.certified.GetSigned()),
		archive.WriteFile(&output, l.certified)} {
		if err == nil || !strings.Contains(err.Error(), "repeat it") || output.Len() > 0 {
			t.Errorf("the error is %v after %d bytes, expected a request to repeat the copy", err, output.Len())
		}
	}
	checkpoint := ledgertest.CertifyView(l.GetView(), record.CertificationQuorum).GetSigned()
	protocoltest.Require(0, export.WriteLedgerWithRecoveryData(&output, l.GetView(), checkpoint))
	if err := l.verifyExport(t, output.String()); err != nil {
		t.Errorf("the repeated export: %v", err)
	}
}

func TestCheckerRefusesAnExportThatOmitsUnreleasedRecoveryData(t *testing.T) {
	l := newDisputedLedger()
	var output strings.Builder
	protocoltest.Require(0, export.WriteLedgerWithRecoveryData(&output, l.GetView(), l.certified.GetSigned()))
	incomplete := strings.Replace(output.String(), l.formatRecoveryLine()+`{"recovery_count":1}`,
		`{"recovery_count":0}`, 1)
	expected := fmt.Sprintf("lacks the recovery data of the key at ledger index %d", l.issueIndex)
	if err := l.verifyExport(t, incomplete); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one that contains %q", err, expected)
	}
}

// A client joins the exports of two replicas by their bytes.
func TestLaterReleasesDoNotChangeAnExport(t *testing.T) {
	l := newDisputedLedger()
	for _, vaultID := range []string{"second", "third"} {
		session := l.OpenSession(vaultID, group.Ed25519)
		keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
		l.CommitIssue(session, keyRecord, recoveryData)
	}
	checkpoint := ledgertest.CertifyView(l.GetView(), record.CertificationQuorum).GetSigned()
	var before, after strings.Builder
	protocoltest.Require(0, export.WriteLedgerWithRecoveryData(&before, l.GetView(), checkpoint))
	l.IssueKey("third", group.Ed25519)
	l.reshareKey()
	protocoltest.Require(0, export.WriteLedgerWithRecoveryData(&after, l.GetView(), checkpoint))
	if after.String() != before.String() {
		t.Error("the export differs after the release of its first and third recovery data")
	}
}
