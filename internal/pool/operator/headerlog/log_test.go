package headerlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir/filedirtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

type countingDirectory struct {
	filedir.Directory
	syncCount int
}

func (d *countingDirectory) WriteFile(name string, offset int64, data []byte, durability kv.Durability) error {
	if durability == kv.Sync {
		d.syncCount++
	}
	return d.Directory.WriteFile(name, offset, data, durability)
}

type fixture struct {
	*Log
	loop      eventloop.Virtual
	directory countingDirectory
	failure   error
	// restored holds the session numbers of the entries that Open has returned.
	restored []int
}

func buildEntry(session int) *Entry {
	entry := &Entry{Context: protocol.Digest{byte(session >> 8), byte(session)}}
	for dealer := range protocol.Index(31) {
		entry.Headers = append(entry.Headers,
			protocol.Header{Dealer: dealer + 1, Constant: make([]byte, 33), BodyDigest: entry.Context})
	}
	return entry
}

// openFixture requires that each restored entry is intact.
func openFixture(t *testing.T, directory filedir.Directory) *fixture {
	t.Helper()
	f := &fixture{directory: countingDirectory{Directory: directory}}
	log, entries, err := Open(&f.directory, &f.loop, func(err error) { f.failure = err })
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		session := int(entry.Context[0])<<8 | int(entry.Context[1])
		if !bytes.Equal(wire.Encode(entry), wire.Encode(buildEntry(session))) {
			t.Fatalf("the entry of session %d has changed", session)
		}
		f.restored = append(f.restored, session)
	}
	f.Log = log
	return f
}

func (f *fixture) putSession(session int, delay time.Duration) {
	f.PutEntry(buildEntry(session))
	f.loop.Advance(delay)
}

func requireSessions(t *testing.T, disk *kvtest.Memory, expected ...int) {
	t.Helper()
	if restored := openFixture(t, filedirtest.NewDirectory(disk)).restored; !slices.Equal(restored, expected) {
		t.Fatalf("the log holds the sessions %v, expected %v", restored, expected)
	}
}

func TestEntryIsWrittenAtOnceAndSyncedWithinTheInterval(t *testing.T) {
	disk := kvtest.NewMemory()
	f := openFixture(t, filedirtest.NewDirectory(disk))
	f.putSession(1, 0)
	requireSessions(t, disk.CloneDurable(), 1)
	f.putSession(2, 0)
	requireSessions(t, disk.Clone(), 1, 2)
	f.loop.Advance(SyncInterval)
	requireSessions(t, disk.CloneDurable(), 1, 2)
	f.loop.Advance(SyncInterval)
	f.DeleteEntry(buildEntry(1).Context)
	f.putSession(3, 0)
	requireSessions(t, disk.CloneDurable(), 2, 3)
	f.DeleteEntry(buildEntry(3).Context)
	f.loop.Advance(deletionDelay + SyncInterval)
	requireSessions(t, disk.CloneDurable(), 2)
}

func TestBusyLogHasFewSyncsAndABoundedSize(t *testing.T) {
	const sessionCount, openCount, gap = 2000, 20, 10 * time.Millisecond
	directory := filedirtest.NewDirectory(kvtest.NewMemory())
	f := openFixture(t, directory)
	for session := range sessionCount {
		f.DeleteEntry(buildEntry(session - openCount).Context)
		f.putSession(session, gap)
	}
	if limit := int(sessionCount*gap/SyncInterval) * 11 / 10; f.directory.syncCount > limit {
		t.Errorf("the log has made %d syncs, expected at most %d", f.directory.syncCount, limit)
	}
	sizes := protocoltest.Require(directory.ListFiles())
	if size := sizes[formatFileName(f.sequences[0])]; len(sizes) != 1 || size > minCompactionSize {
		t.Errorf("the files have the sizes %v, expected one of at most %d", sizes, minCompactionSize)
	}
	restored := openFixture(t, directory).restored
	if len(restored) != openCount || restored[0] != sessionCount-openCount {
		t.Errorf("the log holds the sessions %v, expected the last %d", restored, openCount)
	}
}

