package fileio

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio/fileiotest"
)

func TestContentIsSyncedBeforeItsNameAndThenEachDirectory(t *testing.T) {
	directory := t.TempDir()
	syncs := fileiotest.RecordSyncs(t, directory, func() error {
		return errors.Join(CreateDirectory(filepath.Join(directory, "a/b"), 0o700),
			CreateFile(filepath.Join(directory, "a/b/file"), []byte("1"), 0o600),
			ReplaceFile(filepath.Join(directory, "a/b/file"), []byte("12"), 0o600))
	})
	expected := []string{"./: a", "a/: b", "a/b/.file: 1 bytes", "a/b/: file", "a/b/.file: 2 bytes", "a/b/: file"}
	if !slices.Equal(syncs, expected) {
		t.Errorf("the syncs are %q, expected %q", syncs, expected)
	}
}

// The NFS client turns flock into this lock on the whole file.
func TestLockedFileAllowsTheWriteLockOfNFS(t *testing.T) {
	lock, err := TryLockFile(filepath.Join(t.TempDir(), "file.lock"))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if err := unix.FcntlFlock(lock.(lockedFile).Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		t.Error(err)
	}
}
