// Package log is the ledger's Merkle log: its entries, their proofs, and the segments in which entries are copied.
// It applies no record.
package log

import (
	"cmp"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"golang.org/x/mod/sumdb/tlog"
)

// Log is the Merkle log at one size. A copy is independent of later appends, and is safe for concurrent use.
type Log struct {
	// Size is the number of entries. The genesis record has index 0.
	Size uint64
	// Rows is the store, which may hold rows of later entries.
	Rows table.Rows

	genesisDigest protocol.Digest
	frontier      frontier
	hashCache     *hashCache
	recentIssues  *recentIssues
}

// Load returns the log of the first size entries in rows.
func Load(rows table.Rows, genesisDigest protocol.Digest, size uint64) (loaded Log, err error) {
	loaded = Log{Size: size, Rows: rows, genesisDigest: genesisDigest, hashCache: new(hashCache),
		recentIssues: new(recentIssues)}
	hasher, err := loaded.NewPrefixHasher(size)
	loaded.frontier = hasher.frontier
	return loaded, err
}

// Leaf is an encoded record with its hash in the Merkle tree.
type Leaf struct {
	Entry    []byte
	hash     tlog.Hash
	isPruned bool
}

// NewLeaf hashes entry, or takes the hash that a record.PrunedEntry claims. Whoever accepts such a leaf must prove its
// stub, with ProvedLists or with a replay that reaches its list.
func NewLeaf(entry []byte) *Leaf {
	if pruned := record.DecodePrunedEntry(entry); pruned != nil {
		return &Leaf{entry, tlog.Hash(pruned.LeafHash), true}
	}
	return &Leaf{entry, tlog.RecordHash(entry), false}
}

// GetHash returns the hash of the leaf.
func (l *Leaf) GetHash() tlog.Hash { return l.hash }

// AppendEntry adds leaf to l, and passes its rows to insertValue. It is not a method, because immutable
// views embed a Log.
func AppendEntry(l *Log, leaf *Leaf, insertValue func(key, value []byte)) error {
	hashes, err := l.frontier.appendLeaf(l.Size, leaf)
	if err != nil {
		return err
	}
	if !leaf.isPruned {
		insertValue(table.Entries.NewIndexKey(l.Size), leaf.Entry)
	}
	insertValue(table.Hashes.NewIndexKey(l.Size), hashes)
	l.Size++
	return nil
}

// GetGenesisDigest returns the digest that the entry at index 0 holds.
func (l *Log) GetGenesisDigest() protocol.Digest { return l.genesisDigest }

// GetEntry returns the encoded record at index, which the caller must not modify, or ErrPruned.
func (l *Log) GetEntry(index uint64) ([]byte, error) {
	entry, err := l.GetEntryOrStub(index)
	if record.DecodePrunedEntry(entry) != nil {
		return nil, newPrunedError(index)
	}
	return entry, err
}

// GetEntryOrStub is GetEntry, but returns a record with a record.PrunedEntry in place of ErrPruned.
func (l *Log) GetEntryOrStub(index uint64) ([]byte, error) {
	if index >= l.Size {
		return nil, fmt.Errorf("ledger index %d: %w", index, table.ErrNotFound)
	}
	if index == 0 {
		return l.encodeGenesisEntry(), nil
	}
	if issue := l.FindRecentIssue(index); issue != nil {
		return issue.Entry, nil
	}
	key := table.Entries.NewIndexKey(index)
	if entry, err := l.Rows.FindValue(key); entry != nil || err != nil {
		return entry, err
	}
	pruned, err := FindPrunedEntry(l.Rows, index)
	if pruned == nil {
		return nil, cmp.Or(err, table.NewMissingRowError(key))
	}
	return pruned.EncodeRecord(), nil
}

// GetRecord returns the decoded record at index. Its body may be a *record.PrunedEntry.
func (l *Log) GetRecord(index uint64) (*record.Record, error) {
	entry, err := l.GetEntryOrStub(index)
	if err != nil {
		return nil, err
	}
	decoded := new(record.Record)
	return decoded, table.DecodeRow(table.Entries.NewIndexKey(index), entry, decoded)
}

// GetBody returns the body of the record at index, or ErrNotFound if it has another type.
func GetBody[B record.Body](l *Log, index uint64, description string) (body B, err error) {
	decoded, err := l.GetRecord(index)
	if err != nil {
		return body, err
	}
	if _, isPruned := decoded.Body.(*record.PrunedEntry); isPruned {
		return body, newPrunedError(index)
	}
	body, hasType := decoded.Body.(B)
	if !hasType {
		return body, fmt.Errorf("%s at ledger index %d: %w", description, index, table.ErrNotFound)
	}
	return body, nil
}

// GetEvidence returns the evidence of the verdict at index.
func (l *Log) GetEvidence(index uint64) (protocol.OffenseProof, error) {
	convict, err := GetBody[record.Conviction](l, index, "verdict")
	if err != nil {
		return nil, err
	}
	return convict.GetProof(), nil
}

// GetKeyRecord returns the key record of the Issue at index. The caller must not modify what its fields refer to.
func (l *Log) GetKeyRecord(index uint64) (*protocol.KeyRecord, error) {
	if issue := l.FindRecentIssue(index); issue != nil {
		return new(issue.Key), nil
	}
	issue, err := GetBody[*record.Issue](l, index, "key")
	if err != nil {
		return nil, err
	}
	return &issue.Key, nil
}

// GetAbort returns the Abort at index.
func (l *Log) GetAbort(index uint64) (*record.Abort, error) {
	return GetBody[*record.Abort](l, index, "abort")
}

// GetSize returns the number of entries.
func (l *Log) GetSize() uint64 { return l.Size }