// Each process starts with a compaction, and the disk fails at a random sector.
func TestPowerLossesKeepEverySyncedEntry(t *testing.T) {
	for seed := range uint64(50) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), kvtest.NewMemory()
		var required []int
		for session := 0; session < 40; {
			f := openFixture(t, filedirtest.NewDirectory(disk))
			for _, expected := range required {
				if !slices.Contains(f.restored, expected) {
					t.Fatalf("seed %d: the log holds %v, and lacks the synced session %d", seed, f.restored, expected)
				}
			}
			disk.FailAfter(random.IntN(120))
			for ; f.failure == nil; session++ {
				if len(required) > 4 {
					index := random.IntN(len(required))
					f.DeleteEntry(buildEntry(required[index]).Context)
					required = slices.Delete(required, index, index+1)
				}
				delay := time.Duration(random.IntN(2)) * SyncInterval
				if f.putSession(session, delay); f.failure == nil && delay > 0 {
					required = append(required, session)
				}
			}
			if !errors.Is(f.failure, kvtest.ErrWriteFailed) {
				t.Fatal(f.failure)
			}
			disk = disk.Crash(random.IntN(disk.CountUnsynced() + 1))
		}
	}
}

func TestDamageLosesOnlyTheEntriesThatItTouches(t *testing.T) {
	const sessionCount, sectorSize = 4, 512
	frameSize := len(encodeFrame(buildEntry(0)))
	for offset := 0; offset < sessionCount*frameSize; offset += sectorSize {
		directory := filedir.NewOSDirectory(t.TempDir())
		f := openFixture(t, directory)
		var expected []int
		for session := range sessionCount {
			if f.putSession(session, 0); offset+sectorSize <= session*frameSize || offset >= (session+1)*frameSize {
				expected = append(expected, session)
			}
		}
		err := directory.WriteFile(formatFileName(1), int64(offset), bytes.Repeat([]byte{0xa5}, sectorSize), kv.NoSync)
		if restored := openFixture(t, directory).restored; err != nil || !slices.Equal(restored, expected) {
			t.Errorf("after damage at offset %d, the log holds %v, expected %v; the error is %v", offset, restored,
				expected, err)
		}
		directory.Close()
	}
}

func TestStalledDiskQueuesBoundedBytes(t *testing.T) {
	disk := kvtest.NewMemory()
	f := openFixture(t, filedirtest.NewDirectory(disk))
	const sessionCount = 2000
	for session := range sessionCount { // The virtual loop runs no offloaded work until it advances.
		f.DeleteEntry(buildEntry(session - 1).Context)
		if f.PutEntry(buildEntry(session)); len(f.queued) > minCompactionSize {
			t.Fatalf("%d bytes are queued, expected at most %d", len(f.queued), minCompactionSize)
		}
	}
	f.loop.Advance(0)
	requireSessions(t, disk.CloneDurable(), sessionCount-1)
}

func FuzzIterateEntries(f *testing.F) {
	f.Add(encodeFrame(buildEntry(1)))
	f.Fuzz(func(t *testing.T, content []byte) {
		for entry := range iterateEntries(content) {
			if !bytes.Contains(content, encodeFrame(entry)) {
				t.Errorf("the entry with context %v has no frame in the input", entry.Context)
			}
		}
	})
}

func TestSyncStartsOneIntervalAfterTheOldestUnsyncedEntry(t *testing.T) {
	disk := kvtest.NewMemory()
	f := openFixture(t, filedirtest.NewDirectory(disk))
	f.putSession(1, SyncInterval/2)
	f.putSession(2, SyncInterval*3/4)
	f.putSession(3, SyncInterval/4)
	requireSessions(t, disk.CloneDurable(), 1, 2, 3)
	if f.directory.syncCount != 2 {
		t.Errorf("the log has made %d syncs, expected 2", f.directory.syncCount)
	}
}
