package record

import (
	"fmt"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

// proveBranchEntry returns an entry of a ledger whose entries from forkIndex on are specific to branch.
func proveBranchEntry(t *testing.T, branch string, forkIndex, size, index int64) *CertifiedEntry {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indices []int64) (hashes []tlog.Hash, _ error) {
		for _, storedIndex := range indices {
			hashes = append(hashes, stored[storedIndex])
		}
		return hashes, nil
	})
	var entries [][]byte
	for entryIndex := range size {
		entry := fmt.Append(nil, entryIndex)
		if entryIndex >= forkIndex {
			entry = append(entry, branch...)
		}
		hashes, err := tlog.StoredHashes(entryIndex, entry, reader)
		if err != nil {
			t.Fatal(err)
		}
		entries, stored = append(entries, entry), append(stored, hashes...)
	}
	proof, err := tlog.ProveRecord(size, index, reader)
	if err != nil {
		t.Fatal(err)
	}
	return &CertifiedEntry{Index: uint64(index), Entry: entries[index], Proof: NewProof(proof)}
}

func TestEntryPrecedesOnlyTheLaterEntriesOfItsBranch(t *testing.T) {
	const size = 21
	for laterIndex := range int64(size) {
		for index := range int64(size) {
			later := proveBranchEntry(t, "a", index, size, laterIndex)
			for checkpointSize := index + 1; checkpointSize < 2*size; checkpointSize++ {
				if proveBranchEntry(t, "b", index, checkpointSize, index).PrecedesOnBranch(later) {
					t.Fatalf("entry %d of %d precedes entry %d of another branch", index, checkpointSize, laterIndex)
				}
				precedes := proveBranchEntry(t, "a", index, checkpointSize, index).PrecedesOnBranch(later)
				if checkpointSize > laterIndex && precedes != (index < laterIndex) {
					t.Fatalf("the result for entry %d of %d and entry %d is %t", index, checkpointSize, laterIndex, precedes)
				}
			}
		}
	}
}
