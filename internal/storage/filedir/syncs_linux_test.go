package filedir

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio/fileiotest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func TestEachDurableChangeIsSynced(t *testing.T) {
	parent := t.TempDir()
	directory := NewOSDirectory(filepath.Join(parent, "log"))
	defer directory.Close()
	syncs := fileiotest.RecordSyncs(t, parent, func() error {
		return errors.Join(directory.WriteFile("file", 0, []byte("ab"), kv.Sync),
			directory.WriteFile("file", 2, []byte("cd"), kv.NoSync), directory.WriteFile("file", 4, []byte("ef"), kv.Sync),
			directory.TruncateFile("file", 1), directory.RemoveFile("file"))
	})
	expected := []string{"./: log", "log/file: 2 bytes", "log/: file", "log/file: 6 bytes", "log/file: 1 bytes",
		"log/: file", "log/:"}
	if !slices.Equal(syncs, expected) {
		t.Errorf("the syncs are %q, expected %q", syncs, expected)
	}
}
