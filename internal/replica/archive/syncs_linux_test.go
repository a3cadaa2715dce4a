package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio/fileiotest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestPageIsSyncedBeforeTheHeadThatCountsIt(t *testing.T) {
	const name = "pages-00000000000000000001"
	f, directory := newFixture(), t.TempDir()
	writer := protocoltest.Require(openDirectory(f, directory).OpenWriter(t.Context()))
	defer writer.Close()
	resumeArchive := func() error {
		rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), f.Genesis, nil))
		_, err := writer.ResumeArchive(t.Context(), rebuilder)
		return err
	}
	requireNoError(t, resumeArchive())
	page := protocoltest.Require(archive.ReadPage(certifyLedger(f), 1, 1))
	writeSyncs := fileiotest.RecordSyncs(t, directory, func() error { return writer.WritePage(page) })
	size, entries := protocoltest.Require(os.Stat(filepath.Join(directory, name))).Size(), "./: .lock head.json "+name
	expected := []string{fmt.Sprintf("%s: %d bytes", name, size), ".head.json: 11 bytes", entries}
	if !slices.Equal(writeSyncs, append([]string{"." + name + ": 109 bytes", entries}, expected...)) {
		t.Errorf("the syncs of the first page are %q, expected those of its file's creation and %q", writeSyncs, expected)
	}
	// A crash may have left the page unsynced.
	if syncs := fileiotest.RecordSyncs(t, directory, resumeArchive); !slices.Equal(syncs, expected) {
		t.Errorf("the syncs of a restart are %q, expected %q", syncs, expected)
	}
}
