package pebblekv

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

var testKeys = []string{"a", "b", "c", "d"}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createFlushedStore leaves the last key in the write-ahead log, and each other key in its own table.
func createFlushedStore(t *testing.T) (manifestPath string, manifest []byte) {
	directory := t.TempDir()
	store, err := Open(directory, Options{})
	requireNoError(t, err)
	for _, key := range testKeys {
		batch := store.NewBatch()
		batch.Set([]byte(key), nil)
		requireNoError(t, errors.Join(store.db.Flush(), batch.Commit(kv.Sync)))
	}
	requireNoError(t, store.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "MANIFEST-*"))
	requireNoError(t, err)
	manifest, err = os.ReadFile(slices.Max(paths))
	requireNoError(t, err)
	return slices.Max(paths), manifest
}

// openWithManifest opens a copy of a store with other manifest content. If that succeeds, it must hold every key.
func openWithManifest(t *testing.T, manifestPath string, manifest []byte) error {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(manifestPath))))
	requireNoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(manifestPath)), manifest, 0o600))
	store, err := Open(directory, Options{})
	if err != nil {
		return err
	}
	for _, key := range testKeys {
		if _, err := store.Get([]byte(key)); err != nil {
			t.Errorf("the store opened without key %q: %v", key, err)
		}
	}
	return store.Close()
}

func TestCorruptManifestNeverHidesCommits(t *testing.T) {
	path, manifest := createFlushedStore(t)
	for offset := range manifest {
		flipped := slices.Clone(manifest)
		flipped[offset] ^= 1 << (offset % 8)
		if openWithManifest(t, path, flipped) == nil || openWithManifest(t, path, manifest[:offset]) == nil {
			t.Errorf("a manifest that is changed or truncated at offset %d of %d was accepted", offset, len(manifest))
		}
	}
}

func TestTornManifestWriteIsTolerated(t *testing.T) {
	path, manifest := createFlushedStore(t)
	requireNoError(t, openWithManifest(t, path, append(manifest, manifest[:12]...)))
}
