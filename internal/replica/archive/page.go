package archive

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// MaxPageSize is the number of bytes of entries at which a page ends.
	MaxPageSize   = ledger.SegmentBytes
	maxListLength = 1 << 16
)

// Page is a segment of the ledger with its certification. So every sequence of whole pages is a certified ledger,
// which is complete once it holds the lists of its pruned entries.
type Page struct {
	log.Segment
	// Checkpoint has at least the segment's end as its size, and Proof shows that it extends the entries up to there.
	Checkpoint record.Checkpoint
	Proof      record.Proof
	// AuthorityChanges leads from the authority at the segment's start, or an earlier one, to that of Checkpoint.
	AuthorityChanges [][]byte
	// Lists proves the pruned entries under Checkpoint.
	Lists log.ProvedLists
}

// Transcode implements wire.Value.
func (p *Page) Transcode(c *wire.Codec) {
	p.Segment.Transcode(c)
	p.Checkpoint.Transcode(c)
	c.Bytes((*[]byte)(&p.Proof), record.MaxProofSize)
	wire.ListFunc(c, &p.AuthorityChanges, maxListLength, func(change *[]byte, c *wire.Codec) {
		c.Bytes(change, record.MaxRecordSize)
	})
	if c.HasSuffix(len(p.Lists) > 0) {
		p.Lists.Transcode(c)
	}
}

// dropEntriesBefore makes the page start at a ledger index up to its end. Its certification stays valid.
func (p *Page) dropEntriesBefore(index uint64) { p.Start, p.Entries = index, p.Entries[index-p.Start:] }

// ReadPage returns the page of log that starts at a ledger index. It has no entries if that is the size of log.
func ReadPage(log *ledger.CertifiedLog, start uint64, maxBytes int) (*Page, error) {
	if start > log.GetSize() {
		return nil, fmt.Errorf("ledger index %d of %d certified entries: %w", start, log.GetSize(), ledger.ErrNotFound)
	}
	view := log.GetView()
	segment, err := view.ReadSegment(start, maxBytes)
	if err != nil {
		return nil, err
	}
	segment.Entries = segment.Entries[:min(segment.GetEnd(), log.GetSize())-start]
	lists, err := view.ProvePrunedEntries(segment, log.GetSize(), maxBytes)
	if err != nil {
		return nil, err
	}
	page := &Page{Segment: *segment, Checkpoint: *log.GetSigned(), Lists: lists,
		AuthorityChanges: view.GetAuthority().ListChanges(0)}
	page.Proof, err = log.ProveConsistency(page.GetEnd())
	return page, err
}

// ComputePageDigest returns what a replica signs to vouch for the private data of an encoded page, and for the secret
// of the Key, which is empty before protocol version 6.
func ComputePageDigest(clusterID protocol.ClusterID, encodedPage, secret []byte) protocol.Digest {
	if len(secret) == 0 {
		return protocol.ComputeDigest("archive-page", clusterID[:], encodedPage)
	}
	return protocol.ComputeDigest("archive-page-and-secret", clusterID[:], encodedPage, secret)
}
