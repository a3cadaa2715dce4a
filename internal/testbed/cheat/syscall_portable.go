//go:build !linux || !(amd64 || arm64)

package cheat

import "os"

// isLinked returns false unless file is known to have a name.
func isLinked(file *os.File) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(file.Name())
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

type rawWriter struct{ *os.File }
