package fileio

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// CreateDirectory is os.MkdirAll, except that each new directory gets InheritOwner and is synced in its parent.
func CreateDirectory(path string, mode fs.FileMode) error {
	if path == "-" {
		return errStandardStream
	}
	return createDirectory(filepath.Clean(path), mode)
}

func createDirectory(path string, mode fs.FileMode) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode) // Fails unless path is a directory.
	}
	if err := createDirectory(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return errors.Join(InheritOwner(path), SyncDirectory(parent))
}

// OpenFile is os.OpenFile with os.O_CREATE. A new file gets the owner that InheritOwner selects.
func OpenFile(path string, flag int, mode fs.FileMode) (*os.File, error) {
	return openWithOwnerOf(filepath.Dir(path), path, flag, mode)
}

func openWithOwnerOf(referencePath, path string, flag int, mode fs.FileMode) (*os.File, error) {
	file, err := os.OpenFile(path, flag|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return os.OpenFile(path, flag, mode)
	} else if err != nil {
		return nil, err
	}
	reference, err := os.Stat(referencePath)
	if err == nil {
		err = copyOwner(reference, file.Chown)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// InheritOwner gives path, which the caller has just created, the owner and group of its directory if the
// process runs as root. Otherwise a service could not read what an administrator's command wrote for it.
func InheritOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	// Both calls use one descriptor, so a concurrent rename cannot redirect the second one.
	directory, err := os.OpenRoot(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	defer directory.Close()
	reference, err := directory.Stat(".")
	if err != nil {
		return err
	}
	return copyOwner(reference, func(uid, gid int) error { return directory.Lchown(filepath.Base(path), uid, gid) })
}

// selectOwnerReference returns path if it exists, and its directory otherwise.
func selectOwnerReference(path string) string {
	if _, err := os.Stat(path); err == nil {
		return path
	}
	return filepath.Dir(path)
}

func copyOwner(reference fs.FileInfo, changeOwner func(uid, gid int) error) error {
	owner := reference.Sys().(*syscall.Stat_t)
	isRoot, isWorldWritable := os.Geteuid() == 0, reference.Mode()&0o002 != 0
	switch {
	case int(owner.Uid) == os.Geteuid() && int(owner.Gid) == os.Getegid():
	case reference.IsDir() && (!isRoot || isWorldWritable):
	case !isRoot:
		_ = changeOwner(-1, int(owner.Gid)) // Other users can keep only the group, and only as its members.
	default:
		if err := changeOwner(int(owner.Uid), int(owner.Gid)); err != nil {
			return fmt.Errorf("keep owner %d:%d: %w; run the command as that user", owner.Uid, owner.Gid, err)
		}
	}
	return nil
}

// copyAccess gives file the owner and the group's permissions of the file at path, or else its directory's owner.
func copyAccess(file *os.File, path string, mode fs.FileMode) error {
	reference, err := os.Stat(selectOwnerReference(path))
	if err != nil {
		return err
	}
	if !reference.IsDir() {
		mode |= reference.Mode() & 0o060
	}
	return errors.Join(copyOwner(reference, file.Chown), file.Chmod(mode))
}
