package ledger_test

import (
	"bytes"
	"testing"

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

// rebuildFromPeers rebuilds the fixture's ledger in an empty store, and asks peers in cyclic order.
func (f fixture) rebuildFromPeers(t *testing.T, peers ...kv.Reader) (store kv.Store, refusalCount int) {
	t.Helper()
	store = kvtest.NewMemory()
	own := protocoltest.Require(ledger.Load(store, f.Genesis)).GetView()
	rebuild := protocoltest.Require(ledger.NewPeerRebuild(store, own, f.GetView().ComputeCheckpoint()))
	for source := 0; source < 100; {
		request, isComplete, err := rebuild.NextRequest()
		requireEqual(t, "the error", err, nil)
		if isComplete {
			return store, refusalCount
		}
		response, err := ledger.ServePeerRebuild(peers[source%len(peers)], request, 1000)
		if err == nil && rebuild.AddResponse(response) == nil {
			continue
		} else if err == nil {
			refusalCount++
		}
		source++
		rebuild.ChangeSource()
	}
	t.Fatal("the rebuild does not complete")
	return nil, 0
}

// editRow returns a copy of the fixture's store. edit returns nil to delete the row.
func (f fixture) editRow(key []byte, edit func(value []byte) []byte) kv.Reader {
	forged := f.Store.(*kvtest.Memory).Clone()
	batch := forged.NewBatch()
	if value := edit(protocoltest.Require(forged.Get(key))); value != nil {
		batch.Set(key, value)
	} else {
		batch.Delete(key)
	}
	return protocoltest.Require(forged, batch.Commit(kv.NoSync))
}

func newIndexKey(table byte, index uint64) []byte {
	return []byte{ledger.KeyPrefix, table, 0, 0, 0, 0, 0, 0, 0, byte(index)}
}

func TestPeerRebuildReplacesASourceThatForgesOrWithholds(t *testing.T) {
	f := newHistoryFixture(t)
	renameVault := func(session *state.Session, vaultID string) kv.Reader {
		return f.editRow(append([]byte("le"), session.VaultHash[:]...), func(row []byte) []byte {
			return bytes.Replace(row, []byte(vaultID), bytes.ToUpper([]byte(vaultID)), 1)
		})
	}
	recoveryKey := newIndexKey('y', f.disputed.CloseIndex)
	withholding := f.editRow(recoveryKey, func([]byte) []byte { return nil })
	forgedRecovery := f.editRow(recoveryKey, func(row []byte) []byte { row[200]++; return row })
	for name, forged := range map[string]kv.Reader{
		"version 2 owner": renameVault(f.earlier, "earlier"),
		"version 3 owner": renameVault(f.disputed, "disputed"),
		"recovery data":   forgedRecovery,
		"valid entry of another branch": f.editRow(newIndexKey('z', 1), func(row []byte) []byte {
			var entry record.Record
			protocoltest.Require(0, wire.Decode(row, &entry))
			entry.Time++
			return wire.Encode(&entry)
		}),
	} {
		store, refusalCount := f.rebuildFromPeers(t, forged, kvtest.NewMemory(), f.Store)
		requireEqual(t, "the refusals of a forged "+name, refusalCount, 1)
		f.requireSameRows(t, store)
	}
	store, refusalCount := f.rebuildFromPeers(t, withholding, forgedRecovery, withholding, f.Store)
	requireEqual(t, "the refusals of forged missing recovery data", refusalCount, 1)
	f.requireSameRows(t, store)

	store, _ = f.rebuildFromPeers(t, withholding)
	missing := protocoltest.Require(f.newRebuilder(store, nil).GetView().ListMissingRecoveryData(0, 10))
	requireEqual(t, "the number of keys whose recovery data no peer has", len(missing), 1)
}

func TestPeerRebuildKeepsAForeignOwnerThatEveryPeerHas(t *testing.T) {
	f := fixture{commitForeignOpen(t, log.Owner{Tenant: "other", VaultID: "unrelated"}).Fixture}
	store, _ := f.rebuildFromPeers(t, f.Store)
	f.requireSameRows(t, store)
}

func TestPeerRebuildRefusesATargetOfAnotherBranch(t *testing.T) {
	own, other := newSpendingFixture(t, protocol.Version3), newSpendingFixture(t, protocol.Version3)
	own.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty("own")})
	for _, name := range []string{"same-size", "longer"} {
		other.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty(name)})
		rebuild, err := ledger.NewPeerRebuild(own.Store, own.GetView(), other.GetView().ComputeCheckpoint())
		if name == "longer" {
			request, _, _ := rebuild.NextRequest()
			err = rebuild.AddResponse(protocoltest.Require(ledger.ServePeerRebuild(other.Store, request, 1000)))
			requireEqual(t, "IsConsistent", rebuild.IsConsistent(), false)
		}
		requireErrorText(t, err, "does not extend")
	}
}
