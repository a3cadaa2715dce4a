package archive_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestPlaintextArchiveContinuesEncrypted(t *testing.T) {
	f, directory, replayed := newFixture(), t.TempDir(), kvtest.NewMemory()
	f.IssueKey("earlier-customer", group.Ed25519)
	encrypted := openDirectory(f, directory)
	plaintext, foreign := encrypted, encrypted
	plaintext.Key, foreign.Key = nil, archive.NewKey(protocol.Secret{2})
	requireNoError(t, extendArchive(t, f, plaintext, replayed))
	plaintextSize := f.GetView().Size
	f.IssueKey("later-customer", group.Ed25519)
	requireNoError(t, extendArchive(t, f, encrypted, replayed))

	content := readAllFiles(directory)
	if !bytes.Contains(content, []byte("earlier-customer")) || bytes.Contains(content, []byte("later-customer")) {
		t.Error("expected only the earlier vault ID in plaintext")
	}
	if size, err := restoreArchive(t, f, encrypted); err != nil || size != f.GetView().Size {
		t.Errorf("%d of %d entries restore with error %v", size, f.GetView().Size, err)
	}
	// Damage would make a restore continue with the plaintext part.
	for expected, files := range map[string]archive.Files{"is encrypted": plaintext, "is encrypted with key": foreign} {
		size, err := restoreArchive(t, f, files)
		if err == nil || !strings.Contains(err.Error(), expected) || errors.Is(err, archive.ErrDamaged) ||
			size != plaintextSize {
			t.Errorf("%d entries restore with error %v, expected %d and %q", size, err, plaintextSize, expected)
		}
		if extendArchive(t, f, files, replayed) == nil {
			t.Errorf("the archive was extended although it %s", expected)
		}
	}
}

func TestDirectoryKeepsTheEncryptionOfItsLastFile(t *testing.T) {
	f, directory, replayed := newFixture(), t.TempDir(), kvtest.NewMemory()
	files := openDirectory(f, directory)
	for _, step := range []struct {
		vaultID                     string
		keepsPlaintext, isPlaintext bool
	}{{"first-customer", true, true}, {"second-customer", true, true}, {"third-customer", false, false},
		{"fourth-customer", true, false}} {
		f.IssueKey(step.vaultID, group.Ed25519)
		files.KeepsPlaintext = step.keepsPlaintext
		requireNoError(t, extendArchive(t, f, files, replayed))
		if isPlaintext := bytes.Contains(readAllFiles(directory), []byte(step.vaultID)); isPlaintext != step.isPlaintext {
			t.Errorf("isPlaintext is %t for %s, expected %t", isPlaintext, step.vaultID, step.isPlaintext)
		}
	}
	if size, err := restoreArchive(t, f, files); err != nil || size != f.GetView().Size {
		t.Errorf("%d of %d entries restore with error %v", size, f.GetView().Size, err)
	}
}

func readAllFiles(directory string) (content []byte) {
	for _, path := range protocoltest.Require(filepath.Glob(filepath.Join(directory, "*"))) {
		content = append(content, protocoltest.Require(os.ReadFile(path))...)
	}
	return content
}
