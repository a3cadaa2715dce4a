package pebblekv

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// ownerFS gives the files that root creates in a store the owner of the store's directory.
type ownerFS struct{ vfs.FS }

func (f ownerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return file, inheritOwnerOrClose(name, file)
}

func (f ownerFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return file, inheritOwnerOrClose(name, file)
}

func (f ownerFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	return lock, inheritOwnerOrClose(name, lock)
}

func (f ownerFS) Unwrap() vfs.FS { return f.FS }

func inheritOwnerOrClose(name string, file io.Closer) error {
	if err := fileio.InheritOwner(name); err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}
