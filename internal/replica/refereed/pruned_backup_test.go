package refereed_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// A second archive is extended after two rounds of pruning, and a disaster can end that after any page.
func TestArchiveThatEndsBeforeAPruneListRestoresItsEarlierEntries(t *testing.T) {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	// completeSizes holds the sizes from before each round's first pruned entry.
	var completeSizes, listIndices []uint64
	for _, vaultID := range []string{"a", "b"} {
		f.IssueKey(vaultID, group.Ed25519)
		completeSizes = append(completeSizes, f.GetView().Size)
		f.ReshareKey(vaultID, 2)
		listIndices = append(listIndices, f.GetView().Size)
		f.PruneEntries()
	}
	copied := archivetest.NewMemory(f.Genesis)
	protocoltest.Require(0, copied.CopyLog(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum), 1))
	path := filepath.Join(t.TempDir(), "backup")
	for size := f.GetView().Size; size >= completeSizes[0]; size-- {
		copied.Pages = copied.Pages[:size-1] // Each page has one entry.
		expectedSize := size
		for round, listIndex := range listIndices {
			if size <= listIndex {
				expectedSize = min(expectedSize, completeSizes[round])
			}
		}
		protocoltest.Require(0, os.WriteFile(path, copied.EncodeFile(), 0o600))
		report, err := refereed.RestoreBackup(t.Context(), f.Genesis, refereed.RestoreOptions{ArchiveKey: archivetest.Key},
			path, t.TempDir())
		if err != nil || report.EntryCount != expectedSize ||
			errors.Is(report.Damage, archive.ErrDamaged) != (expectedSize < size) {
			t.Fatalf("a backup of %d entries has the report %+v and the error %v, expected %d entries", size, report, err,
				expectedSize)
		}
	}
}

func TestKnownIssueDamageAmongStubsLosesEarlierKeys(t *testing.T) {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	f.IssueKey("reshared", group.Ed25519)
	f.ReshareKey("reshared", 1)
	f.IssueKey("intact", group.Ed25519)
	intactSize := f.GetView().Size
	f.ReshareKey("reshared", 1)
	f.PruneEntries()
	copied := archivetest.NewMemory(f.Genesis)
	protocoltest.Require(0, copied.CopyLog(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum), 1))
	copied.Pages = copied.Pages[:intactSize-1] // Each page has one entry.
	path := filepath.Join(t.TempDir(), "backup")
	protocoltest.Require(0, os.WriteFile(path, copied.EncodeFile(), 0o600))
	report, err := refereed.RestoreBackup(t.Context(), f.Genesis, refereed.RestoreOptions{ArchiveKey: archivetest.Key},
		path, t.TempDir())
	if err != nil || !errors.Is(report.Damage, archive.ErrDamaged) {
		t.Fatalf("the report is %+v and the error %v, expected damage", report, err)
	}
	knownissue.Bug{Name: "damage-among-stubs-loses-earlier-keys"}.ExpectFailure(t, func() error {
		if report.KeyCount != 2 {
			return fmt.Errorf("%d keys restore, expected the 2 that precede the damage", report.KeyCount)
		}
		return nil
	})
}
