package archive_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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

func TestDataThatWaitsForABackupCausesOneWithoutARotation(t *testing.T) {
	for name, test := range map[string]struct {
		limit        int
		commitRecord func(l disputedLedger, number int)
	}{
		"releases": {256, func(l disputedLedger, _ int) {
			session := l.OpenSession("vault", group.Ed25519)
			keyRecord, recovery := session.IssueDisputed(0b0111, 0b1000)
			l.CommitIssue(session, keyRecord, recovery)
		}},
		"retained records": {1024, func(l disputedLedger, number int) {
			l.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", number))})
		}},
		"verdict": {1, func(l disputedLedger, _ int) {
			l.CommitBody(ledgertest.NewEquivocation(l.OpenSession("other", group.Ed25519), 1))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newDisputedLedger(protocol.Version5)
			for number := range test.limit - 1 {
				test.commitRecord(l, number)
			}
			l.requireNeedsBackup(t, false)
			test.commitRecord(l, test.limit)
			l.requireNeedsBackup(t, true)
			l.CommitBody(ledgertest.NewBackup(l.GetView()))
			l.requireNeedsBackup(t, false)
		})
	}
}
