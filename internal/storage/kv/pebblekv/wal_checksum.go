package pebblekv

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

const (
	walChecksumFileName = "wal-checksum.json"
	// walChecksumFileSize is less than a disk sector, so that an overwrite is atomic.
	walChecksumFileSize = 128
)

// walChecksumFS saves the checksum of the synced prefix of the newest write-ahead log (WAL). Without
// it, Pebble cannot tell a damaged end of that file from a torn write, and drops synced commits.
//
// A commit returns only after the checksum is synced too. The file is overwritten and never truncated, so it
// covers the previous WAL until the first sync of the next one.
type walChecksumFS struct{ vfs.FS }

func (f walChecksumFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return f.wrapWAL(name, file)
}

func (f walChecksumFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	return f.wrapWAL(newName, file)
}

func (f walChecksumFS) Unwrap() vfs.FS { return f.FS }

// wrapWAL returns file unchanged unless path names a WAL.
func (f walChecksumFS) wrapWAL(path string, file vfs.File) (vfs.File, error) {
	directory, name := filepath.Split(path)
	if _, _, isWAL := wal.ParseLogFilename(name); !isWAL {
		return file, nil
	}
	checksumFile, err := f.OpenReadWrite(filepath.Join(directory, walChecksumFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	saveChecksum := func(checksum prefixChecksum) error {
		encoded, err := json.Marshal(checksum)
		if err == nil {
			_, err = checksumFile.WriteAt(fmt.Appendf(nil, "%-*s", walChecksumFileSize, encoded), 0)
		}
		if err == nil {
			err = checksumFile.SyncData()
		}
		return err
	}
	return walFile{&checksummedFile{file, prefixChecksum{Name: name}, saveChecksum}, checksumFile}, nil
}

type walFile struct {
	vfs.File
	checksumFile vfs.File
}

func (f walFile) Close() error { return errors.Join(f.File.Close(), f.checksumFile.Close()) }

// verifyWALChecksum ignores the checksum of a WAL below firstUnflushed. A build that does not
// maintain the checksum file leaves such a checksum behind.
func verifyWALChecksum(fileSystem vfs.FS, directory string, firstUnflushed wal.NumWAL) error {
	encoded, err := readFile(fileSystem, filepath.Join(directory, walChecksumFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var expected prefixChecksum
	isDecoded := json.Unmarshal(encoded[:min(len(encoded), walChecksumFileSize)], &expected) == nil
	if number, _, isWAL := wal.ParseLogFilename(expected.Name); !isDecoded || !isWAL || number < firstUnflushed {
		return nil
	}
	content, err := readFile(fileSystem, filepath.Join(directory, expected.Name))
	if err == nil && !expected.matchesContent(content) {
		return fmt.Errorf("%s does not match %s", expected.Name, walChecksumFileName)
	}
	return err
}
