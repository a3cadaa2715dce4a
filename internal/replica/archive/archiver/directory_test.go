package archiver_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archiver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestDirectoryRecomputesAForeignReplayAndStaysClosedOnceDamaged(t *testing.T) {
	r, path, replayDirectory := newReplicas(), t.TempDir(), t.TempDir()
	openDirectory := func(path string) (*archiver.Directory, error) {
		return archiver.OpenDirectory(t.Context(), r.openFiles(path), replayDirectory, slog.New(slog.DiscardHandler))
	}
	extendArchive := func(path string, view *ledger.View, expectedStart uint64) *archiver.Directory {
		directory := protocoltest.Require(openDirectory(path))
		if size := directory.GetSize(); size != expectedStart {
			t.Fatalf("the archive has %d entries, expected %d", size, expectedStart)
		}
		log := ledgertest.CertifyView(view, record.CertificationQuorum)
		page := protocoltest.Require(archive.ReadPage(log, expectedStart, archive.MaxPageSize))
		protocoltest.Require(0, directory.AppendPage(protocoltest.Require(directory.VerifyPage(page))))
		return directory
	}
	view := r.GetView()
	protocoltest.Require(0, extendArchive(path, view, 1).Close())
	r.retireEpoch()
	protocoltest.Require(0, extendArchive(t.TempDir(), r.GetView(), 1).Close())
	directory := extendArchive(path, r.GetView(), view.Size)
	protocoltest.Require(0, directory.CheckStorage(t.Context(), r.GetView()))

	protocoltest.Require(0, os.Truncate(protocoltest.Require(filepath.Glob(filepath.Join(path, "pages-*")))[0], 100))
	checkErr := directory.CheckStorage(t.Context(), r.GetView())
	protocoltest.Require(0, directory.Close())
	if entries := protocoltest.Require(os.ReadDir(replayDirectory)); len(entries) > 0 {
		t.Errorf("the replay of a damaged archive remains in %s", entries[0].Name())
	}
	if _, err := openDirectory(path); !errors.Is(checkErr, archive.ErrDamaged) || !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("the check returned %v and the next start %v, expected ErrDamaged", checkErr, err)
	}
}
