package log

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Listing is a row of table.Listings. Its fields are those of record.PrunedEntry.
type Listing struct{ ListIndex, SuccessorListIndex uint64 }

// Transcode implements wire.Value.
func (l *Listing) Transcode(c *wire.Codec) {
	wire.Uint(c, &l.ListIndex)
	wire.Uint(c, &l.SuccessorListIndex)
}

// FindListing returns nil unless a record.PruneList names the entry at index. It may reflect entries beyond the log.
func FindListing(rows table.Rows, index uint64) (*Listing, error) {
	listing := new(Listing)
	if found, err := rows.FindRow(table.Listings.NewIndexKey(index), listing); !found || err != nil {
		return nil, err
	}
	return listing, nil
}

// FindKeySummary returns nil unless the Issue at index is pruned or listed, and its successor is not pruned.
func FindKeySummary(rows table.Rows, index uint64) (*record.KeySummary, error) {
	summary := new(record.KeySummary)
	if found, err := rows.FindRow(table.KeySummaries.NewIndexKey(index), summary); !found || err != nil {
		return nil, err
	}
	return summary, nil
}

// ReadPruneList returns the record at an index that a row names.
func ReadPruneList(rows table.Rows, index uint64) (*record.PruneList, error) {
	var decoded record.Record
	key := table.Entries.NewIndexKey(index)
	if err := rows.ReadRow(key, &decoded); err != nil {
		return nil, err
	}
	list, isList := decoded.Body.(*record.PruneList)
	if !isList {
		return nil, table.NewMissingRowError(key)
	}
	return list, nil
}

// FindPrunedEntry returns what replaces the absent entry at index, or nil if that entry was not pruned.
func FindPrunedEntry(rows table.Rows, index uint64) (*record.PrunedEntry, error) {
	// A summary is deleted only after its listing names the successor's list, so it is read first.
	summary, summaryErr := FindKeySummary(rows, index)
	listing, err := FindListing(rows, index)
	if err := cmp.Or(summaryErr, err); err != nil {
		return nil, err
	}
	pruned := new(record.PrunedEntry)
	if listing == nil {
		if found, err := rows.FindRow(table.UnprovedStubs.NewIndexKey(index), pruned); !found || err != nil {
			return nil, err
		}
		return pruned, nil
	}
	list, listErr := ReadPruneList(rows, listing.ListIndex)
	hashes, err := rows.FindValue(table.Hashes.NewIndexKey(index))
	if err := cmp.Or(listErr, err); err != nil {
		return nil, err
	}
	stub := list.FindStub(index)
	if stub == nil || len(hashes) < len(pruned.LeafHash) {
		return nil, table.NewMissingRowError(table.Entries.NewIndexKey(index))
	}
	pruned.Stub, pruned.LeafHash, pruned.ListIndex = *stub, protocol.Digest(hashes), listing.ListIndex
	if pruned.Summary = summary; summary == nil {
		pruned.SuccessorListIndex = listing.SuccessorListIndex
	}
	return pruned, nil
}

func newPrunedError(index uint64) error {
	return fmt.Errorf("ledger index %d: %w", index, table.ErrPruned)
}

// HasEntry reports whether encoded, which may be pruned, has the hash of the entry at index.
func (l *Log) HasEntry(index uint64, encoded []byte) (bool, error) {
	stored, err := l.readSubtreeHash(0, index)
	return stored == NewLeaf(encoded).hash, err
}

// HaveSameHash compares two encoded entries, either of which may be pruned.
func HaveSameHash(a, b []byte) bool { return bytes.Equal(a, b) || NewLeaf(a).hash == NewLeaf(b).hash }

// ProvedList is an encoded record.PruneList with its inclusion proof.
type ProvedList struct {
	Index uint64
	Entry []byte
	Proof record.Proof
}

// ProvedLists holds the lists that prove the pruned entries of a segment.
type ProvedLists []ProvedList

