package pebblekv

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifyFiles detects the damage that pebble.Open accepts. It must precede pebble.Open, which deletes
// the files that it does not use.
func verifyFiles(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return err
	}
	if !description.Exists {
		return requireNoDataFiles(fileSystem, directory)
	}
	manifestName := filepath.Base(description.ManifestFilename)
	if err := verifyManifest(fileSystem, directory, manifestName); err != nil {
		return err
	}
	return verifyWALs(fileSystem, directory, manifestName)
}

// requireNoDataFiles keeps Pebble from replaying the write-ahead logs of a store into a new one.
func requireNoDataFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if extension := filepath.Ext(name); extension == ".log" || extension == ".sst" {
			return fmt.Errorf("the file marker.manifest.* is missing, although %s exists", name)
		}
	}
	return err
}
