package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/verify"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// newPrunedFixture has pruned generations 1 to 3 of "vault". It also returns the entries from before that.
func newPrunedFixture() (f *ledgertest.Fixture, originals map[uint64][]byte) {
	cluster := ledgertest.NewCluster(6, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version6
	f, originals = ledgertest.NewFixture(cluster, kvtest.NewMemory()), map[uint64][]byte{}
	f.IssueKey("vault", group.Secp256k1)
	f.ReshareKey("vault", 4)
	for index := range f.GetView().Size {
		originals[index] = protocoltest.Require(f.GetView().GetEntry(index))
	}
	f.PruneEntries()
	return f, originals
}

func newSignedChecker(f *ledgertest.Fixture) *verify.Checker {
	return protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(f.Genesis)))
}

func TestCheckerReportsPrunedEntriesUntilAnArchiveRestoresThem(t *testing.T) {
	f, originals := newPrunedFixture()
	checker, pruned := newSignedChecker(f), exportLedger(f)
	var restored bytes.Buffer
	if count, err := export.RestorePrunedEntries(&restored, bytes.NewReader(pruned),
		func(index uint64) ([]byte, error) { return originals[index], nil }); count != 0 || err != nil {
		t.Fatalf("%d entries remain pruned with error %v, expected none", count, err)
	}
	for isPruned, file := range map[bool][]byte{true: pruned, false: restored.Bytes()} {
		report, err := checker.VerifyLedger(t.Context(), bytes.NewReader(file), t.TempDir())
		if err != nil || strings.Contains(fmt.Sprint(report), "pruned") != isPruned {
			t.Fatalf("the report is %v with error %v, expected a mention of pruning: %t", report, err, isPruned)
		}
	}
	if _, err := export.RestorePrunedEntries(&restored, bytes.NewReader(pruned),
		func(uint64) ([]byte, error) { return originals[1], nil }); err == nil {
		t.Fatal("another entry replaces a pruned one")
	}
	if report, err := checker.VerifyKey(bytes.NewReader(exportKey(f, "vault"))); err != nil ||
		!strings.Contains(fmt.Sprint(report), "pruned") {
		t.Fatalf("the key's report is %v with error %v, expected a mention of pruning", report, err)
	}
}

func TestCheckerRefusesAStubInPlaceOfTheCurrentGeneration(t *testing.T) {
	f, originals := newPrunedFixture()
	generations := f.GetVault("vault").Generations
	current := generations[4].IssueIndex
	forged := record.DecodePrunedEntry(protocoltest.Require(f.GetView().GetEntryOrStub(generations[3].IssueIndex)))
	stub, summary, err := f.GetView().ComputeStub(current)
	forged.Stub, forged.Summary = *protocoltest.Require(stub, err), summary
	forged.LeafHash = protocol.Digest(tlog.RecordHash(originals[current]))
	lines := bytes.Split(exportLedger(f), []byte("\n"))
	lines[1+current] = fmt.Appendf(nil, `{"index":%d,"pruned":"%x"}`, current, forged.EncodeRecord())
	_, err = newSignedChecker(f).VerifyLedger(t.Context(), bytes.NewReader(bytes.Join(lines, []byte("\n"))), t.TempDir())
	if !errors.Is(err, state.ErrUnprovedStub) {
		t.Fatalf("the error is %v, expected %v", err, state.ErrUnprovedStub)
	}
}
