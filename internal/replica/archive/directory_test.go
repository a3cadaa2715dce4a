package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func openDirectory(f *ledgertest.Fixture, directory string) archive.Files {
	return archive.Files{Location: archive.Directory(directory), Genesis: f.Genesis, Key: archivetest.Key}
}

func checkDirectory(t *testing.T, f *ledgertest.Fixture, directory string) error {
	return openDirectory(f, directory).CheckPages(t.Context(), f.GetView(), new(archive.CheckProgress))
}

func extendDirectory(t *testing.T, f *ledgertest.Fixture, directory string, replayed kv.Store) error {
	return extendArchive(t, f, openDirectory(f, directory), replayed)
}

// extendArchive appends the fixture's entries, one per page. A directory gets files of a few pages.
func extendArchive(t *testing.T, f *ledgertest.Fixture, files archive.Files, replayed kv.Store) error {
	writer, err := files.OpenWriter(t.Context())
	if err != nil {
		return err
	}
	defer writer.Close()
	if directory, isDirectory := writer.(*archive.DirectoryWriter); isDirectory {
		directory.FileSize = 2000
	}
	extended, err := writer.ResumeArchive(t.Context(), protocoltest.Require(ledger.NewRebuilder(replayed, f.Genesis, nil)))
	for err == nil && extended.GetSize() < f.GetView().Size {
		page := protocoltest.Require(archive.ReadPage(certifyLedger(f), extended.GetSize(), 1))
		err = errors.Join(extended.AppendPage(protocoltest.Require(extended.VerifyPage(page))), extended.WaitForReplay())
	}
	return err
}

// createDirectory returns an archive of the fixture, and the paths of its files of pages.
func createDirectory(t *testing.T, f *ledgertest.Fixture) (directory string, paths []string) {
	directory = t.TempDir()
	requireNoError(t, extendDirectory(t, f, directory, kvtest.NewMemory()))
	paths = protocoltest.Require(filepath.Glob(filepath.Join(directory, "pages-*")))
	if len(paths) < 3 {
		t.Fatalf("the archive has %d files, expected at least 3", len(paths))
	}
	return directory, paths
}

func restoreDirectory(t *testing.T, f *ledgertest.Fixture, directory string) (size uint64, err error) {
	return restoreArchive(t, f, openDirectory(f, directory))
}

func restoreArchive(t *testing.T, f *ledgertest.Fixture, files archive.Files) (size uint64, err error) {
	rebuilder := protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), f.Genesis, nil))
	err = files.RestoreLedger(t.Context(), rebuilder)
	return rebuilder.GetView().Size, err
}

func editFile(path string, edit func([]byte) []byte) error {
	return os.WriteFile(path, edit(protocoltest.Require(os.ReadFile(path))), 0o600)
}

func flipLastByte(content []byte) []byte { content[len(content)-1]++; return content }

func dropLastByte(content []byte) []byte { return content[:len(content)-1] }

func TestDamagedDirectoryIsReportedAndItsIntactPartRestores(t *testing.T) {
	f := newFixture()
	for name, damage := range map[string]func(middle, last, head string) error{
		"a changed middle file":   func(middle, _, _ string) error { return editFile(middle, flipLastByte) },
		"a changed last file":     func(_, last, _ string) error { return editFile(last, flipLastByte) },
		"a truncated middle file": func(middle, _, _ string) error { return editFile(middle, dropLastByte) },
		"a truncated last file":   func(_, last, _ string) error { return editFile(last, dropLastByte) },
		"an empty last file":      func(_, last, _ string) error { return os.Truncate(last, 0) },
		"a deleted middle file":   func(middle, _, _ string) error { return os.Remove(middle) },
		"a deleted last file":     func(_, last, _ string) error { return os.Remove(last) },
		"a deleted head":          func(_, _, head string) error { return os.Remove(head) },
	} {
		directory, paths := createDirectory(t, f)
		requireNoError(t, damage(paths[1], paths[len(paths)-1], filepath.Join(directory, "head.json")))
		size, err := restoreDirectory(t, f, directory)
		if !errors.Is(err, archive.ErrDamaged) || size < 2 || (size == f.GetView().Size) != (name == "a deleted head") {
			t.Errorf("with %s, %d of %d entries restore with error %v", name, size, f.GetView().Size, err)
		}
		for _, err := range []error{checkDirectory(t, f, directory),
			extendDirectory(t, f, directory, kvtest.NewMemory())} {
			if !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("with %s, the error is %v, expected ErrDamaged", name, err)
			}
		}
	}
}

