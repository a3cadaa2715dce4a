// Package authorityfile keeps the authority changes that a node or client has verified, so that it never accepts a
// replaced key again. The file has one hexadecimal record.SignedAction per line, and is verified when it is read.
package authorityfile

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// maxFileSize allows for two digits per byte and the line ends.
const maxFileSize = 3 * protocol.MaxAuthorityChainSize

// LoadChanges advances tracker by the changes in the file at path, which need not exist.
func LoadChanges(tracker *protocol.AuthorityTracker, path string) error {
	switch stored, err := ReadFile(tracker.GetAuthority().FindByNumber(0), path); {
	case err == nil:
		tracker.AdvanceTo(stored)
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w; check the genesis, or delete the file to learn the changes again", err)
	}
	return nil
}

// ExtendFile stores the changes of authority, unless another process has stored those and more.
func ExtendFile(authority *protocol.Authority, path string) error {
	return writeFileUnless(authority, path, func(stored *protocol.Authority) bool { return stored.Extends(authority) })
}

// ReplaceFile stores the changes of authority, whatever the file at path holds.
func ReplaceFile(authority *protocol.Authority, path string) error {
	return writeFileUnless(authority, path, func(*protocol.Authority) bool { return false })
}

func writeFileUnless(authority *protocol.Authority, path string, isKept func(stored *protocol.Authority) bool) error {
	var content []byte
	for _, change := range authority.ListChanges(0) {
		content = append(hex.AppendEncode(content, change), '\n')
	}
	lock, err := fileio.LockFileWithTimeout(path + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if stored, err := ReadFile(authority.FindByNumber(0), path); err == nil && isKept(stored) {
		return nil
	}
	return fileio.ReplaceFile(path, content, 0o644)
}

// ReadFile returns initial after the changes in the file at path.
func ReadFile(initial *protocol.Authority, path string) (*protocol.Authority, error) {
	content, err := fileio.ReadFile(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	authority := initial
	for line := range bytes.FieldsSeq(content) {
		change, err := hex.AppendDecode(nil, line)
		if err == nil {
			authority, err = validity.ExtendAuthority(authority, change)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return authority, nil
}
