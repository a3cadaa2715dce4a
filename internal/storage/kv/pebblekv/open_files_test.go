package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func buildRowValue(index uint32) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, index), 2<<10)
}

func openStoreWithBlobFiles(t testing.TB, fileCount, rowsPerFile uint32) *Store {
	store := writeBlobFiles(t, t.TempDir(), fileCount, rowsPerFile)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// writeBlobFiles returns an open store. It flushes after every rowsPerFile rows, and each flush writes one blob file.
func writeBlobFiles(t testing.TB, directory string, fileCount, rowsPerFile uint32) *Store {
	store, err := Open(directory, Options{Profile: ProfileLarge})
	if err != nil {
		t.Fatal(err)
	}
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

// setDescriptorLimit sets the soft RLIMIT_NOFILE until the test ends.
func setDescriptorLimit(t *testing.T, limit uint64) {
	var previous syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous); err != nil {
		t.Fatal(err)
	}
	if previous.Max < limit {
		t.Skipf("the hard limit on open files is %d, expected at least %d", previous.Max, limit)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: previous.Max}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous) })
}

// readManyBlobFiles returns a store of which it has read more than baseOpenFileCount files.
func readManyBlobFiles(t *testing.T) *Store {
	const fileCount = 160
	store := openStoreWithBlobFiles(t, fileCount, 1)
	for index := range uint32(fileCount) {
		value, err := store.Get(binary.BigEndian.AppendUint32(nil, index))
		if err != nil || !bytes.Equal(value, buildRowValue(index)) {
			t.Fatalf("row %d differs from the written value, or its read failed: %v", index, err)
		}
	}
	metrics := store.db.Metrics()
	if metrics.BlobFiles.LiveCount <= baseOpenFileCount {
		t.Fatalf("the store has %d blob files, expected more than %d", metrics.BlobFiles.LiveCount, baseOpenFileCount)
	}
	return store
}

func TestStoreReopensNoFileUnderAHighDescriptorLimit(t *testing.T) {
	setDescriptorLimit(t, minLimitForExtraFiles)
	metrics := readManyBlobFiles(t).db.Metrics()
	if openCount := uint64(metrics.FileCache.BlobFileCount); openCount < metrics.BlobFiles.LiveCount {
		t.Errorf("%d blob files are open, expected all %d", openCount, metrics.BlobFiles.LiveCount)
	}
}

func TestOpenFilesDoNotGrowWithTheStore(t *testing.T) {
	setDescriptorLimit(t, 1024)
	store := readManyBlobFiles(t)
	// Pebble closes the evicted files in the background.
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		cache := store.db.Metrics().FileCache
		openCount := cache.TableCount + cache.BlobFileCount
		if openCount <= baseOpenFileCount {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d files are open, expected at most %d", openCount, baseOpenFileCount)
		}
	}
}

// Allocations stand in for the CPU time.
func TestKnownIssueOpeningAStoreGrowsWithItsFiles(t *testing.T) {
	countAllocations := func(fileCount uint32) float64 {
		directory := t.TempDir()
		if err := writeBlobFiles(t, directory, fileCount, 1).Close(); err != nil {
			t.Fatal(err)
		}
		return testing.AllocsPerRun(1, func() {
			store, err := Open(directory, Options{Profile: ProfileLarge})
			if err == nil {
				err = store.Close()
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
	knownissue.Bug{Name: "restart grows with the files"}.ExpectFailure(t, func() error {
		if small, large := countAllocations(16), countAllocations(160); large > 1.5*small {
			return fmt.Errorf("opening 160 blob files takes %.0f allocations, expected at most 1.5 times the %.0f of 16",
				large, small)
		}
		return nil
	})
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
