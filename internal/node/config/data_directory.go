package config

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
)

// CheckDataDirectory returns an error if emptying the replica's data directory would delete a secret.
// configPath is the file from which r was loaded.
func (r *Referee) CheckDataDirectory(configPath string) error {
	if r.SealedSecret != "" && containsFile(r.DataDirectory, configPath) {
		return fmt.Errorf("%s has sealed_secret and is inside data_directory %s, which is emptied after a disk failure: "+
			"move it out of that directory, and adjust its relative paths", configPath, r.DataDirectory)
	}
	return r.checkKeyFileLocation(r.DataDirectory)
}

// CheckDataDirectory returns an error if emptying the operator's data directory would delete a secret.
func (o *Operator) CheckDataDirectory(string) error { return o.checkKeyFileLocation(o.DataDirectory) }

// GetWitnessDirectory returns the directory of the operator's witness store.
func (o *Operator) GetWitnessDirectory() string {
	return cmp.Or(o.WitnessDirectory, GetDefaultWitnessDirectory(o.DataDirectory))
}

// GetDefaultWitnessDirectory returns a sibling of dataDirectory, so that emptying that keeps the witness store.
func GetDefaultWitnessDirectory(dataDirectory string) string {
	return filepath.Clean(dataDirectory) + "-witness"
}

// CheckDataDirectory returns nil, because a coordinator has no data directory.
func (*Coordinator) CheckDataDirectory(string) error { return nil }

// CheckDataDirectory returns nil, because a worker has no data directory.
func (*Worker) CheckDataDirectory(string) error { return nil }

func (n *Node) checkKeyFileLocation(dataDirectory string) error {
	if !containsFile(dataDirectory, n.KeyFile) {
		return nil
	}
	return fmt.Errorf("key_file %s is inside data_directory %s, which is emptied after a disk failure: "+
		"move the key file, and %s.authority if it exists, to another directory, and set key_file to the new path",
		n.KeyFile, dataDirectory, n.Name)
}

// containsFile reports whether the directory entry of path, or the target of that entry if it is a symbolic link, is
// below directory. It compares inodes, so directory may be a symbolic link or a bind mount.
func containsFile(directory, path string) bool {
	directoryInfo, err := os.Stat(directory)
	if err != nil {
		return false
	}
	for _, start := range []string{filepath.Dir(path), path} {
		// EvalSymlinks leaves a relative path relative, and the working directory may itself contain links.
		current, err := filepath.Abs(start)
		if err == nil {
			current, err = filepath.EvalSymlinks(current)
		}
		for previous := ""; err == nil && current != previous; previous, current = current, filepath.Dir(current) {
			if info, err := os.Stat(current); err == nil && os.SameFile(info, directoryInfo) {
				return true
			}
		}
	}
	return false
}
