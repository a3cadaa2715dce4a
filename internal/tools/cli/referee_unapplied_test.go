package cli

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRecoveryUsesOnlyTheLogEntriesThatOperatorsConfirm(t *testing.T) {
	entries := []*keyforgev1.UnappliedEntry{{LedgerIndex: 10, Time: "open"}, {LedgerIndex: 11, PublicKey: "a"},
		{LedgerIndex: 12, Time: "revocation"}, {LedgerIndex: 13, PublicKey: "b"}, {LedgerIndex: 14, Time: "open"}}
	for name, test := range map[string]struct {
		indexByKey    map[string]uint64
		recordTime    string
		expectedCount int
	}{
		"all listed":                     {map[string]uint64{"a": 11, "b": 13}, "revocation", 4},
		"no outcome delivered":           {map[string]uint64{"a": 0, "b": 0}, "", 4},
		"key without shares":             {map[string]uint64{"a": 11}, "", 2},
		"pending key after such a key":   {map[string]uint64{"b": 0}, "", 0},
		"certified key after such a key": {map[string]uint64{"b": 13}, "", 4},
		"other record at an index":       {map[string]uint64{"a": 11, "b": 0}, "other revocation", 2},
		"other key at an index":          {map[string]uint64{"a": 0, "b": 0, "c": 10}, "", 0},
		"key at another index":           {map[string]uint64{"a": 20, "b": 0}, "", 0},
	} {
		missing := new(keyforgev1.ListMissingKeysResponse)
		for key, index := range test.indexByKey {
			missing.Keys = append(missing.Keys, &keyforgev1.MissingKey{PublicKey: key, LedgerIndex: index})
		}
		if test.recordTime != "" {
			missing.Records = []*keyforgev1.MissingRecord{{LedgerIndex: 12, Time: test.recordTime}}
		}
		if count := len(selectConfirmedEntries(entries, missing)); count != test.expectedCount {
			t.Errorf("%s: %d entries are confirmed, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestEntriesOfAnAbandonedBranchContradictNoLogEntry(t *testing.T) {
	entries := []*keyforgev1.UnappliedEntry{{LedgerIndex: 10, Time: "open"}, {LedgerIndex: 11, PublicKey: "a"}}
	missing := &keyforgev1.ListMissingKeysResponse{
		Keys:         []*keyforgev1.MissingKey{{PublicKey: "a"}, {PublicKey: "b", LedgerIndex: 11, Abandoned: true}},
		ClosedVaults: []*keyforgev1.MissingKey{{PublicKey: "c", LedgerIndex: 10, Abandoned: true}},
		Records:      []*keyforgev1.MissingRecord{{LedgerIndex: 10, Time: "rejected", Abandoned: true}}}
	if count := len(selectConfirmedEntries(entries, missing)); count != 2 || findReportedSize(missing) > 1 {
		t.Fatalf("%d entries are confirmed, expected 2; the reported size is %d", count, findReportedSize(missing))
	}
	if deleteRecoveredEntries(missing, entries); len(missing.GetKeys()) != 1 || len(missing.GetRecords()) != 1 {
		t.Fatalf("the listing is %v, expected the abandoned entries", missing)
	}
}

func TestRecoveryUsesOnlyALogThatExtendsTheChosenLedger(t *testing.T) {
	chosen := &replicaLedger{Checkpoint: record.Checkpoint{Size: 11, Root: [32]byte{1}}}
	for _, test := range []struct {
		stateRoot, firstRoot string
		firstIndex           uint64
		expectedCount        int
	}{{chosen.Root.String(), "later", 11, 2}, {"earlier", chosen.Root.String(), 10, 1}, {"earlier", "fork", 10, 0},
		{"fork", "fork", 11, 0}} {
		entries := []*keyforgev1.UnappliedEntry{{LedgerIndex: test.firstIndex, LedgerRoot: test.firstRoot},
			{LedgerIndex: test.firstIndex + 1}}
		later := selectLaterEntries(entries, &keyforgev1.GetStatusResponse{LedgerRoot: test.stateRoot}, chosen)
		if len(later) != test.expectedCount {
			t.Errorf("%+v: %d entries extend the ledger", test, len(later))
		}
	}
}

func TestKeyFromTheLogTurnsItsLostGenerationIntoAReshare(t *testing.T) {
	missing := &keyforgev1.ListMissingKeysResponse{
		Keys:    []*keyforgev1.MissingKey{{PublicKey: "a"}, {PublicKey: "a", Generation: 1}, {PublicKey: "b"}},
		Records: []*keyforgev1.MissingRecord{{LedgerIndex: 9}, {LedgerIndex: 10}, {LedgerIndex: 12}}}
	deleteRecoveredEntries(missing, []*keyforgev1.UnappliedEntry{{LedgerIndex: 10}, {LedgerIndex: 11, PublicKey: "a"}})
	if keys := missing.GetKeys(); len(keys) != 2 || !keys[0].GetReshare() || keys[1].GetReshare() ||
		len(missing.GetRecords()) != 2 {
		t.Fatalf("the listing is %v", missing)
	}
}