func TestInterruptedWriteIsNoDamageAndLosesNoCompletePage(t *testing.T) {
	f := newFixture()
	directory, paths := createDirectory(t, f)
	requireNoError(t, errors.Join(os.WriteFile(filepath.Join(directory, "head.json"), []byte(`{"size":2}`), 0o600),
		editFile(paths[len(paths)-1], func(content []byte) []byte { return append(content, 0, 0, 1, 0, 7) })))
	requireWholeArchive := func() {
		t.Helper()
		if size, err := restoreDirectory(t, f, directory); err != nil || size != f.GetView().Size {
			t.Fatalf("%d of %d entries restore with error %v", size, f.GetView().Size, err)
		}
	}
	requireWholeArchive()
	replayed := kvtest.NewMemory()
	for _, vaultID := range []string{"third", "fourth"} {
		f.IssueKey(vaultID, group.Ed25519)
		requireNoError(t, extendDirectory(t, f, directory, replayed))
		requireWholeArchive()
	}
	requireNoError(t, checkDirectory(t, f, directory))
}

func TestArchiveIsNotConfusedWithAnotherLedgerOrDirectory(t *testing.T) {
	f, other := newFixture(), newFixture()
	f.IssueKey("one", group.Ed25519)
	other.IssueKey("other", group.Ed25519)
	directory, _ := createDirectory(t, f)
	if err := extendDirectory(t, f, directory, other.Store); !errors.Is(err, archive.ErrForeignReplay) {
		t.Errorf("the replay of another branch returned %v", err)
	}
	if err := checkDirectory(t, other, directory); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("the check against another branch returned %v", err)
	}
	defer protocoltest.Require(openDirectory(f, directory).OpenWriter(t.Context())).Close()
	for expected, path := range map[string]string{"another process": directory,
		"an empty directory": filepath.Dir(directory)} {
		if _, err := openDirectory(f, path).OpenWriter(t.Context()); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestCopyOfAGrowingArchiveIsIntactOnlyIfItsHeadPrecedesTheListing(t *testing.T) {
	f, copyDirectory := newFixture(), t.TempDir()
	directory, listedPaths := createDirectory(t, f)
	readHead := func() []byte { return protocoltest.Require(os.ReadFile(filepath.Join(directory, "head.json"))) }
	earlierHead := readHead()
	for _, vaultID := range []string{"third", "fourth", "fifth"} {
		f.IssueKey(vaultID, group.Ed25519)
	}
	requireNoError(t, extendDirectory(t, f, directory, kvtest.NewMemory()))
	for _, path := range listedPaths {
		content := protocoltest.Require(os.ReadFile(path))
		requireNoError(t, os.WriteFile(filepath.Join(copyDirectory, filepath.Base(path)), content, 0o600))
	}
	for expected, head := range map[error][]byte{nil: earlierHead, archive.ErrDamaged: readHead()} {
		requireNoError(t, os.WriteFile(filepath.Join(copyDirectory, "head.json"), head, 0o600))
		if _, err := restoreDirectory(t, f, copyDirectory); !errors.Is(err, expected) {
			t.Errorf("with the head %s, the error is %v, expected %v", head, err, expected)
		}
	}
}

func TestStoredCheckpointBeyondTheSizeLimitIsRefused(t *testing.T) {
	f, directory, replayed := newFixture(), t.TempDir(), kvtest.NewMemory()
	requireNoError(t, extendDirectory(t, f, t.TempDir(), replayed))
	page := protocoltest.Require(archive.ReadPage(certifyLedger(f), 1, archive.MaxPageSize))
	page.Checkpoint.Size, page.Proof = 1<<62+1, make([]byte, 32)
	writer := protocoltest.Require(openDirectory(f, directory).OpenWriter(t.Context()))
	protocoltest.Require(writer.ResumeArchive(t.Context(),
		protocoltest.Require(ledger.NewRebuilder(kvtest.NewMemory(), f.Genesis, nil))))
	requireNoError(t, errors.Join(writer.WritePage(page), writer.Close()))
	if err := extendDirectory(t, f, directory, replayed); !errors.Is(err, archive.ErrForeignReplay) {
		t.Errorf("the resumption has error %v, expected %v", err, archive.ErrForeignReplay)
	}
	if err := extendDirectory(t, f, directory, kvtest.NewMemory()); err == nil {
		t.Error("the replay from the start accepted the page")
	}
}
