package pebblekv

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	manifestPrefix           = "MANIFEST-"
	manifestChecksumFileName = "manifest-checksum.json"
)

// wrapManifest saves the checksum of the synced prefix of a manifest. Pebble treats any invalid record
// as a torn write and ignores the rest of the file. It would then drop the tables that those records
// added but replay the later write-ahead logs, so that the store lacks commits older than its newest.
func wrapManifest(file vfs.File, directory, name string) vfs.File {
	return &checksummedFile{file, prefixChecksum{Name: name}, func(checksum prefixChecksum) error {
		encoded, err := json.Marshal(checksum)
		if err != nil {
			return err
		}
		return fileio.ReplaceFile(filepath.Join(directory, manifestChecksumFileName), encoded, 0o600)
	}}
}

func verifyManifest(fileSystem vfs.FS, directory, name string) error {
	encoded, err := readFile(fileSystem, filepath.Join(directory, manifestChecksumFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var expected prefixChecksum
	if err = errors.Join(err, json.Unmarshal(encoded, &expected)); err != nil {
		return fmt.Errorf("read %s: %w", manifestChecksumFileName, err)
	}
	// The names differ after a crash between the sync of a new manifest and its activation.
	if name != expected.Name {
		return nil
	}
	manifest, err := readFile(fileSystem, filepath.Join(directory, name))
	if err == nil && !expected.matchesContent(manifest) {
		return fmt.Errorf("%s does not match %s", name, manifestChecksumFileName)
	}
	return err
}
