package filedir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// maxOpenFileCount covers the end of a log and one file beside it.
const maxOpenFileCount = 2

// OSDirectory is the Directory at a path, which the first write creates. A synced write fails once its file has been
// deleted.
type OSDirectory struct {
	path string
	// openFiles holds the files that were written last.
	openFiles []openFile
	// needsLock is set by Lock. lock is nil until that has succeeded.
	needsLock bool
	lock      io.Closer
}

type openFile struct {
	*os.File
	name     string
	identity fs.FileInfo
}

// NewOSDirectory returns the directory at path, without accessing it.
func NewOSDirectory(path string) *OSDirectory { return &OSDirectory{path: path} }

func (d *OSDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

// Close releases the file descriptors. It syncs nothing.
func (d *OSDirectory) Close() {
	for _, file := range d.openFiles {
		_ = file.Close() // Only a sync makes a write count.
	}
	d.openFiles = nil
}

// Lock keeps other processes out of the directory until unlock is called. It fails only with fileio.ErrLocked. After
// any other failure, such as that of a full disk, each change fails until it gets the lock.
func (d *OSDirectory) Lock() (unlock func(), err error) {
	d.needsLock = true
	if err := d.acquireLock(); errors.Is(err, fileio.ErrLocked) {
		return nil, fmt.Errorf("%s is %w", d.path, err)
	}
	return func() {
		if d.lock != nil {
			_ = d.lock.Close() // The end of the process releases it too.
		}
		d.needsLock, d.lock = false, nil
	}, nil
}

func (d *OSDirectory) acquireLock() (err error) {
	if !d.needsLock || d.lock != nil {
		return nil
	}
	if err = fileio.CreateDirectory(d.path, 0o700); err == nil {
		d.lock, err = fileio.TryLockFile(d.getPath("lock"))
	}
	return err
}

// ListFiles implements Directory.
func (d *OSDirectory) ListFiles() (map[string]int64, error) {
	entries, err := os.ReadDir(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	sizes := make(map[string]int64)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		sizes[entry.Name()] = info.Size()
	}
	return sizes, nil
}

// ReadFile implements Directory.
func (d *OSDirectory) ReadFile(name string, offset, size int64) ([]byte, error) {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	count, err := file.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:count], nil
}

// WriteFile implements Directory.
func (d *OSDirectory) WriteFile(name string, offset int64, data []byte, durability kv.Durability) error {
	if offset == 0 && durability == kv.Sync {
		if err := fileio.CreateDirectory(d.path, 0o700); err != nil {
			return err
		}
	}
	err := d.modifyFile(name, offset, durability, func(file *os.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
	if err == nil && offset == 0 && durability == kv.Sync {
		return fileio.SyncDirectory(d.path)
	}
	return err
}

// TruncateFile implements Directory.
func (d *OSDirectory) TruncateFile(name string, size int64) error {
	if err := d.modifyFile(name, size, kv.Sync, func(file *os.File) error { return file.Truncate(size) }); err != nil {
		return err
	}
	return fileio.SyncDirectory(d.path)
}

// modifyFile fails if the file has fewer than minSize bytes, because modify would then fill the gap with zeros.
func (d *OSDirectory) modifyFile(
	name string, minSize int64, durability kv.Durability, modify func(*os.File) error,
) error {
	if err := d.acquireLock(); err != nil {
		return err
	}
	file, size, err := d.openForWrite(name, minSize == 0, durability)
	if err != nil {
		return err
	}
	if size < minSize {
		return fmt.Errorf("%s has %d bytes, expected at least %d", file.Name(), size, minSize)
	}
	if err = modify(file); err == nil && durability == kv.Sync {
		err = file.Sync()
	}
	if err != nil {
		d.Close() // A remounted file system needs new descriptors.
	}
	return err
}

// openForWrite reuses a descriptor only while name still denotes its file. An unsynced write within a file promises
// nothing, so it leaves that check to the sync.
func (d *OSDirectory) openForWrite(
	name string, mayCreate bool, durability kv.Durability,
) (file *os.File, size int64, err error) {
	for _, opened := range d.openFiles {
		if opened.name == name && !mayCreate && durability == kv.NoSync {
			size, err = opened.Seek(0, io.SeekEnd)
			return opened.File, size, err
		}
	}
	path := d.getPath(name)
	info, err := os.Stat(path)
	switch {
	case err == nil:
		for _, opened := range d.openFiles {
			if os.SameFile(opened.identity, info) {
				return opened.File, info.Size(), nil
			}
		}
		file, err = os.OpenFile(path, os.O_WRONLY, 0)
	case errors.Is(err, fs.ErrNotExist) && mayCreate:
		file, err = fileio.OpenFile(path, os.O_WRONLY, 0o600)
	}
	if err != nil {
		return nil, 0, err
	}
	if info, err = file.Stat(); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	hasName := func(opened openFile) bool { return opened.name == name }
	if len(d.openFiles) == maxOpenFileCount || slices.ContainsFunc(d.openFiles, hasName) {
		d.Close()
	}
	d.openFiles = append(d.openFiles, openFile{file, name, info})
	return file, info.Size(), nil
}

// RemoveFile implements Directory.
func (d *OSDirectory) RemoveFile(name string) error {
	if err := d.acquireLock(); err != nil {
		return err
	}
	d.Close() // An open file would keep its disk space.
	if err := os.Remove(d.getPath(name)); err != nil {
		return err
	}
	return fileio.SyncDirectory(d.path)
}
