package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive/archivetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newResharedFixture has the vaults "a" and "b", each with reshareCount confirmed reshares.
func newResharedFixture(reshareCount int) fixture {
	f := newFixtureAtVersion(protocol.Version6)
	f.IssueKey("a", group.Secp256k1)
	f.IssueKey("b", group.Ed25519)
	for range reshareCount {
		f.ReshareKey("a", 1)
		f.ReshareKey("b", 1)
	}
	return f
}

func (f fixture) requireStoredGenerations(t *testing.T, vaultID string, expected ...int) {
	t.Helper()
	var stored []int
	for number, generation := range f.GetVault(vaultID).Generations {
		if _, err := f.GetView().GetKeyRecord(generation.IssueIndex); err == nil {
			stored = append(stored, number)
		} else if !errors.Is(err, table.ErrPruned) {
			t.Fatal(err)
		}
	}
	if !slices.Equal(stored, expected) {
		t.Fatalf("vault %s stores generations %v, expected %v", vaultID, stored, expected)
	}
	key := protocoltest.Require(f.GetView().GetKey(f.GetVault(vaultID).GetCurrentGeneration()))
	requireEqual(t, "the verification's error", protocoltest.Require(protocol.NewSession(key.Descriptor)).
		VerifyKeyRecord(key.Record, f.GetView().GetAuthority().VRFKey), nil)
}

func (f fixture) newList(indices ...uint64) *record.PruneList {
	list := new(record.PruneList)
	for _, index := range indices {
		stub, _, err := f.GetView().ComputeStub(index)
		list.Stubs = append(list.Stubs, *protocoltest.Require(stub, err))
	}
	return list
}

func TestPruningKeepsTheFirstAndTheLastConfirmedGeneration(t *testing.T) {
	f := newResharedFixture(4)
	before := f.GetView().ComputeCheckpoint()
	f.IssueKey("a", group.Secp256k1)
	unconfirmed := f.IssueKey("a", group.Secp256k1).Session
	f.PruneEntries()
	f.requireStoredGenerations(t, "a", 0, 4, 5, 6)
	f.requireStoredGenerations(t, "b", 0, 4)
	requireEqual(t, "the earlier root", protocoltest.Require(f.GetView().ComputePrefixCheckpoint(before.Size)).Root,
		before.Root)

	f.ConfirmGeneration(unconfirmed)
	f.ListEntries()
	f.requireStoredGenerations(t, "a", 0, 4, 5, 6)
	f.PruneEntries()
	f.requireStoredGenerations(t, "a", 0, 6)
}

func TestLedgerRefusesToPruneWhatIsNeeded(t *testing.T) {
	f := newResharedFixture(3)
	f.IssueKey("a", group.Secp256k1)
	generations := f.GetVault("a").Generations
	for _, generation := range []state.Generation{generations[0], generations[3], generations[4]} {
		f.requireRejection(t, f.newList(generation.IssueIndex), state.ErrStale)
		f.requireRejection(t, f.newList(generation.OpenIndex), state.ErrStale)
	}
	f.requireRejection(t, f.newList(generations[2].IssueIndex), state.ErrStale)
	f.requireRejection(t, f.newList(generations[1].IssueIndex, generations[1].IssueIndex), state.ErrInvalid)
	forged := f.newList(generations[1].IssueIndex)
	forged.Stubs[0].Body.(*record.IssueStub).SummaryDigest[0]++
	f.requireRejection(t, forged, state.ErrInvalid)

	earlyBackup, listIndex := ledgertest.NewBackup(f.GetView()), f.GetView().Size
	list, prune := f.newList(generations[1].IssueIndex), &record.Prune{ListIndices: []uint64{listIndex}}
	f.CommitBody(list)
	f.requireRejection(t, list, state.ErrStale)
	f.requireRejection(t, prune, state.ErrInvalid)
	f.CommitBody(earlyBackup)
	f.requireRejection(t, prune, state.ErrInvalid)
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.requireRejection(t, &record.Prune{ListIndices: []uint64{generations[4].IssueIndex}}, state.ErrStale)
	f.CommitBody(prune)
	f.requireRejection(t, prune, state.ErrStale)
	f.requireStoredGenerations(t, "a", 0, 2, 3, 4)

	confirmation := &record.ConfirmShares{Confirmations: []record.Confirmation{{OpenIndex: generations[4].OpenIndex}}}
	f.requireRejection(t, &record.PrunedEntry{Stub: record.Stub{Index: f.GetView().Size,
		Time: record.Timestamp(ledgertest.Now.UnixMilli()), Body: confirmation}}, state.ErrInvalid)
}

func TestNothingIsPrunedBeforeProtocolVersion6(t *testing.T) {
	f := newFixtureAtVersion(protocol.Version5)
	f.IssueKey("a", group.Secp256k1)
	f.ReshareKey("a", 3)
	f.requireRejection(t, f.newList(f.GetVault("a").Generations[1].IssueIndex), state.ErrInvalid)

	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	f.ReshareKey("a", 1)
	f.PruneEntries()
	f.requireStoredGenerations(t, "a", 0, 4)
	rebuilt, _ := f.rebuildFromPeers(t, f.Store)
	f.requireSameRows(t, rebuilt)
}

