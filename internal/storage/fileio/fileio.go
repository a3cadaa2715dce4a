// Package fileio reads files with a size limit, writes them durably and locks them.
package fileio

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ErrLocked reports that another open file description holds a lock.
var ErrLocked = errors.New("locked by another process")

// Open is os.Open, with an error that cannot reveal a secret that was passed as path.
func Open(path string) (*os.File, error) {
	file, err := os.Open(path)
	return file, redactMissingPath(err)
}

// ReadFile returns the content of path, or an error if it exceeds maxSize bytes.
func ReadFile(path string, maxSize int64) ([]byte, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadRemainder(file, maxSize)
}

// ReadRemainder is ReadFile for an open file, from its current offset.
func ReadRemainder(file *os.File, maxSize int64) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() <= maxSize { // A pipe has size 0.
		content := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
		if size, err := content.ReadFrom(io.LimitReader(file, maxSize+1)); err != nil {
			return nil, err
		} else if size <= maxSize {
			return content.Bytes(), nil
		}
	}
	return nil, fmt.Errorf("%s exceeds the size limit of %d bytes", file.Name(), maxSize)
}

// ReplaceFile atomically creates or replaces path. After a nil return the content survives a power
// loss; after a crash or an error path has either its old or its new content. A replaced file keeps
// its owner, and a new one gets the owner that InheritOwner selects.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return publishFile(path, path, content, mode, os.Rename)
}

// ReplaceFileWithAccessOf is ReplaceFile for a file that the readers of referencePath must be able to read. A new file
// gets the owner and the readers of referencePath, if that is a regular file, and a replaced one keeps its own.
func ReplaceFileWithAccessOf(referencePath, path string, content []byte) error {
	for _, candidate := range []string{path, referencePath} {
		if info, err := os.Stat(candidate); err == nil && info.Mode().IsRegular() {
			return publishFile(candidate, path, content, 0o600|info.Mode()&0o004, os.Rename)
		}
	}
	return ReplaceFile(path, content, 0o600)
}

// CreateFile is ReplaceFile, except that it fails with fs.ErrExist if path exists, and that a crash can leave path
// empty. It reserves path with O_EXCL, because exFAT has no hard links and NFS has no RENAME_NOREPLACE.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	return publishFile(path, path, content, mode, func(temporaryPath, path string) error {
		reservation, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			return fs.ErrExist
		} else if err != nil {
			return err
		}
		if err := errors.Join(reservation.Close(), os.Rename(temporaryPath, path)); err != nil {
			return errors.Join(err, os.Remove(path))
		}
		return nil
	})
}

func publishFile(
	referencePath, path string, content []byte, mode fs.FileMode, publish func(temporaryPath, path string) error,
) error {
	if path == "-" {
		return errStandardStream
	}
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, getTemporaryPrefix(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, copyAccess(file, referencePath, mode), file.Sync(), file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(file.Name()))
	}
	return SyncDirectory(directory)
}

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + ".tmp-" }

// RemoveTemporaryFiles removes what interrupted writes of path have left. The caller must exclude
// concurrent writers of path.
func RemoveTemporaryFiles(path string) error {
	directory := filepath.Dir(path)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), getTemporaryPrefix(path)) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// LockFile creates path if needed and waits for an exclusive advisory lock on it. Closing the
// result, or the exit of the process, releases the lock.
func LockFile(path string) (io.Closer, error) { return acquireLock(path, syscall.LOCK_EX) }

// TryLockFile is LockFile, except that it fails with ErrLocked instead of waiting.
func TryLockFile(path string) (io.Closer, error) {
	return acquireLock(path, syscall.LOCK_EX|syscall.LOCK_NB)
}

type lockedFile struct{ *os.File }

// Close unlocks explicitly, because a child process shares the lock between its fork and its exec.
func (f lockedFile) Close() error {
	return errors.Join(syscall.Flock(int(f.Fd()), syscall.LOCK_UN), f.File.Close())
}

func acquireLock(path string, operation int) (io.Closer, error) {
	// Whoever owns FILE must be able to open FILE.lock. NFS grants an exclusive lock only on a file that is open for
	// writing.
	file, err := openWithOwnerOf(selectOwnerReference(strings.TrimSuffix(path, ".lock")), path, os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for {
		err = syscall.Flock(int(file.Fd()), operation)
		switch {
		case err == nil:
			return lockedFile{file}, nil
		case errors.Is(err, syscall.EINTR):
			continue
		case errors.Is(err, syscall.EWOULDBLOCK):
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
}
