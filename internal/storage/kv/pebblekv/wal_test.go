package pebblekv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func encodeRowKey(index uint32) []byte { return binary.BigEndian.AppendUint32(nil, index) }

// appendRows commits each of the rows in [start, end) with a sync.
func appendRows(t *testing.T, store *Store, start, end uint32) {
	t.Helper()
	for index := start; index < end; index++ {
		batch := store.NewBatch()
		batch.Set(encodeRowKey(index), buildRowValue(index))
		requireNoError(t, batch.Commit(kv.Sync))
	}
}

// countRows returns an error unless the rows have consecutive indices from zero.
func countRows(reader kv.Reader) (rowCount uint32, err error) {
	err = reader.Scan(nil, nil, func(key, _ []byte) (bool, error) {
		if !bytes.Equal(key, encodeRowKey(rowCount)) {
			return false, fmt.Errorf("row %x follows %d rows", key, rowCount)
		}
		rowCount++
		return true, nil
	})
	return rowCount, err
}

func listFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(t, err)
	return paths
}

func copyStore(t *testing.T, source string) string {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

// createStoreWithThreeWALs calls prepare after 10 rows. The other rows fill memtables of growing
// sizes, whose total stays below the threshold of a flush.
func createStoreWithThreeWALs(t *testing.T, prepare func(directory string, store *Store) *Store) string {
	directory := t.TempDir()
	store, err := Open(directory, Options{Profile: ProfileLarge})
	requireNoError(t, err)
	appendRows(t, store, 0, 10)
	store = prepare(directory, store)
	rowCount := uint32(10)
	for ; store.db.Metrics().WAL.Files < 3; rowCount++ {
		appendRows(t, store, rowCount, rowCount+1)
	}
	appendRows(t, store, rowCount, rowCount+2)
	requireNoError(t, store.Close())
	return directory
}

var walDamages = map[string]func(path string, content []byte) error{
	"missing": func(path string, _ []byte) error { return os.Remove(path) },
	"emptied": func(path string, _ []byte) error { return os.Truncate(path, 0) },
	"truncated after a record": func(path string, content []byte) error {
		const headerSize = 19
		return os.Truncate(path, headerSize+int64(binary.LittleEndian.Uint16(content[4:])))
	},
	"truncated in a record": func(path string, _ []byte) error { return os.Truncate(path, 100) },
	"next log number in a header": func(path string, content []byte) error {
		content[7]++
		return os.WriteFile(path, content, 0o600)
	},
	"one bit": func(path string, content []byte) error {
		content[100] ^= 1
		return os.WriteFile(path, content, 0o600)
	},
}

func TestDamagedWALIsRefused(t *testing.T) {
	preparations := map[string]func(string, *Store) *Store{
		"new store": func(_ string, store *Store) *Store { return store },
		"after a flush": func(_ string, store *Store) *Store {
			requireNoError(t, store.db.Flush())
			return store
		},
		"after a restart": func(directory string, store *Store) *Store {
			requireNoError(t, store.Close())
			store, err := Open(directory, Options{Profile: ProfileLarge})
			requireNoError(t, err)
			return store
		},
	}
	for name, prepare := range preparations {
		source := createStoreWithThreeWALs(t, prepare)
		paths := listFiles(t, source, "*.log")
		for index, path := range paths[len(paths)-3:] {
			for damageName, damage := range walDamages {
				t.Run(fmt.Sprintf("%s/WAL %d/%s", name, index, damageName), func(t *testing.T) {
					directory := copyStore(t, source)
					if index < 2 { // Earlier releases wrote no checksum, and a gap must be detected without it.
						requireNoError(t, os.RemoveAll(filepath.Join(directory, "wal-checksum.json")))
					}
					content, err := os.ReadFile(path)
					requireNoError(t, errors.Join(err, damage(filepath.Join(directory, filepath.Base(path)), content)))
					expectedText := filepath.Base(path)
					if damageName == "missing" {
						expectedText = ".log"
					}
					requireRefusal(t, directory, expectedText)
				})
			}
		}
	}
}

func requireRefusal(t *testing.T, directory, expectedText string) {
	t.Helper()
	store, err := Open(directory, Options{Profile: ProfileLarge})
	if err == nil {
		rowCount, scanErr := countRows(store)
		t.Fatalf("the store opened with %d rows and error %v", rowCount, errors.Join(scanErr, store.Close()))
	}
	if !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error %q lacks %q", err, expectedText)
	}
}