// An archive that follows the ledger has every entry. One that starts later has the stubs of some.
func TestPrunedLedgerReplaysToTheSameRows(t *testing.T) {
	f := newResharedFixture(2)
	var archives []*archivetest.Memory
	for round := range 4 {
		archives = append(archives, archivetest.NewMemory(f.Genesis))
		f.ListEntries()
		for _, copied := range archives {
			requireEqual(t, "the copy's error", copied.CopyLog(ledgertest.CertifyView(f.GetView(), 3), 3000), nil)
		}
		f.PruneEntries()
		f.ReshareKey("a", round)
		f.ReshareKey("b", 1)
	}
	for _, copied := range archives {
		requireEqual(t, "the copy's error", copied.CopyLog(ledgertest.CertifyView(f.GetView(), 3), 3000), nil)
		restored := kvtest.NewMemory()
		requireEqual(t, "the restore's error", archivetest.RestoreFile(copied.EncodeFile(), restored, f.Genesis, nil), nil)
		f.requireSameRows(t, restored)
	}
	rebuilt, refusalCount := f.rebuildFromPeers(t, f.Store)
	f.requireSameRows(t, rebuilt)
	requireEqual(t, "the number of refusals", refusalCount, 0)
	requireEqual(t, "the loaded counters", protocoltest.Require(ledger.Load(rebuilt, f.Genesis)).GetView().Counters,
		f.GetView().Counters)
}

func TestRebuildRefusesAStubThatNoListProves(t *testing.T) {
	f := newResharedFixture(3)
	f.PruneEntries()
	current := f.GetVault("a").GetCurrentGeneration().IssueIndex
	stub, summary, err := f.GetView().ComputeStub(current)
	listing := protocoltest.Require(log.FindListing(f.GetView().Rows, f.GetVault("a").Generations[1].IssueIndex))
	forged := (&record.PrunedEntry{Stub: *protocoltest.Require(stub, err), Summary: summary, ListIndex: listing.ListIndex,
		LeafHash: protocol.Digest(protocoltest.Require(f.Store.Get(table.Hashes.NewIndexKey(current))))}).EncodeRecord()

	rebuilt, refusalCount := f.rebuildFromPeers(t,
		f.editRow(table.Entries.NewIndexKey(current), func([]byte) []byte { return forged }), f.Store)
	f.requireSameRows(t, rebuilt)
	requireEqual(t, "the number of refusals", refusalCount, 1)

	// A segment without proofs, as witnesses store it, fails at the end of the replay.
	segment, rebuilder := f.readSegment(), f.newRebuilder(kvtest.NewMemory(), nil)
	segment.Entries[current-segment.Start].Record = forged
	err = errors.Join(rebuilder.AddSegment(segment), rebuilder.GetView().CheckStubs())
	if !errors.Is(err, state.ErrUnprovedStub) {
		t.Fatalf("the replay ends with %v, expected %v", err, state.ErrUnprovedStub)
	}
}

func TestPrefixBeforeTheListOfAPrunedEntryIsNotValid(t *testing.T) {
	f := newResharedFixture(3)
	listIndex := f.GetView().Size
	f.PruneEntries()
	prefix, rebuilder := f.readSegment(), f.newRebuilder(kvtest.NewMemory(), nil)
	rest := &log.Segment{Start: listIndex, Entries: prefix.Entries[listIndex-1:]}
	prefix.Entries = prefix.Entries[:listIndex-1]
	requireEqual(t, "the prefix's error", rebuilder.AddSegment(prefix), nil)
	requireEqual(t, "a refusal", errors.Is(rebuilder.GetView().CheckStubs(), state.ErrUnprovedStub), true)
	requireEqual(t, "the error", errors.Join(rebuilder.AddSegment(rest), rebuilder.GetView().CheckStubs()), nil)
}

func TestArchiveRefusesAPageWithAForgedStub(t *testing.T) {
	f := newResharedFixture(3)
	f.PruneEntries()
	source := archivetest.NewMemory(f.Genesis)
	requireEqual(t, "the copy's error", source.CopyLog(ledgertest.CertifyView(f.GetView(), 3), 1<<20), nil)
	page := source.Pages[0]
	entry := &page.Entries[f.GetVault("a").Generations[1].IssueIndex-page.Start]
	var decoded record.Record
	requireEqual(t, "the error", wire.Decode(entry.Record, &decoded), nil)
	decoded.Body.(*record.PrunedEntry).Stub.Body.(*record.IssueStub).IsDisputed = true
	entry.Record = wire.Encode(&decoded)
	if _, err := archivetest.NewMemory(f.Genesis).VerifyPage(page); err == nil {
		t.Fatal("the archive accepts a stub that differs from its list")
	}
}
