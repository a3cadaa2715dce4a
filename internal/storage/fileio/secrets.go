package fileio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// minSecretLength is at most the length of any text encoding of a private key.
const minSecretLength = 32

// ErrKeyContent reports text for which HasKeyContent is true.
var ErrKeyContent = errors.New("has the content of a key or certificate file")

// HasKeyContent reports whether text includes a PEM file or a node's key file. No error may quote such text.
func HasKeyContent(text string) bool {
	return strings.Contains(text, "-----BEGIN") || strings.Contains(text, `"signing_seed"`)
}

// redactMissingPath omits the part of a path that does not exist if it is long enough to be a secret, which a user
// may have passed instead of its file's path.
func redactMissingPath(err error) error {
	failure, isPathError := errors.AsType[*fs.PathError](err)
	if !isPathError {
		return err
	}
	path := filepath.Clean(failure.Path)
	existing := path
	for existing != filepath.Dir(existing) {
		if _, err := os.Lstat(existing); err == nil {
			break
		}
		existing = filepath.Dir(existing)
	}
	if len(strings.TrimPrefix(path, existing)) < minSecretLength {
		return err
	}
	return &fs.PathError{Op: failure.Op, Path: filepath.Join(existing, "[omitted, in case it is a secret]"),
		Err: failure.Err}
}
