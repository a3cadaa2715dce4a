package archive_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// requireNeedsBackup asks a new archive, because an archiver decides on its own copy of the ledger.
func (l disputedLedger) requireNeedsBackup(t *testing.T, expected bool) {
	t.Helper()
	memory := archivetest.NewMemory(l.Genesis)
	for memory.GetSize() < l.GetView().Size {
		page := protocoltest.Require(archive.ReadPage(certifyLedger(l.Fixture), memory.GetSize(), archive.MaxPageSize))
		protocoltest.Require(0, memory.AppendPage(protocoltest.Require(memory.VerifyPage(page))))
	}
	protocoltest.Require(0, memory.WaitForReplay())
	if actual := protocoltest.Require(memory.GetView().NeedsBackup(l.Genesis.Administrators[0].Key)); actual != expected {
		t.Fatalf("NeedsBackup is %t at ledger size %d, expected %t", actual, memory.GetSize(), expected)
	}
}

func TestReleasedRecoveryDataCausesABackupWithoutARotation(t *testing.T) {
	l := newDisputedLedger(protocol.Version6)
	commitRelease := func() {
		session := l.OpenSession("vault", group.Ed25519)
		keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
		l.CommitIssue(session, keyRecord, recoveryData)
	}
	for range 255 {
		commitRelease()
	}
	l.requireNeedsBackup(t, false)
	commitRelease()
	l.requireNeedsBackup(t, true)
	l.CommitBody(ledgertest.NewBackup(l.GetView()))
	l.requireNeedsBackup(t, false)
}
