// Package linktransfer compares the link pages that the pool has signed for a joining operator with that operator's
// own links. See journal/withheld-links.md.
package linktransfer

import (
	"bytes"
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Store holds the joining operator's links.
type Store interface {
	// ReadSequence returns the highest sequence of the chain with rootDigest, verified or not, or 0.
	ReadSequence(rootDigest protocol.Digest) (uint64, error)
	// StoreUnverifiedLink stores a link whose signature only a request with the chain's root can verify.
	StoreUnverifiedLink(rootDigest protocol.Digest, link *protocol.ChainLink) error
}

// page is the part of a message.LinkPage after the cursor.
type page struct {
	links  []message.ReportedLink
	isLast bool
}

// Merger visits the credential chains in the order of their root digests. It advances past a chain once a threshold of
// authors have no higher link than the Store. At most threshold - 1 operators are faulty or lack an attested link, so
// the Store then has that link.
type Merger struct {
	store                  Store
	threshold, faultyCount int
	cursor                 protocol.Digest
	// pages holds at most one page per author. Each covers the chains that directly follow cursor.
	pages map[signature.PublicKey]*page
}

// NewMerger returns a Merger whose cursor is zero.
func NewMerger(store Store, committeeSize, threshold int) *Merger {
	return &Merger{store: store, threshold: threshold, faultyCount: committeeSize - threshold,
		pages: make(map[signature.PublicKey]*page)}
}

// GetCursor returns the root digest of the last chain that MergePages has advanced past.
func (m *Merger) GetCursor() protocol.Digest { return m.cursor }

// GetPageCount returns the number of authors whose pages cover the next chain.
func (m *Merger) GetPageCount() int { return len(m.pages) }

// NeedsPage reports whether AddPage can use a page of author that starts after cursor.
func (m *Merger) NeedsPage(author signature.PublicKey, cursor protocol.Digest) bool {
	return m.pages[author] == nil && compareDigests(cursor, m.cursor) <= 0
}

// AddPage adds a page whose signature and author's admission the caller has verified.
func (m *Merger) AddPage(author signature.PublicKey, added *message.LinkPage) {
	if m.NeedsPage(author, added.Cursor) {
		m.pages[author] = &page{links: added.Links, isLast: len(added.Links) < message.MaxReportedLinkCount}
		m.trimPages()
	}
}

// MergePages advances the cursor as far as the pages allow, and reports whether no chain remains.
func (m *Merger) MergePages() (isComplete bool, err error) {
	for len(m.pages) >= m.threshold {
		rootDigest, links := m.listNextLinks()
		if len(links) == 0 {
			return true, nil
		}
		if isCovered, err := m.coverChain(rootDigest, links); !isCovered {
			return false, err
		}
		m.cursor = rootDigest
		m.trimPages()
	}
	return false, nil
}

func (m *Merger) trimPages() {
	maps.DeleteFunc(m.pages, func(_ signature.PublicKey, p *page) bool {
		for len(p.links) > 0 && compareDigests(p.links[0].RootDigest, m.cursor) <= 0 {
			p.links = p.links[1:]
		}
		return len(p.links) == 0 && !p.isLast
	})
}

// listNextLinks returns the lowest root digest of any page, and the pages' links of that chain.
func (m *Merger) listNextLinks() (rootDigest protocol.Digest, links []*protocol.ChainLink) {
	for _, p := range m.pages {
		if len(p.links) == 0 {
			continue
		}
		first := &p.links[0]
		if len(links) == 0 || compareDigests(first.RootDigest, rootDigest) < 0 {
			rootDigest, links = first.RootDigest, links[:0]
		}
		if first.RootDigest == rootDigest {
			links = append(links, &first.Link)
		}
	}
	return rootDigest, links
}

// coverChain reports whether a threshold of pages have no higher link than the store. If they do not yet, it first
// stores the highest link that an honest author must have reported, because a last resort may have lost its record.
func (m *Merger) coverChain(rootDigest protocol.Digest, links []*protocol.ChainLink) (bool, error) {
	sequence, err := m.store.ReadSequence(rootDigest)
	if err != nil {
		return false, err
	}
	hasThreshold := func() bool {
		links = slices.DeleteFunc(links, func(link *protocol.ChainLink) bool { return link.Sequence <= sequence })
		return len(m.pages)-len(links) >= m.threshold
	}
	if hasThreshold() {
		return true, nil
	}
	confirmed := findHighestConfirmedLink(links, m.faultyCount+1)
	if confirmed == nil {
		return false, nil
	}
	if err := m.store.StoreUnverifiedLink(rootDigest, confirmed); err != nil {
		return false, err
	}
	sequence = confirmed.Sequence
	return hasThreshold(), nil
}

// findHighestConfirmedLink returns the highest link that occurs at least minCount times in links, or nil.
func findHighestConfirmedLink(links []*protocol.ChainLink, minCount int) (highest *protocol.ChainLink) {
	counts := make(map[string]int)
	for _, link := range links {
		encoded := string(wire.Encode(link))
		if counts[encoded]++; counts[encoded] >= minCount && (highest == nil || link.Sequence > highest.Sequence) {
			highest = link
		}
	}
	return highest
}

func compareDigests(a, b protocol.Digest) int { return bytes.Compare(a[:], b[:]) }
