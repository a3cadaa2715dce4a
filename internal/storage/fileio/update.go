package fileio

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// UpdateFile replaces the content of path, or of the target of that symbolic link, with the result of update, and keeps
// its owner and readers. It excludes concurrent calls, also of other processes, and waits for them until ctx ends.
// It refuses content above maxSize bytes, before and after update.
func UpdateFile(ctx context.Context, path string, maxSize int64, update func([]byte) ([]byte, error)) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	file, err := tryLockCurrentFile(path)
	for ; errors.Is(err, ErrLocked); file, err = tryLockCurrentFile(path) {
		select {
		case <-time.After(lockPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%s is %w (%w)", path, ErrLocked, ctx.Err())
		}
	}
	if err != nil {
		return err
	}
	defer lockedFile{file}.Close()
	content, err := ReadRemainder(file, maxSize)
	if err != nil {
		return err
	}
	if content, err = update(content); err != nil {
		return err
	} else if int64(len(content)) > maxSize {
		return fmt.Errorf("%s would exceed the size limit of %d bytes", path, maxSize)
	}
	return ReplaceFileWithAccessOf(path, path, content)
}

// tryLockCurrentFile locks the file itself, since several users may be unable to share a separate lock file. It fails
// with ErrLocked also if the previous holder has replaced the file.
func tryLockCurrentFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0) // NFS grants an exclusive lock only to a writer.
	if errors.Is(err, fs.ErrPermission) {
		file, err = os.Open(path) // A replacement needs only the permission to write the directory.
	}
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	} else if err == nil {
		locked, lockedErr := file.Stat()
		current, currentErr := os.Stat(path)
		if err = errors.Join(lockedErr, currentErr); err == nil && !os.SameFile(locked, current) {
			err = ErrLocked
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}
