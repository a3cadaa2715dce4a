package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// historyFixture is a ledger of protocol versions 2 and 3, with stored, released and superseded recovery data.
type historyFixture struct {
	fixture
	// earlier is a vault of protocol version 2, and disputed one of version 3 that still has recovery data.
	earlier, disputed *state.Session
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f := &historyFixture{fixture: fixture{newSpendingFixture(t, protocol.VersionJointCheck).Fixture}}
	f.earlier = f.issueDisputed("earlier")
	f.CommitBody(&record.ReleaseRecoveryData{IssueIndices: []uint64{f.earlier.CloseIndex}})
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	f.CommitBody(&record.Abort{SessionID: f.commitOpen("reshared").ID, Reason: "timeout"})
	f.issueDisputed("reshared")
	f.IssueKey("reshared", group.Ed25519)
	f.CommitBody(f.newConfirmation(f.issueDisputed("released"), true, 3))
	f.disputed = f.issueDisputed("disputed")
	return f
}

func (f fixture) issueDisputed(vaultID string) *state.Session {
	session := f.OpenSession(vaultID, group.Ed25519)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	return f.CommitIssue(session, keyRecord, recoveryData).Session
}

// readSegment returns all entries after the genesis, through their encoding.
func (f fixture) readSegment() *log.Segment {
	decoded := new(log.Segment)
	return protocoltest.Require(decoded,
		wire.Decode(wire.Encode(protocoltest.Require(f.GetView().ReadSegment(1, ledger.SegmentBytes))), decoded))
}

func (f fixture) newRebuilder(store kv.Store, vaultHashKey *protocol.Secret) *ledger.Rebuilder {
	return protocoltest.Require(ledger.NewRebuilder(store, f.Genesis, vaultHashKey))
}

