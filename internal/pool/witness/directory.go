package witness

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Directory holds the files of a store, which makes one call at a time.
type Directory interface {
	// ListFiles returns the size of each file by its name.
	ListFiles() (map[string]int64, error)
	// ReadFile returns size bytes from offset, or fewer if the file ends before.
	ReadFile(name string, offset, size int64) ([]byte, error)
	// WriteFile writes data at offset, which must not exceed the file's size. Offset 0 creates a missing file.
	// Until a call with kv.Sync has succeeded, a power loss can drop any sector of data, and the file's name.
	WriteFile(name string, offset int64, data []byte, durability kv.Durability) error
	// TruncateFile shortens the file to size, and syncs it and its name.
	TruncateFile(name string, size int64) error
	// RemoveFile durably removes the file.
	RemoveFile(name string) error
}

// OSDirectory is the Directory at a path, which the first write creates. It keeps no descriptor open, so a write fails
// once its file has been deleted.
type OSDirectory string

func (d OSDirectory) getPath(name string) string { return filepath.Join(string(d), name) }

// Lock keeps other processes out of the directory until unlock is called. It fails only if one holds the lock, because
// the store reports a directory that it cannot write.
func (d OSDirectory) Lock() (unlock func(), err error) {
	_ = fileio.CreateDirectory(string(d), 0o700)
	lock, err := fileio.TryLockFile(d.getPath("lock"))
	switch {
	case errors.Is(err, fileio.ErrLocked):
		return nil, fmt.Errorf("witness_directory %s is %w; give each process its own", string(d), err)
	case err != nil:
		return func() {}, nil //nolint:nilerr // See above.
	}
	return func() { _ = lock.Close() }, nil
}

// ListFiles implements Directory.
func (d OSDirectory) ListFiles() (map[string]int64, error) {
	entries, err := os.ReadDir(string(d))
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
func (d OSDirectory) ReadFile(name string, offset, size int64) ([]byte, error) {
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
func (d OSDirectory) WriteFile(name string, offset int64, data []byte, durability kv.Durability) error {
	if offset == 0 && durability == kv.Sync {
		if err := fileio.CreateDirectory(string(d), 0o700); err != nil {
			return err
		}
	}
	err := d.modifyFile(name, offset, durability, func(file *os.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	})
	if err == nil && offset == 0 && durability == kv.Sync {
		return fileio.SyncDirectory(string(d))
	}
	return err
}

// TruncateFile implements Directory.
func (d OSDirectory) TruncateFile(name string, size int64) error {
	if err := d.modifyFile(name, size, kv.Sync, func(file *os.File) error { return file.Truncate(size) }); err != nil {
		return err
	}
	return fileio.SyncDirectory(string(d))
}

// modifyFile fails if the file has fewer than minSize bytes, because modify would then fill the gap with zeros.
func (d OSDirectory) modifyFile(
	name string, minSize int64, durability kv.Durability, modify func(*os.File) error,
) (err error) {
	file, err := os.OpenFile(d.getPath(name), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) && minSize == 0 {
		file, err = fileio.OpenFile(d.getPath(name), os.O_WRONLY, 0o600)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < minSize {
		return fmt.Errorf("%s has %d bytes, expected at least %d", file.Name(), info.Size(), minSize)
	}
	if err := modify(file); err != nil || durability == kv.NoSync {
		return err
	}
	return file.Sync()
}

// RemoveFile implements Directory.
func (d OSDirectory) RemoveFile(name string) error {
	if err := os.Remove(d.getPath(name)); err != nil {
		return err
	}
	return fileio.SyncDirectory(string(d))
}
