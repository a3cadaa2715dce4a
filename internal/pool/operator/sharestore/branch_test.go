package sharestore

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

type branchFixture struct {
	*testing.T
	*Store
}

const branchKeyCount = detachPageSize + 2

func newBranchFixture(t *testing.T, database *kvtest.Memory) branchFixture {
	return branchFixture{t, protocoltest.Require(Open(database, Owner{}))}
}

func (f branchFixture) commitChange(change func(*Transaction) error) {
	protocoltest.Require(0, f.Update(change))
}

// putEntry stores an outcome of the key with number, and moves the cursor.
func (f branchFixture) putEntry(number int, generation uint32, cursor uint64) {
	f.commitChange(func(t *Transaction) error {
		t.Progress.Cursor = cursor
		return t.PutEntry(&Entry{PublicKey: fmt.Append(nil, number), Generation: generation,
			sealedShare: make([]byte, sealedSize)}, nil)
	})
}

func (f branchFixture) requireCounts(expectedStored, expectedUnrecorded uint64) {
	f.Helper()
	var stored, unrecorded uint64
	for _, usage := range f.ListEpochUsage() {
		stored += usage.EntryCounts[StateStored]
	}
	err := f.ScanUnrecorded(nil, func(*Entry) error { unrecorded++; return nil })
	if err != nil || stored != expectedStored || unrecorded != expectedUnrecorded {
		f.Fatalf("%d shares are stored and %d unrecorded, expected %d and %d; error %v", stored, unrecorded, expectedStored,
			expectedUnrecorded, err)
	}
}

func newFullDatabase(t *testing.T) *kvtest.Memory {
	database := kvtest.NewMemory()
	f := newBranchFixture(t, database)
	for number := range branchKeyCount {
		f.putEntry(number, 6, 100)
	}
	return database
}

func TestBranchSwitchContinuesAfterARestartAndDropsNoShare(t *testing.T) {
	full := newFullDatabase(t)
	for successCount := 1; successCount <= 4; successCount++ {
		database := full.Clone()
		f := newBranchFixture(t, database)
		database.FailAfter(successCount)
		if err := f.SwitchBranch(5, func(*Transaction) {}); (err == nil) != (successCount == 4) {
			t.Fatalf("the switch returns %v after %d writes", err, successCount)
		}
		f = newBranchFixture(t, database.Crash(successCount))
		f.requireCounts(0, branchKeyCount)
		f.putEntry(0, 0, 1) // The ledger has lost this key's reshares.
		f.putEntry(1, 0, 2)
		f.putEntry(1, 6, 3) // This can be another sharing.
		f.putEntry(0, 1, 5)
		f.requireCounts(2, branchKeyCount)

		// Only a reshare after the recovery shows that the ledger's generation was usable.
		f.commitChange(func(t *Transaction) error { return t.SetBaseline([]byte("2"), 1) })
		f.commitChange(func(t *Transaction) error { return t.DeleteIfReshared([]byte("2"), 5) })
		f.requireCounts(2, branchKeyCount)
		f.commitChange(func(t *Transaction) error { return t.DeleteIfReshared([]byte("2"), 6) })
		f.requireCounts(2, branchKeyCount-1)
	}
}

func TestOpenFinishesTheReconciliationOfAnEarlierRelease(t *testing.T) {
	database := newFullDatabase(t)
	batch := database.NewBatch()
	batch.Set([]byte("c"), []byte{1})
	batch.Set([]byte("c7"), []byte{1}) // The replay has written this key.
	protocoltest.Require(0, batch.Commit(kv.Sync))
	for range 2 {
		newBranchFixture(t, database).requireCounts(1, branchKeyCount-1)
	}
}
