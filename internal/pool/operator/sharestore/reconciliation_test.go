package sharestore

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestReconciliationContinuesAfterARestartAndDropsNoShare(t *testing.T) {
	const keyCount = sweepPageSize + 2
	database := kvtest.NewMemory()
	store := protocoltest.Require(Open(database, Owner{}))
	update := func(change func(*Transaction) error) { protocoltest.Require(0, store.Update(change)) }
	putEntry := func(number int, generation uint32) {
		update(func(t *Transaction) error {
			return t.PutEntry(&Entry{PublicKey: fmt.Append(nil, number), Generation: generation,
				sealedShare: make([]byte, sealedSize)}, nil)
		})
	}
	requireCounts := func(expectedStored, expectedUnrecorded uint64) {
		t.Helper()
		var unrecorded uint64
		err := store.ScanUnrecorded(nil, func(*Entry) error { unrecorded++; return nil })
		if stored := store.ListEpochUsage()[0].EntryCounts[StateStored]; err != nil || stored != expectedStored ||
			unrecorded != expectedUnrecorded {
			t.Fatalf("%d shares are stored and %d unrecorded, expected %d and %d; error %v", stored, unrecorded, expectedStored,
				expectedUnrecorded, err)
		}
	}
	for number := range keyCount {
		putEntry(number, 6)
	}
	update(func(t *Transaction) error { t.StartReconciliation(); return nil })
	putEntry(0, 0) // The ledger has lost this key's reshares.
	putEntry(1, 0)
	store = protocoltest.Require(Open(database, Owner{}))
	putEntry(1, 6)
	for start := []byte(nil); store.IsReconciling(); {
		start = protocoltest.Require(store.SweepUnmarked(start))
	}
	requireCounts(2, keyCount-1)

	// A later reshare shows that the ledger's generation was usable, to its members and to others.
	putEntry(0, 1)
	for _, ledgerIndex := range []uint64{5, 5} {
		update(func(t *Transaction) error { return t.SetRecordedIndex([]byte("2"), ledgerIndex) })
	}
	requireCounts(2, keyCount-2)
	update(func(t *Transaction) error { return t.SetRecordedIndex([]byte("2"), 6) })
	requireCounts(2, keyCount-3)
}
