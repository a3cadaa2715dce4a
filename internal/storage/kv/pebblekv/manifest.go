package pebblekv

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	manifestPrefix   = "MANIFEST-"
	checksumFileName = "manifest-checksum.json"
)

// manifestChecksum covers the synced prefix of a manifest. Pebble treats any invalid manifest record
// as a torn write and ignores the rest of the file. It would then drop the tables that those records
// added but replay the later write-ahead logs, so that the store lacks commits older than its newest.
type manifestChecksum struct {
	Name  string `json:"name"`
	Size  uint64 `json:"size"`
	CRC32 uint32 `json:"crc32"`
}

// manifestFile updates the checksum file after each sync.
type manifestFile struct {
	vfs.File
	directory string
	checksum  manifestChecksum
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.checksum.Size += uint64(len(data))
	f.checksum.CRC32 = crc32.Update(f.checksum.CRC32, crc32.IEEETable, data)
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	encoded, err := json.Marshal(f.checksum)
	if err = errors.Join(err, f.File.Sync()); err != nil {
		return err
	}
	return fileio.ReplaceFile(filepath.Join(f.directory, checksumFileName), encoded, 0o600)
}

// verifyManifest must precede pebble.Open, which deletes the tables that the manifest does not list.
func verifyManifest(directory string) error {
	encoded, err := os.ReadFile(filepath.Join(directory, checksumFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var expected manifestChecksum
	if err = errors.Join(err, json.Unmarshal(encoded, &expected)); err != nil {
		return fmt.Errorf("read %s: %w", checksumFileName, err)
	}
	// The names differ after a crash between the sync of a new manifest and its activation.
	description, err := pebble.Peek(directory, vfs.Default)
	if err != nil || filepath.Base(description.ManifestFilename) != expected.Name {
		return err
	}
	manifest, err := os.ReadFile(description.ManifestFilename)
	if err == nil && (uint64(len(manifest)) < expected.Size ||
		crc32.ChecksumIEEE(manifest[:expected.Size]) != expected.CRC32) {
		return fmt.Errorf("%s does not match %s", expected.Name, checksumFileName)
	}
	return err
}