func TestMissingManifestMarkerIsRefused(t *testing.T) {
	manifestPath, _ := createFlushedStore(t)
	directory := filepath.Dir(manifestPath)
	requireNoError(t, os.Remove(listFiles(t, directory, "marker.manifest.*")[0]))
	requireRefusal(t, directory, "marker.manifest")
}

// Earlier releases open Pebble without walChecksumFS.
func TestStoreOpensAfterADowngrade(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory, Options{})
	requireNoError(t, err)
	appendRows(t, store, 0, 3)
	requireNoError(t, store.Close())
	db, err := pebble.Open(directory, buildQuietSettings(vfs.Default))
	requireNoError(t, err)
	requireNoError(t, errors.Join(db.Set(encodeRowKey(3), nil, pebble.Sync), db.Close()))
	store, err = Open(directory, Options{})
	requireNoError(t, err)
	defer store.Close()
	if rowCount, err := countRows(store); rowCount != 4 || err != nil {
		t.Fatalf("the store has %d rows and error %v, expected 4 rows", rowCount, err)
	}
}

func buildQuietSettings(fileSystem vfs.FS) *pebble.Options {
	settings := buildPebbleSettings(ProfileLog) // It has blob files.
	settings.FS, settings.Logger = fileSystem, pebbleLogger{logger: slog.Default()}
	return settings
}

// crashImage is a disk after a crash, and the number of rows that were acknowledged as synced.
type crashImage struct {
	disk           *vfs.MemFS
	syncedRowCount uint32
	// buffersTables adds tableBufferFS.
	buffersTables bool
	// skipsChecksumSync adds unsyncedChecksumFS.
	skipsChecksumSync bool
}

// unsyncedChecksumFS never syncs the WAL's checksum, like a replica of release 0.5.0.
type unsyncedChecksumFS struct{ vfs.FS }

func (f unsyncedChecksumFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err == nil && f.PathBase(name) == walChecksumFileName {
		return unsyncedFile{file}, nil
	}
	return file, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) SyncData() error { return nil }

// splitReuseFS avoids MemFS.ReuseForWrite, which takes a read lock twice and so can deadlock with CrashClone.
type splitReuseFS struct{ vfs.FS }

func (f splitReuseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// collectCrashImages appends rowCount rows to the store in image. Before each write operation, it
// simulates a crash that keeps none, half or all of the unsynced data.
func collectCrashImages(t *testing.T, image crashImage, rowCount uint32, random *rand.Rand) (images []crashImage) {
	var mutex sync.Mutex
	var syncedRowCount atomic.Uint32
	syncedRowCount.Store(image.syncedRowCount)
	crashRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	crashingDisk := errorfs.Wrap(image.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "marker.manifest") {
			// wrapManifest, which needs a real disk, has synced the directory at this point.
			directory, err := image.disk.OpenDir("/")
			if err != nil {
				return err
			}
			if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
				return err
			}
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			count := syncedRowCount.Load()
			images = append(images, crashImage{image.disk.CrashClone(
				vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashRandom.IntN(3), RNG: crashRandom}), count,
				image.buffersTables, image.skipsChecksumSync})
		}
		return nil
	}))
	settings := buildQuietSettings(walChecksumFS{splitReuseFS{crashingDisk}})
	if image.skipsChecksumSync {
		settings.FS = walChecksumFS{unsyncedChecksumFS{splitReuseFS{crashingDisk}}}
	}
	if settings.MemTableSize = 64 << 10; image.buffersTables {
		settings.FS = tableBufferFS{settings.FS}
	}
	db, err := openDatabase("/", settings)
	requireNoError(t, err)
	start, err := countRows(pebbleReader{source: db})
	if err != nil || start < image.syncedRowCount {
		t.Fatalf("the store has %d rows and error %v, expected at least %d rows", start, err, image.syncedRowCount)
	}
	for index := start; index < start+rowCount; index++ {
		// Pebble does not copy a batch of over half a memtable into one.
		value := make([]byte, []int{10, 3000, 9000, 40_000}[random.IntN(4)])
		requireNoError(t, db.Set(encodeRowKey(index), value, pebble.NoSync))
		if random.IntN(2) == 0 {
			requireNoError(t, db.LogData(nil, pebble.Sync))
			syncedRowCount.Store(index + 1)
		}
	}
	requireNoError(t, db.Close())
	return images
}

