package writeback

import (
	"encoding/binary"
	"errors"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// The tests of package kv compare the reads with a model.

var counterKey = []byte{0xff}

// commitRow adds the row with index, and sets the counter to the number of rows.
func commitRow(store kv.Store, index uint32, size int) error {
	batch := store.NewBatch()
	batch.Set(binary.BigEndian.AppendUint32(nil, index), make([]byte, size))
	batch.Set(counterKey, binary.BigEndian.AppendUint32(nil, index+1))
	return batch.Commit(kv.NoSync)
}

// countRows requires that reader holds a prefix of the commits.
func countRows(t *testing.T, reader kv.Reader) (rowCount uint32) {
	var counter uint32
	if err := reader.Scan(nil, nil, func(key, value []byte) (bool, error) {
		if len(key) == len(counterKey) {
			counter = binary.BigEndian.Uint32(value)
		} else {
			rowCount++
		}
		return true, nil
	}); err != nil || counter != rowCount {
		t.Errorf("the scan has %d rows, the counter %d and the error %v", rowCount, counter, err)
	}
	return rowCount
}

func TestPowerLossKeepsAPrefixWithEverySyncedCommit(t *testing.T) {
	const syncedCount, rowCount = 30, 200
	base := kvtest.NewMemory()
	store := New(base)
	for index := range uint32(rowCount) {
		err := commitRow(store, index, flushSize/20)
		if index+1 == syncedCount {
			err = errors.Join(err, store.Sync())
		}
		if err != nil {
			t.Fatal(err)
		}
		store.flusher.Wait()
	}
	if count := base.CountUnsynced(); count == 0 || count > rowCount/10 {
		t.Errorf("the base has %d unsynced commits, expected one per flushSize", count)
	}
	for keptCount := range base.CountUnsynced() + 1 {
		if count := countRows(t, base.Crash(keptCount)); count < syncedCount {
			t.Errorf("Crash(%d) keeps %d rows, expected at least %d", keptCount, count, syncedCount)
		}
	}
}

func TestScansSeeWholeCommitsDuringFlushes(t *testing.T) {
	const rowCount = 500
	base := kvtest.NewMemory()
	store := New(base)
	var readers sync.WaitGroup
	for index := range uint32(rowCount) {
		if err := commitRow(store, index, flushSize/4); err != nil {
			t.Fatal(err)
		}
		readers.Go(func() {
			if count := countRows(t, store); count <= index {
				t.Errorf("a scan after commit %d has %d rows", index, count)
			}
		})
	}
	readers.Wait()
	if err := store.Close(); err != nil || countRows(t, base) != rowCount {
		t.Errorf("Close returned %v and left %d rows, expected %d", err, countRows(t, base), rowCount)
	}
}

func TestFailedFlushFailsEveryLaterWrite(t *testing.T) {
	base := kvtest.NewMemory()
	store := New(base)
	base.FailAfter(0)
	if err := commitRow(store, 0, flushSize); err != nil {
		t.Fatal(err)
	}
	store.flusher.Wait()
	base.FailAfter(100)
	results := map[string]error{"Commit": commitRow(store, 1, 1), "Sync": store.Sync(), "Close": store.Close()}
	for name, err := range results {
		if !errors.Is(err, kvtest.ErrWriteFailed) {
			t.Errorf("%s returned %v, expected %v", name, err, kvtest.ErrWriteFailed)
		}
	}
	if count := countRows(t, base); count != 0 {
		t.Errorf("the base has %d rows, expected none after the lost commit", count)
	}
}

func TestCommitWaitsOnceTheQueueIsFull(t *testing.T) {
	base := kvtest.NewMemory()
	store := New(base)
	store.isFlushScheduled = true // No goroutine starts.
	if err := commitRow(store, 0, maxQueuedSize); err != nil || countRows(t, base) != 1 {
		t.Errorf("the commit returned %v before it had reached the base", err)
	}
}
