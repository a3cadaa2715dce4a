package fileio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestCreateReplaceAndRead(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	if err := errors.Join(CreateFile(path, []byte("first"), 0o644), ReplaceFile(path, []byte("second"),
		0o600)); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(path, []byte("third"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("CreateFile on an existing file returned %v", err)
	}
	if content, err := ReadFile(path, 6); err != nil || string(content) != "second" {
		t.Fatalf("read %q, %v", content, err)
	}
	if _, err := ReadFile(path, 5); err == nil {
		t.Fatal("ReadFile ignored maxSize")
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Fatalf("the directory holds %v, %v; expected one file", entries, err)
	}
}

func TestLockIsExclusiveUntilClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	lock, err := LockFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := TryLockFile(path); !errors.Is(err, ErrLocked) {
		t.Fatalf("TryLockFile returned %v, expected ErrLocked", err)
	}
	lock.Close()
	if lock, err = TryLockFile(path); err != nil {
		t.Fatal(err)
	}
	lock.Close()
}

// A child process has a duplicate of every descriptor between its fork and its exec.
func TestCloseReleasesALockWithADuplicateDescriptor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	lock, err := LockFile(path)
	if err != nil {
		t.Fatal(err)
	}
	duplicate, err := syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd()))
	if err := errors.Join(err, lock.Close()); err != nil {
		t.Fatal(err)
	}
	defer os.NewFile(uintptr(duplicate), path).Close()
	if lock, err = TryLockFile(path); err != nil {
		t.Fatal(err)
	}
	lock.Close()
}
