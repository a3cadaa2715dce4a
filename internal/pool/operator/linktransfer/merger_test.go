package linktransfer

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const committeeSize, threshold, faultyCount = 7, 5, 2

// sequenceMap implements Store.
type sequenceMap map[protocol.Digest]uint64

func (s sequenceMap) ReadSequence(rootDigest protocol.Digest) (uint64, error) {
	return s[rootDigest], nil
}

func (s sequenceMap) StoreUnverifiedLink(rootDigest protocol.Digest, link *protocol.ChainLink) error {
	s[rootDigest] = link.Sequence
	return nil
}

func (s sequenceMap) buildPage(cursor protocol.Digest) *message.LinkPage {
	built := &message.LinkPage{Cursor: cursor}
	for _, rootDigest := range slices.SortedFunc(maps.Keys(s), compareDigests) {
		if compareDigests(rootDigest, cursor) > 0 && len(built.Links) < message.MaxReportedLinkCount {
			built.Links = append(built.Links,
				message.ReportedLink{RootDigest: rootDigest, Link: protocol.ChainLink{Sequence: s[rootDigest]}})
		}
	}
	return built
}

// newSequenceMap has chainCount chains, whose root digests are the multiples of stride.
func newSequenceMap(chainCount, stride int, sequence uint64) sequenceMap {
	sequences := make(sequenceMap)
	for index := range chainCount {
		var rootDigest protocol.Digest
		binary.BigEndian.PutUint32(rootDigest[:], uint32((index+1)*stride))
		sequences[rootDigest] = sequence
	}
	return sequences
}

// runRounds offers a page of each author per round, in the order of authorIndices.
func runRounds(m *Merger, authors []sequenceMap, authorIndices []int, roundCount int) (isComplete bool) {
	for range roundCount {
		cursor := m.GetCursor()
		for _, index := range authorIndices {
			m.AddPage(signature.PublicKey{byte(index)}, authors[index].buildPage(cursor))
			if protocoltest.Require(m.MergePages()) {
				return true
			}
		}
	}
	return false
}

func TestCompleteMergeHasEveryAttestedLinkAndNoInventedOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chainCount := rapid.SampledFrom([]int{0, 1, 255, 256, 257, 600}).Draw(t, "chainCount")
		attested := newSequenceMap(chainCount, 10, 5)
		authors := slices.Repeat([]sequenceMap{attested}, threshold)
		faulty := rapid.SampledFrom([]sequenceMap{nil, newSequenceMap(chainCount, 10, 4), newSequenceMap(chainCount, 10, 6),
			newSequenceMap(3000, 1, 9)}).Draw(t, "faulty")
		unattested := rapid.SampledFrom([]sequenceMap{nil, newSequenceMap(chainCount, 10, 4)}).Draw(t, "unattested")
		authors = append(authors, faulty, faulty, unattested, unattested)
		order := rapid.Permutation([]int{0, 1, 2, 3, 4, 5, 6, 7, 8}).Draw(t, "order")
		authorCount, stored := rapid.IntRange(0, len(order)).Draw(t, "authorCount"), make(sequenceMap)
		m := NewMerger(stored, committeeSize, threshold)
		isComplete := runRounds(m, authors, order[:authorCount], 4)
		if isComplete && authorCount < threshold {
			t.Fatalf("the merge is complete with %d authors", authorCount)
		}
		if !isComplete && !runRounds(m, authors, order, 4) {
			t.Fatalf("the merge with all authors has stopped at %s", m.GetCursor())
		}
		for rootDigest := range attested {
			if stored[rootDigest] != 5 {
				t.Fatalf("chain %s has sequence %d, expected 5", rootDigest, stored[rootDigest])
			}
		}
		if len(stored) != chainCount {
			t.Fatalf("%d chains are stored, expected %d", len(stored), chainCount)
		}
	})
}

func TestLinkOfFewAuthorsAwaitsTheLedgerOrMorePages(t *testing.T) {
	latest := newSequenceMap(1, 1, 2)
	authors := append(slices.Repeat([]sequenceMap{latest}, faultyCount), make([]sequenceMap, threshold)...)
	for name, resolve := range map[string]func(*Merger, sequenceMap){
		"ledger":     func(_ *Merger, stored sequenceMap) { maps.Copy(stored, latest) },
		"more pages": func(m *Merger, _ sequenceMap) { runRounds(m, authors, []int{5, 6}, 1) },
	} {
		stored := make(sequenceMap)
		m := NewMerger(stored, committeeSize, threshold)
		if runRounds(m, authors, []int{0, 1, 2, 3, 4}, 2) || len(stored) > 0 {
			t.Fatalf("%s: the merge is complete, or has stored %v", name, stored)
		}
		if resolve(m, stored); !protocoltest.Require(m.MergePages()) {
			t.Errorf("%s: the merge is incomplete", name)
		}
	}
}

func TestPageAfterTheCursorIsIgnored(t *testing.T) {
	m := NewMerger(make(sequenceMap), committeeSize, threshold)
	m.AddPage(signature.PublicKey{1}, &message.LinkPage{Cursor: protocol.Digest{1}})
	if m.GetPageCount() != 0 {
		t.Fatal("a page that skips chains was added")
	}
}
