package fileio

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func requireOwner(t *testing.T, path string, expectedID uint32) {
	t.Helper()
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != expectedID || owner.Gid != expectedID {
		t.Errorf("%s has owner %d:%d, expected %d for both", path, owner.Uid, owner.Gid, expectedID)
	}
}

func TestReplacedFileAndItsLockKeepTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("requires root")
	}
	path := filepath.Join(t.TempDir(), "key.json")
	err := errors.Join(CreateFile(path, nil, 0o640), os.Chown(path, 1234, 1234), ReplaceFile(path, nil, 0o600))
	lock, lockErr := LockFile(path + ".lock")
	if err := errors.Join(err, lockErr); err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	requireOwner(t, path, 1234)
	requireOwner(t, path+".lock", 1234)
	if info, _ := os.Stat(path); info.Mode() != 0o640 {
		t.Errorf("mode is %v, expected that the group keeps its permission", info.Mode())
	}
}

func TestOwnerOfWorldWritableDirectoryIsNotInherited(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("requires root")
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "key.json")
	err := errors.Join(os.Chown(directory, 1234, 1234), os.Chmod(directory, 0o777), CreateFile(path, nil, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	requireOwner(t, path, 0)
}
