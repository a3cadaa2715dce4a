package pebblekv

import (
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// verifyFiles detects the damage that pebble.Open accepts. It must precede pebble.Open, which deletes
// the files that it does not use.
func verifyFiles(directory string, settings *pebble.Options) error {
	fileSystem := settings.FS
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return err
	}
	if !description.Exists {
		return requireNoDataFiles(fileSystem, directory)
	}
	if err := verifyOptions(directory, description.OptionsFilename, settings); err != nil {
		return err
	}
	manifestName := filepath.Base(description.ManifestFilename)
	if err := verifyManifest(fileSystem, directory, manifestName); err != nil {
		return err
	}
	if err := verifyWALs(fileSystem, directory, manifestName); err != nil {
		return err
	}
	if settings.Experimental.ValueSeparationPolicy == nil {
		return nil
	}
	return verifyBlobFiles(directory, settings)
}

// verifyOptions anticipates a check of pebble.Open, whose error names no file. path is empty if there is no such file.
func verifyOptions(directory, path string, settings *pebble.Options) error {
	if path == "" {
		return nil
	}
	content, err := readFile(settings.FS, path)
	if err == nil {
		complete := settings.Clone()
		complete.EnsureDefaults()
		err = complete.CheckCompatibility(directory, string(content))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return nil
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
