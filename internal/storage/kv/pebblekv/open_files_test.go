package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func buildRowValue(index uint32) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, index), 2<<10)
}

// openStoreWithBlobFiles flushes after every rowsPerFile rows, and each flush writes one blob file.
func openStoreWithBlobFiles(t testing.TB, fileCount, rowsPerFile uint32) *Store {
	store, err := Open(t.TempDir(), Options{Profile: ProfileLarge})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	for index := range fileCount * rowsPerFile {
		batch := store.NewBatch()
		batch.Set(binary.BigEndian.AppendUint32(nil, index), buildRowValue(index))
		err = errors.Join(err, batch.Commit(kv.NoSync))
		if (index+1)%rowsPerFile == 0 {
			err = errors.Join(err, store.db.Flush())
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestOpenFilesDoNotGrowWithTheStore(t *testing.T) {
	const fileCount = 160
	store := openStoreWithBlobFiles(t, fileCount, 1)
	for index := range uint32(fileCount) {
		value, err := store.Get(binary.BigEndian.AppendUint32(nil, index))
		if err != nil || !bytes.Equal(value, buildRowValue(index)) {
			t.Fatalf("row %d differs from the written value, or its read failed: %v", index, err)
		}
	}
	metrics := store.db.Metrics()
	if metrics.BlobFiles.LiveCount <= maxOpenFileCount {
		t.Fatalf("the store has %d blob files, expected more than %d", metrics.BlobFiles.LiveCount, maxOpenFileCount)
	}
	// Pebble closes the evicted files in the background.
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		cache := store.db.Metrics().FileCache
		openCount := cache.TableCount + cache.BlobFileCount
		if openCount <= maxOpenFileCount {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d files are open, expected at most %d", openCount, maxOpenFileCount)
		}
	}
}

// BenchmarkReadAcrossBlobFiles reads uniformly from as many files as a ledger of a million keys has.
func BenchmarkReadAcrossBlobFiles(b *testing.B) {
	const fileCount, rowsPerFile = 500, 200
	store := openStoreWithBlobFiles(b, fileCount, rowsPerFile)
	for b.Loop() {
		if _, err := store.Get(binary.BigEndian.AppendUint32(nil, rand.Uint32N(fileCount*rowsPerFile))); err != nil {
			b.Fatal(err)
		}
	}
}
