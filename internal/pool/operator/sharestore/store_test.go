package sharestore

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

var (
	testOwner   = Owner{ClusterID: protocol.ClusterID{1}, SigningKey: protocoltest.NewKey("operator").GetPublicKey()}
	testKeyring = protocol.NewKeyring(testOwner.ClusterID, protocoltest.NewKey("operator"), 1, protocol.EpochSecret{1})
	testShare   = group.Ed25519Group.ReduceScalar(&[64]byte{0: 7, 63: 9})
)

func newStoredEntry(t testing.TB) *Entry {
	entry := &Entry{PublicKey: []byte("key"), Curve: group.Ed25519, Index: 3, Epoch: 1}
	if err := entry.SealShare(testKeyring, testShare, protocoltest.NewRandom("nonce")); err != nil {
		t.Fatal(err)
	}
	return entry
}

func TestShareIsEncryptedAndBoundToItsEntry(t *testing.T) {
	entry := newStoredEntry(t)
	if bytes.Contains(wire.Encode(entry), testShare.Append(nil)) {
		t.Fatal("the encoded entry contains the plaintext share")
	}
	if share, err := entry.OpenShare(testKeyring); err != nil || !share.Equal(testShare) {
		t.Fatalf("OpenShare returned another share, or %v", err)
	}
	otherKeyring := protocol.NewKeyring(testOwner.ClusterID, protocoltest.NewKey("operator"), 1, protocol.EpochSecret{2})
	if _, err := entry.OpenShare(otherKeyring); err == nil {
		t.Error("the share decrypts with the signing key and another epoch secret")
	}
	for name, modify := range map[string]func(*Entry){
		"public key": func(e *Entry) { e.PublicKey = []byte("other") },
		"generation": func(e *Entry) { e.Generation++ },
		"index":      func(e *Entry) { e.Index++ },
	} {
		modified := *entry
		modify(&modified)
		if _, err := modified.OpenShare(testKeyring); err == nil {
			t.Errorf("the share decrypts with another %s", name)
		}
	}
}

func TestOpenRefusesOtherOwnerAndVersion(t *testing.T) {
	database := kvtest.NewMemory()
	protocoltest.Require(Open(database, testOwner))
	if _, err := Open(database, Owner{ClusterID: protocol.ClusterID{2}, SigningKey: testOwner.SigningKey}); err == nil ||
		!strings.Contains(err.Error(), "belongs to") {
		t.Errorf("error for another cluster is %v", err)
	}
	batch := database.NewBatch()
	batch.Set(metadataKey, []byte{formatVersion + 1})
	if err := batch.Commit(kv.NoSync); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(database, testOwner); err == nil || !strings.Contains(err.Error(), "format version is 2") {
		t.Errorf("error for a later format is %v", err)
	}
}

func TestFailedUpdateChangesNothing(t *testing.T) {
	store := protocoltest.Require(Open(kvtest.NewMemory(), testOwner))
	entry, cause := newStoredEntry(t), errors.New("cause")
	err := store.Update(func(transaction *Transaction) error {
		transaction.Progress.Cursor = 5
		return errors.Join(transaction.PutEntry(entry, nil), cause)
	})
	if !errors.Is(err, cause) || store.GetProgress().Cursor != 0 || len(store.ListEpochUsage()) != 0 ||
		protocoltest.Require(store.GetEntry(entry.PublicKey)) != nil {
		t.Fatalf("Update returned %v and left metadata %+v", err, store.metadata)
	}
}

// After any updates and a crash at any commit, generations never decrease and the counts match the entries.
func TestCountsMatchEntriesAfterCrash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		database := kvtest.NewMemory()
		store := protocoltest.Require(Open(database, testOwner))
		for range rapid.IntRange(1, 30).Draw(t, "updateCount") {
			generation := rapid.Uint32Range(0, 3).Draw(t, "generation")
			entry := &Entry{
				PublicKey: []byte{rapid.ByteRange(0, 3).Draw(t, "key")}, Generation: generation,
				SessionID:   protocol.SessionID{byte(generation)},
				Epoch:       rapid.Uint32Range(1, 3).Draw(t, "epoch"),
				State:       State(rapid.IntRange(0, int(stateCount)-1).Draw(t, "state")),
				sealedShare: make([]byte, sealedSize),
			}
			before := protocoltest.Require(store.GetEntry(entry.PublicKey))
			err := store.Update(func(transaction *Transaction) error {
				if rapid.Bool().Draw(t, "isDeletion") {
					return transaction.DeleteSuperseded(entry.PublicKey, generation)
				}
				return transaction.PutEntry(entry, new(protocol.Outcome))
			})
			after := protocoltest.Require(store.GetEntry(entry.PublicKey))
			if err != nil || before != nil && (after == nil && before.Generation >= generation || after != nil &&
				after.Generation < before.Generation) {
				t.Fatalf("generation %d changed entry %+v to %+v, error %v", generation, before, after, err)
			}
		}
		store = protocoltest.Require(Open(database.Crash(rapid.IntRange(0, database.CountUnsynced()).Draw(t, "keptCount")),
			testOwner))
		var scanned, counted [4][stateCount]uint64
		var isRecovering bool
		err := store.ScanEntries(func(entry *Entry) error {
			scanned[entry.Epoch][entry.State]++
			isRecovering = isRecovering || entry.State == StateRecovering
			return nil
		})
		for _, usage := range store.ListEpochUsage() {
			counted[usage.Epoch] = usage.EntryCounts
		}
		if hasOutcome := protocoltest.Require(store.FindRecovery()) != nil; err != nil || scanned != counted ||
			hasOutcome != isRecovering {
			t.Fatalf("scanned %v, counted %v, recovery outcome %t, error %v", scanned, counted, hasOutcome, err)
		}
	})
}

func FuzzDecodeValues(f *testing.F) {
	f.Add(wire.Encode(newStoredEntry(f)))
	f.Add(wire.Encode(&metadata{owner: testOwner, epochs: []EpochUsage{{Epoch: 1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry := new(Entry)
		for _, value := range []wire.Value{entry, new(metadata)} {
			if wire.Decode(data, value) != nil {
				continue
			}
			if !bytes.Equal(wire.Encode(value), data) {
				t.Fatalf("%T has two encodings", value)
			}
			if value == entry {
				if _, err := entry.OpenShare(testKeyring); err == nil {
					t.Fatal("an entry decrypts without its public key")
				}
			}
		}
	})
}