// Transcode implements wire.Value.
func (p *ProvedLists) Transcode(c *wire.Codec) {
	wire.ListFunc(c, (*[]ProvedList)(p), 2*MaxSegmentLength, func(list *ProvedList, c *wire.Codec) {
		wire.Uint(c, &list.Index)
		c.Bytes(&list.Entry, record.MaxRecordSize)
		c.Bytes((*[]byte)(&list.Proof), record.MaxProofSize)
	})
}

// ListProvingIndices returns the ledger indices of the lists that prove an encoded entry, which are none unless it is
// pruned.
func ListProvingIndices(encoded []byte) []uint64 {
	switch pruned := record.DecodePrunedEntry(encoded); {
	case pruned == nil:
		return nil
	case pruned.NeedsSuccessor():
		return []uint64{pruned.ListIndex, pruned.SuccessorListIndex}
	default:
		return []uint64{pruned.ListIndex}
	}
}

// ProvePrunedEntries returns the lists of segment, under the checkpoint of the first size entries. It shortens segment
// so that both fit in maxBytes, but keeps one entry.
func (l *Log) ProvePrunedEntries(segment *Segment, size uint64, maxBytes int) (lists ProvedLists, _ error) {
	isProved := make(map[uint64]bool)
	for offset := range segment.Entries {
		previousCount := len(lists)
		maxBytes -= segment.Entries[offset].ComputeSize()
		for _, index := range ListProvingIndices(segment.Entries[offset].Record) {
			if isProved[index] {
				continue
			}
			proof, proofErr := l.ProvePrefixInclusion(size, index)
			entry, err := l.GetEntry(index)
			if err := cmp.Or(proofErr, err); err != nil {
				return nil, fmt.Errorf("the list of pruned entry %d: %w", segment.Start+uint64(offset), err)
			}
			lists, isProved[index] = append(lists, ProvedList{index, entry, proof}), true
			maxBytes -= len(entry) + len(proof)
		}
		if maxBytes < 0 && offset > 0 {
			segment.Entries = segment.Entries[:offset]
			return lists[:previousCount], nil
		}
	}
	return lists, nil
}

// VerifyPrunedEntries checks that checkpoint, which the caller trusts, has a list for each pruned entry of segment. It
// returns the size of the shortest ledger with all those lists, or 0.
func (p ProvedLists) VerifyPrunedEntries(
	segment *Segment, checkpoint *record.Checkpoint,
) (requiredSize uint64, _ error) {
	lists := make(map[uint64]*record.PruneList, len(p))
	for _, proved := range p {
		var decoded record.Record
		err := cmp.Or(checkpoint.VerifyInclusion(proved.Index, proved.Entry, proved.Proof),
			wire.Decode(bytes.Clone(proved.Entry), &decoded))
		if err != nil {
			return 0, fmt.Errorf("the list at ledger index %d: %w", proved.Index, err)
		}
		lists[proved.Index], _ = decoded.Body.(*record.PruneList)
		requiredSize = max(requiredSize, proved.Index+1)
	}
	for offset := range segment.Entries {
		index, pruned := segment.Start+uint64(offset), record.DecodePrunedEntry(segment.Entries[offset].Record)
		if pruned != nil && !isListed(lists, index, pruned, segment.Entries[offset].Record) {
			return 0, fmt.Errorf("no certified list has the stub that replaces the entry at ledger index %d", index)
		}
	}
	return requiredSize, nil
}

func isListed(lists map[uint64]*record.PruneList, index uint64, pruned *record.PrunedEntry, encoded []byte) bool {
	list, successors := lists[pruned.ListIndex], lists[pruned.SuccessorListIndex]
	if list == nil || pruned.NeedsSuccessor() && (successors == nil || !successors.HasSuccessor(index)) {
		return false
	}
	stub := list.FindStub(index)
	return stub != nil && stub.Equal(&pruned.Stub) && bytes.Equal(encoded, pruned.EncodeRecord())
}
