package ledger_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func storeInvalidRow(t *testing.T, store kv.Store, table byte, index uint64) {
	t.Helper()
	batch := store.NewBatch()
	batch.Set(binary.BigEndian.AppendUint64([]byte{ledger.KeyPrefix, table}, index), []byte{0xff})
	if err := batch.Commit(kv.NoSync); err != nil {
		t.Fatal(err)
	}
}

// applyBody commits the batch after success, and after state.ErrUnchanged.
func (f fixture) applyBody(t *testing.T, body record.Body) error {
	t.Helper()
	batch := f.Store.NewBatch()
	defer batch.Close()
	result, err := f.Apply(batch, wire.Encode(state.NewCommand(ledgertest.Now, body)))
	if err == nil || errors.Is(err, state.ErrUnchanged) {
		if err := errors.Join(result.Rejection, batch.Commit(kv.NoSync)); err != nil {
			t.Fatal(err)
		}
		f.Publish()
	}
	return err
}

func TestRowErrorInTheCheckOfARecordChangesNothing(t *testing.T) {
	f := newFixture(5, 3, 2)
	session := f.commitOpen("vault")
	storeInvalidRow(t, f.Store, 'x', session.OpenIndex)
	rows, size := listRows(f.Store), f.GetView().Size
	err := f.applyBody(t, &record.Abort{SessionID: session.ID, Reason: "test"})
	if !errors.Is(err, state.ErrUnchanged) || !errors.Is(err, ledger.ErrRow) || f.GetView().Size != size ||
		!slices.Equal(listRows(f.Store), rows) {
		t.Fatalf("Apply returned %v at size %d, expected a row error and no change", err, f.GetView().Size)
	}
	f.commitUnsignedKey("other")
}

func TestRowErrorInTheAuditBackfillFailsOnlyListings(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	storeInvalidRow(t, f.Store, 'z', 2)
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	_, _, err := f.GetView().ListAuditEvents(&auditlog.Filter{Tenant: ledgertest.Tenant}, 0, 10)
	if !errors.Is(err, ledger.ErrRow) {
		t.Fatalf("the listing has error %v, expected %v", err, ledger.ErrRow)
	}
}

// commitUntilSummary commits records until one of them has written a summary.
func (f fixture) commitUntilSummary(t *testing.T) {
	t.Helper()
	availabilities := []record.Availability{record.AvailabilityOffline, record.AvailabilityOnline}
	for index := range 1024 {
		transition := record.Transition{Availability: availabilities[index%2]}
		if err := f.applyBody(t, &record.SetAvailability{Transitions: []record.Transition{transition}}); err != nil {
			t.Fatal(err)
		}
	}
}

// A restart loses the session's references, so neither replica may decide a retirement.
func TestRowErrorInARecentSessionStopsNoReplica(t *testing.T) {
	f := newFixture(3, 3, 2)
	storeInvalidRow(t, f.Store, 'x', f.commitOpen("vault").OpenIndex)
	f.CommitBody(f.newRegistration(0, 2))
	for _, step := range []func(){func() {}, func() { f.commitUntilSummary(t) }} {
		step()
		for range 2 {
			err := f.applyBody(t, &record.RetireEpoch{EpochID: record.EpochID{Operator: 0, Epoch: 1}})
			if !errors.Is(err, state.ErrUnchanged) || !errors.Is(err, ledger.ErrRow) {
				t.Fatalf("the retirement of a member's epoch returned %v, expected a row error and no change", err)
			}
			if err := f.Reload(); err != nil {
				t.Fatal(err)
			}
		}
	}
	f.commitUnsignedKey("other")
}

func TestRowErrorInAClosedSessionChangesNoKeyCount(t *testing.T) {
	for _, table := range []byte{'x', 'v'} {
		f := newFixture(3, 3, 2)
		f.commitUnsignedKey("vault")
		f.CommitBody(f.newRegistration(0, 2))
		reshare := f.commitUnsignedKey("vault")
		f.commitOpen("other")
		storeInvalidRow(t, f.Store, table, map[byte]uint64{'x': reshare.OpenIndex, 'v': reshare.CloseIndex}[table])
		for range 2 {
			if err := f.Reload(); err != nil {
				t.Fatal(err)
			}
			operator := f.GetView().Registry.Operators[0]
			if earlier, later := operator.FindEpoch(1), operator.FindEpoch(2); earlier.IsReferenced() ||
				later.GetKeyCount() != 1 || later.GetSessionCount() != 1 {
				t.Fatalf("with an invalid row in table %c, the epochs have %d and %d keys, expected 0 and 1", table,
					earlier.GetKeyCount(), later.GetKeyCount())
			}
			f.commitUntilSummary(t)
		}
		f.CommitBody(&record.RetireEpoch{EpochID: record.EpochID{Operator: 0, Epoch: 1}})
	}
}
