package filedir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTwoProcessesCannotShareADirectory(t *testing.T) {
	directory := NewOSDirectory(filepath.Join(t.TempDir(), "log"))
	unlock, err := directory.Lock()
	requireSuccess(t, err)
	if _, err := NewOSDirectory(directory.path).Lock(); !errors.Is(err, fileio.ErrLocked) {
		t.Errorf("the error of the second lock is %v, expected %v", err, fileio.ErrLocked)
	}
	unlock()
	unlock, err = directory.Lock()
	requireSuccess(t, err)
	unlock()
}

func TestNothingChangesWhileTheLockFails(t *testing.T) {
	directory := NewOSDirectory(t.TempDir())
	defer directory.Close()
	requireSuccess(t, directory.WriteFile("file", 0, []byte("ab"), kv.Sync))
	requireSuccess(t, os.Symlink("lock", directory.getPath("lock")))
	unlock, err := directory.Lock()
	requireSuccess(t, err)
	defer unlock()
	for _, err := range []error{directory.WriteFile("file", 2, []byte("cd"), kv.Sync), directory.TruncateFile("file", 1),
		directory.RemoveFile("file")} {
		if !errors.Is(err, syscall.ELOOP) {
			t.Errorf("a change has the error %v, expected that of the lock", err)
		}
	}
	requireSuccess(t, os.Remove(directory.getPath("lock")))
	requireSuccess(t, directory.WriteFile("file", 2, []byte("cd"), kv.Sync))
	if _, err := NewOSDirectory(directory.path).Lock(); !errors.Is(err, fileio.ErrLocked) {
		t.Errorf("after the write, another lock has the error %v, expected %v", err, fileio.ErrLocked)
	}
}

func TestAppendFailsOnceItsOpenFileIsMovedOrShortened(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"moved":     func(path string) error { return os.Rename(filepath.Dir(path), filepath.Dir(path)+"-moved") },
		"truncated": func(path string) error { return os.Truncate(path, 1) },
		"replaced":  func(path string) error { return fileio.ReplaceFile(path, nil, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := NewOSDirectory(filepath.Join(t.TempDir(), "log"))
			defer directory.Close()
			requireSuccess(t, directory.WriteFile("file", 0, []byte("ab"), kv.Sync))
			requireSuccess(t, directory.WriteFile("file", 2, []byte("cd"), kv.NoSync))
			requireSuccess(t, change(directory.getPath("file")))
			if directory.WriteFile("file", 4, []byte("ef"), kv.Sync) == nil {
				t.Error("the append has succeeded")
			}
		})
	}
}

func TestAlternatingWritesReachTheirOwnFiles(t *testing.T) {
	directory := NewOSDirectory(t.TempDir())
	defer directory.Close()
	names := []string{"a", "b", "c"}
	for offset := range int64(3) {
		for _, name := range names {
			requireSuccess(t, directory.WriteFile(name, offset, []byte(name), kv.NoSync))
		}
	}
	for _, name := range names {
		if content, err := directory.ReadFile(name, 0, 10); err != nil || string(content) != name+name+name {
			t.Errorf("file %s holds %q, with error %v", name, content, err)
		}
	}
	if len(directory.openFiles) > maxOpenFileCount {
		t.Errorf("%d files are open, expected at most %d", len(directory.openFiles), maxOpenFileCount)
	}
}
