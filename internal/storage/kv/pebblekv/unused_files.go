package pebblekv

import (
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// removeUnusedFiles deletes the tables and blob files that were started after the manifest's last record, and the other
// manifests. Pebble deletes them only at the end of a successful Open, so each start on a full disk would add one.
// It must follow verifyFiles, because the next file number of a damaged manifest may be too low.
func removeUnusedFiles(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil || !description.Exists {
		return err
	}
	flush, err := readLastFlush(fileSystem, description.ManifestFilename)
	if err != nil || flush.nextFileNumber == 0 {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		extension := filepath.Ext(name)
		number, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimSuffix(name, extension), manifestPrefix), 10, 64)
		isUnfinished := (extension == ".sst" || extension == ".blob") && number >= flush.nextFileNumber
		isOtherManifest := extension == "" && strings.HasPrefix(name, manifestPrefix) && number != flush.manifestNumber
		if err == nil && (isUnfinished || isOtherManifest) {
			if err := fileSystem.Remove(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}