func (f fixture) requireSameRows(t *testing.T, rebuilt kv.Reader) {
	t.Helper()
	if !slices.Equal(listRows(rebuilt), listRows(f.Store)) {
		t.Fatal("the rebuilt rows differ from the source's")
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

func TestRebuilderResumesAfterEveryEntryAndYieldsTheSameRows(t *testing.T) {
	f := newHistoryFixture(t)
	for _, vaultHashKey := range []*protocol.Secret{nil, new(protocol.Secret)} {
		store := kvtest.NewMemory()
		for start := uint64(1); start < f.GetView().Size; start++ {
			rebuilder := f.newRebuilder(store, vaultHashKey)
			requireEqual(t, "the error", rebuilder.AddSegment(protocoltest.Require(f.GetView().ReadSegment(start, 1))), nil)
			requireEqual(t, "the report", fmt.Sprint(rebuilder.Report), fmt.Sprint(ledger.RebuildReport{}))
		}
		f.requireSameRows(t, store)
	}
}

func TestRebuilderIgnoresTheDerivedRowsOfAStore(t *testing.T) {
	f := newHistoryFixture(t)
	forged := f.Store.(*kvtest.Memory).Clone()
	batch := forged.NewBatch()
	for _, key := range []string{"lH", "lS", "lpother", "lT"} {
		batch.Set([]byte(key), []byte{0xff})
	}
	batch.DeleteRange([]byte("lw"), []byte("ly"))
	requireEqual(t, "the commit error", batch.Commit(kv.NoSync), nil)
	store := kvtest.NewMemory()
	rebuilder := f.newRebuilder(store, nil)
	requireEqual(t, "the error", rebuilder.AddStore(t.Context(), forged), nil)
	requireEqual(t, "UncheckedOwnerCount", rebuilder.Report.UncheckedOwnerCount, 4)
	f.requireSameRows(t, store)
}

func TestRebuilderRefusesAForgedSegmentAndKeepsItsState(t *testing.T) {
	f := newHistoryFixture(t)
	openOffset, issueOffset := f.disputed.OpenIndex-1, f.disputed.CloseIndex-1
	for expected, forge := range map[string]func(*log.Segment){
		"starts at":             func(s *log.Segment) { s.Start++ },
		"has no owner":          func(s *log.Segment) { s.Entries[openOffset].Owner = nil },
		"contradicts that hash": func(s *log.Segment) { s.Entries[openOffset].Owner.Tenant = "other" },
		"has digest":            func(s *log.Segment) { s.Entries[issueOffset].RecoveryData[200]++ },
		"no session has ID":     func(s *log.Segment) { s.Entries[openOffset] = s.Entries[issueOffset] },
		"verifications of session": func(s *log.Segment) {
			issue := f.newUnsignedIssue(f.disputed)
			issue.Verifications[1].Signature[0]++
			s.Entries[issueOffset] = log.Entry{Record: wire.Encode(&record.Record{Body: issue})}
		},
		"(public key ": func(s *log.Segment) {
			s.Entries[issueOffset] = log.Entry{Record: wire.Encode(&record.Record{Body: f.newUnsignedIssue(f.disputed)})}
		},
	} {
		for _, vaultHashKey := range []*protocol.Secret{nil, new(protocol.Secret)} {
			store, segment := kvtest.NewMemory(), f.readSegment()
			rebuilder := f.newRebuilder(store, vaultHashKey)
			rebuilder.VerifiesKeys = expected == "(public key "
			forge(segment)
			requireErrorText(t, rebuilder.AddSegment(segment), expected)
			requireEqual(t, "the error of the intact segment", rebuilder.AddSegment(f.readSegment()), nil)
			f.requireSameRows(t, store)
		}
	}
}

func TestRebuilderFindsTheTenantOfAVersion2Vault(t *testing.T) {
	f := newHistoryFixture(t)
	store, segment := kvtest.NewMemory(), f.readSegment()
	segment.Entries[f.earlier.OpenIndex-1].Owner.Tenant = "other"
	requireEqual(t, "the error", f.newRebuilder(store, new(protocol.Secret)).AddSegment(segment), nil)
	f.requireSameRows(t, store)

	segment.Entries[f.earlier.OpenIndex-1].Owner.VaultID = "unrelated"
	rebuilder := f.newRebuilder(kvtest.NewMemory(), nil)
	requireEqual(t, "the error", rebuilder.AddSegment(segment), nil)
	requireEqual(t, "ForeignOwnerCount", rebuilder.Report.ForeignOwnerCount, 1)
}

func TestRebuilderListsAnInvalidVersion2Key(t *testing.T) {
	f := fixture{newSpendingFixture(t, protocol.VersionJointCheck).Fixture}
	index := f.commitUnsignedKey("vault").CloseIndex
	rebuilder := f.newRebuilder(kvtest.NewMemory(), nil)
	requireEqual(t, "the error", rebuilder.AddSegment(f.readSegment()), nil)
	if invalid := rebuilder.Report.InvalidRecords; len(invalid) != 1 || invalid[0].LedgerIndex != index {
		t.Fatalf("the invalid records are %v, expected only ledger index %d", invalid, index)
	}
}

func TestReplicaWithMissingRecoveryDataAcceptsItsRelease(t *testing.T) {
	f := newHistoryFixture(t)
	store, segment := kvtest.NewMemory(), f.readSegment()
	segment.Entries[f.disputed.CloseIndex-1].RecoveryData = nil
	rebuilder := f.newRebuilder(store, nil)
	requireEqual(t, "the error", rebuilder.AddSegment(segment), nil)
	requireEqual(t, "the missing recovery data", fmt.Sprint(protocoltest.Require(
		rebuilder.GetView().ListMissingRecoveryData(0, 10))), fmt.Sprint([]uint64{f.disputed.CloseIndex}))

	release := f.newConfirmation(f.disputed, true, 3)
	f.CommitBody(release)
	(&ledgertest.Fixture{Store: store, Ledger: protocoltest.Require(ledger.Load(store, f.Genesis))}).CommitBody(release)
	f.requireSameRows(t, store)
}
