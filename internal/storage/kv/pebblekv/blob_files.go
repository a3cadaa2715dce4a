package pebblekv

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifyBlobFiles checks the size of each blob file in the manifest. Pebble does that only for tables, and panics
// when it first needs a missing blob file. The store is opened read-only, so that no compaction is that first reader.
func verifyBlobFiles(directory string, settings *pebble.Options) error {
	readOnly := settings.Clone()
	readOnly.ReadOnly, readOnly.FS = true, walHidingFS{settings.FS}
	db, err := pebble.Open(directory, readOnly)
	if err != nil {
		return err
	}
	defer db.Close()
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		name := file.Physical.FileNum.String() + ".blob"
		info, err := settings.FS.Stat(filepath.Join(directory, name))
		if err != nil {
			return err
		}
		if uint64(info.Size()) != file.Physical.Size {
			return fmt.Errorf("%s has %d bytes, expected %d", name, info.Size(), file.Physical.Size)
		}
	}
	return nil
}

// walHidingFS saves the replay of the write-ahead logs.
type walHidingFS struct{ vfs.FS }

func (f walHidingFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) == ".log" }), err
}

func (f walHidingFS) Unwrap() vfs.FS { return f.FS }
