package archive_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// disputedLedger holds one key with recovery data.
type disputedLedger struct {
	*ledgertest.Fixture
	issueIndex uint64
	recovery   []byte
}

func newDisputedLedger(version protocol.Version) disputedLedger {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = version
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	session := f.OpenSession("vault", group.Ed25519)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	return disputedLedger{f, f.CommitIssue(session, keyRecord, recoveryData).Index, wire.Encode(recoveryData)}
}

// copyUntilIssue returns the recovery data in a new archive whose catch-up ends right after the key.
func (l disputedLedger) copyUntilIssue() []byte {
	memory := archivetest.NewMemory(l.Genesis)
	for memory.GetSize() <= l.issueIndex {
		page := protocoltest.Require(archive.ReadPage(certifyLedger(l.Fixture), memory.GetSize(), 1))
		protocoltest.Require(0, memory.AppendPage(protocoltest.Require(memory.VerifyPage(page))))
	}
	protocoltest.Require(0, memory.WaitForReplay())
	return protocoltest.Require(memory.GetView().FindEncodedRecoveryData(l.issueIndex))
}

func TestArchiveGetsReleasedRecoveryDataUntilABackupCoversTheRelease(t *testing.T) {
	l := newDisputedLedger(protocol.Version5)
	earlyBackup := ledgertest.NewBackup(l.GetView())
	l.IssueKey("vault", group.Ed25519)
	if stored := protocoltest.Require(l.GetView().FindEncodedRecoveryData(l.issueIndex)); stored != nil {
		t.Fatal("the reshare has not released the recovery data")
	}
	l.CommitBody(earlyBackup)
	if copied := l.copyUntilIssue(); !bytes.Equal(copied, l.recovery) {
		t.Errorf("the archive has %d bytes of recovery data, expected %d", len(copied), len(l.recovery))
	}
	l.CommitBody(ledgertest.NewBackup(l.GetView()))
	if copied := l.copyUntilIssue(); copied != nil {
		t.Errorf("the replica keeps %d bytes of recovery data after a backup of the reshare, expected 0", len(copied))
	}
}

// The data no longer exists. Only the last resort accepts such an archive, which is a limit in docs/security.md.
func TestArchiveLacksRecoveryDataOnlyIfItWasReleasedBeforeVersion5(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version6} {
		l := newDisputedLedger(version)
		l.IssueKey("vault", group.Ed25519)
		if copied := l.copyUntilIssue(); bytes.Equal(copied, l.recovery) != (version == protocol.Version6) {
			t.Errorf("at version %d, the archive has %d of %d bytes of recovery data", version, len(copied), len(l.recovery))
		}
	}
}
