package pebblekv

import (
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS calls failstop.Stop with the cause of the first failed write or sync. Pebble itself reports such a
// failure of an unsynced commit by a panic in a later one, which cannot always be recovered.
type failStopFS struct {
	vfs.FS
	logger pebbleLogger
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if directory, base := filepath.Split(name); strings.HasPrefix(base, manifestPrefix) {
		file = wrapManifest(file, directory, base)
	}
	return f.wrapFile(file, err)
}

func (f failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) { return f.wrapFile(f.FS.OpenDir(name)) }

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

func (f failStopFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	return failStopFile{file, f.logger}, f.logger.stopOnError(err)
}

type failStopFile struct {
	vfs.File
	logger pebbleLogger
}

func (f failStopFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.logger.stopOnError(err)
}

func (f failStopFile) Sync() error { return f.logger.stopOnError(f.File.Sync()) }

func (f failStopFile) SyncData() error { return f.logger.stopOnError(f.File.SyncData()) }

func (l pebbleLogger) stopOnError(err error) error {
	if err != nil {
		l.Fatalf("%v", err)
	}
	return err
}
