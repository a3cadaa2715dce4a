package ledger_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// The head row has a format version and a digest, which integers follow.
const (
	headPrefixSize         = 33
	highestVersionField    = 1
	storedBytesField       = 10
	version3HeadFieldCount = 11
	version4HeadFieldCount = 13
)

func editHead(store kv.Store, edit func(batch kv.Batch, fields []uint64) []uint64) {
	key := []byte{ledger.KeyPrefix, 'H'}
	head := protocoltest.Require(store.Get(key))
	var fields []uint64
	for suffix := head[headPrefixSize:]; len(suffix) > 0; {
		field, size := binary.Uvarint(suffix)
		fields, suffix = append(fields, field), suffix[size:]
	}
	batch := store.NewBatch()
	head = head[:headPrefixSize]
	for _, field := range edit(batch, fields) {
		head = binary.AppendUvarint(head, field)
	}
	batch.Set(key, head)
	protocoltest.Require(head, batch.Commit(kv.NoSync))
}

// cloneAsEarlierBuild returns the state without what the build whose latest version is buildVersion does not write.
func cloneAsEarlierBuild(f fixture, buildVersion protocol.Version) kv.Store {
	store := f.Store.(*kvtest.Memory).Clone()
	editHead(store, func(batch kv.Batch, fields []uint64) []uint64 {
		if buildVersion == protocol.Version4 {
			return fields[:version4HeadFieldCount]
		}
		for _, table := range []byte("JLN") { // The audit index, the retained entries and their state.
			start, end := []byte{ledger.KeyPrefix, table}, []byte{ledger.KeyPrefix, table + 1}
			batch.DeleteRange(start, end)
			protocoltest.Require(table, store.Scan(start, end, func(key, value []byte) (bool, error) {
				if table == 'J' {
					fields[storedBytesField] -= uint64(len(key) + len(value))
				}
				return true, nil
			}))
		}
		return fields[:version3HeadFieldCount]
	})
	return store
}

func runWithEarlierBuilds(t *testing.T, test func(t *testing.T, f fixture, buildVersion protocol.Version)) {
	for _, versions := range [][2]protocol.Version{{3, 4}, {3, 5}, {4, 5}} {
		t.Run(fmt.Sprintf("from %d to %d", versions[0], versions[1]), func(t *testing.T) {
			f := newFixture(4, 4, 3)
			for _, version := range versions {
				f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: version}))
			}
			test(t, f, versions[0])
		})
	}
}

func TestStateOfAHaltedBuildOpensAndBecomesThatOfItsPeers(t *testing.T) {
	runWithEarlierBuilds(t, func(t *testing.T, f fixture, buildVersion protocol.Version) {
		store := cloneAsEarlierBuild(f, buildVersion)
		requireEqual(t, "equality before the upgrade", slices.Equal(listRows(store), listRows(f.Store)), false)
		upgraded, batch := protocoltest.Require(ledger.Load(store, f.Genesis)), store.NewBatch()
		result, err := upgraded.Apply(batch, []byte{record.FormatVersion + 1})
		requireEqual(t, "error", errors.Join(err, batch.Commit(kv.NoSync)), nil)
		requireEqual(t, "rejection of the malformed command", errors.Is(result.Rejection, state.ErrInvalid), true)
		requireEqual(t, "equality after that command", slices.Equal(listRows(store), listRows(f.Store)), true)

		next := state.NewCommand(ledgertest.Now, f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
		f.CommitCommand(next)
		batch = store.NewBatch()
		_, err = upgraded.Apply(batch, wire.Encode(next))
		requireEqual(t, "error", errors.Join(err, batch.Commit(kv.NoSync)), nil)
		requireEqual(t, "equality after a record", slices.Equal(listRows(store), listRows(f.Store)), true)
	})
}

func TestStateThatAnEarlierBuildExtendedAfterTheSelectionIsRefused(t *testing.T) {
	runWithEarlierBuilds(t, func(t *testing.T, f fixture, buildVersion protocol.Version) {
		f.CommitBody(f.SignAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")}))
		_, err := ledger.Load(cloneAsEarlierBuild(f, buildVersion), f.Genesis)
		if err == nil || !strings.Contains(err.Error(), "empty the data directory") {
			t.Errorf("the error is %v, expected the remedy", err)
		}
	})
}

func TestOpenSessionKeepsItsVersionAfterASelection(t *testing.T) {
	f := newFixture(4, 4, 3)
	sessions := make(map[protocol.Version]*protocoltest.Session)
	for version := f.Genesis.ProtocolVersion; version <= protocol.LatestVersion; version++ {
		if version > f.Genesis.ProtocolVersion {
			f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: version}))
		}
		sessions[version] = f.OpenSession(fmt.Sprint("vault-", version), group.Ed25519)
	}
	requireEqual(t, "number of versions", len(sessions), int(protocol.LatestVersion))
	for version, opened := range sessions {
		session := protocoltest.Require(f.GetView().FindSession(opened.SessionID))
		requireEqual(t, "state of the session", session.State, state.SessionOpen)
		requireEqual(t, "version of the session", session.Version, version)
		descriptor := protocoltest.Require(f.GetView().GetDescriptor(session))
		requireEqual(t, "version of its descriptor", descriptor.Version, version)
	}
}

func TestUnknownVersionHaltsAtItsSelectionAndAtItsState(t *testing.T) {
	const futureVersion = protocol.LatestVersion + 1
	f := newFixture(4, 4, 3)
	evidence := ledgertest.NewEquivocation(f.OpenSession("old", group.Ed25519), 1)
	evidence.Evidence.Descriptor.Version = futureVersion
	f.requireRejection(t, evidence, state.ErrInvalid)

	unsigned := f.SignAction(&record.SetProtocolVersion{Version: futureVersion})
	unsigned.Approvals = unsigned.Approvals[:1]
	f.requireRejection(t, unsigned, state.ErrInvalid)

	selection := state.NewCommand(ledgertest.Now, f.SignAction(&record.SetProtocolVersion{Version: futureVersion}))
	requireEqual(t, "refusal by a leader", errors.Is(f.GetView().CheckCommand(selection), state.ErrInvalid), true)
	_, applyErr := f.Apply(f.Store.NewBatch(), wire.Encode(selection))
	_, replayErr := f.Replay(f.Store.NewBatch(), selection.Record, nil)
	editHead(f.Store, func(_ kv.Batch, fields []uint64) []uint64 {
		fields[highestVersionField] = uint64(futureVersion)
		return append(fields, 0, 0, uint64(protocol.Version5))
	})
	for _, err := range []error{applyErr, replayErr, f.Reload()} {
		if err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("the error is %v, expected a request to upgrade", err)
		}
	}
}
