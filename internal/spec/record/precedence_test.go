package record

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

// proveBranchEntry returns an entry of a ledger whose entries from forkIndex on are specific to branch,
// except for those at sharedIndices.
func proveBranchEntry(
	t *testing.T, branch string, forkIndex, size, index int64, sharedIndices ...int64,
) *CertifiedEntry {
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
		if entryIndex >= forkIndex && !slices.Contains(sharedIndices, entryIndex) {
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
	return &CertifiedEntry{Index: uint64(index), Entry: entries[index], Proof: NewProof(proof),
		Checkpoint: Checkpoint{Size: uint64(size)}}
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

// A reinstated record can have the same index on two branches. If its abandoned copy preceded the current branch, a
// chain of proofs would place that copy's predecessors there too.
func TestEqualEntryOfAnotherBranchDoesNotPrecede(t *testing.T) {
	const size = 18
	for laterIndex := range int64(size) {
		for index := range laterIndex {
			for forkIndex := range index {
				later := proveBranchEntry(t, "a", forkIndex, size, laterIndex, index)
				for checkpointSize := index + 1; checkpointSize < 2*size; checkpointSize++ {
					if proveBranchEntry(t, "b", forkIndex, checkpointSize, index, index).PrecedesOnBranch(later) {
						t.Fatalf("entry %d of %d precedes entry %d despite a fork at %d", index, checkpointSize, laterIndex, forkIndex)
					}
				}
				if !proveBranchEntry(t, "a", forkIndex, laterIndex, index, index).PrecedesOnBranch(later) {
					t.Fatalf("entry %d of %d does not precede the next entry of its branch", index, laterIndex)
				}
			}
		}
	}
}