func TestStoreOpensAfterACrashAtAnyOperation(t *testing.T) { openCrashImages(t, false) }

func TestStoreWithUnsyncedChecksumOpensAfterACrashAtAnyOperation(t *testing.T) {
	openCrashImages(t, true)
}

func openCrashImages(t *testing.T, skipsChecksumSync bool) {
	random := rand.New(rand.NewPCG(1, 2))
	images := collectCrashImages(t, crashImage{disk: vfs.NewCrashableMem(), skipsChecksumSync: skipsChecksumSync}, 40,
		random)
	if !slices.ContainsFunc(images, func(image crashImage) bool {
		logs, err := wal.Scan(wal.Dir{FS: image.disk, Dirname: "/"})
		return err == nil && len(logs) > 1
	}) {
		t.Fatal("no crash left two WALs")
	}
	// Each image is opened, and so is a random one of the crashes during that recovery, up to three deep.
	for _, image := range images {
		for depth := range 4 {
			image.skipsChecksumSync = skipsChecksumSync && depth%2 == 1 // An upgrade and a rollback.
			nested := collectCrashImages(t, image, random.Uint32N(4), random)
			image = nested[random.IntN(len(nested))]
		}
	}
	t.Logf("opened %d crash images", 4*len(images))
}

func TestBufferedTablesSurviveACrashAtAnyOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, image := range collectCrashImages(t, crashImage{disk: vfs.NewCrashableMem(), buffersTables: true}, 40, random) {
		collectCrashImages(t, image, 0, random)
	}
}

func TestTruncatedWALAfterAPowerLossIsRefusedOrLosesNoSyncedRow(t *testing.T) {
	refusalCount := 0
	for _, image := range collectCrashImages(t, crashImage{disk: vfs.NewCrashableMem()}, 40, rand.New(rand.NewPCG(1, 2))) {
		logs, err := wal.Scan(wal.Dir{FS: image.disk, Dirname: "/"})
		requireNoError(t, err)
		if len(logs) == 0 {
			continue
		}
		_, path := logs[len(logs)-1].SegmentLocation(0)
		content, err := readFile(image.disk, path)
		requireNoError(t, err)
		file, err := image.disk.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(content[:len(content)/2])
		requireNoError(t, errors.Join(err, file.Close()))

		db, err := openDatabase("/", buildQuietSettings(image.disk))
		if err != nil && strings.Contains(err.Error(), filepath.Base(path)) {
			refusalCount++
			continue
		}
		requireNoError(t, err)
		rowCount, err := countRows(pebbleReader{source: db})
		requireNoError(t, errors.Join(err, db.Close()))
		if rowCount < image.syncedRowCount {
			t.Fatalf("the store opened with %d of its %d synced rows", rowCount, image.syncedRowCount)
		}
	}
	if refusalCount == 0 {
		t.Fatal("no truncation removed a synced row")
	}
}
