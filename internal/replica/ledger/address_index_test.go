package ledger_test

import (
	"context"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestAddressIndexFindsKeysThatAreIssuedAfterASearch(t *testing.T) {
	f := newFixture(4, 4, 3)
	index := ledgertest.NewAddressIndex()
	requireFound := func(vaultID string, issueIndex uint64) {
		t.Helper()
		publicKey := protocoltest.Require(f.GetView().GetKeyRecord(issueIndex)).PublicKey
		for _, input := range [][]byte{publicKey, protocoltest.Require(address.BitcoinTaproot.ComputePayload(publicKey))} {
			requireEqual(t, "vault ID", protocoltest.Require(index.SearchVault(t.Context(), &f.GetView().View,
				input)).Owner.VaultID,
				vaultID)
		}
		alteredKey := protocoltest.Require(address.BitcoinTaproot.ComputePayload(publicKey))
		alteredKey[len(alteredKey)-1] ^= 1
		for _, input := range [][]byte{make([]byte, 32), alteredKey} {
			_, err := index.SearchVault(t.Context(), &f.GetView().View, input)
			requireEqual(t, "an unknown key is not found", errors.Is(err, ledger.ErrNotFound), true)
		}
	}
	open := f.OpenSession("open", group.Secp256k1)
	f.IssueKey("other curve", group.Ed25519)
	requireFound("first", f.IssueKey("first", group.Secp256k1).ClosedSession.CloseIndex)
	requireFound("open", f.CommitIssue(open, open.IssueUnanimous(), nil).ClosedSession.CloseIndex)
	requireFound("last", f.IssueKey("last", group.Secp256k1).ClosedSession.CloseIndex)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := ledgertest.NewAddressIndex().SearchVault(canceled, &f.GetView().View, make([]byte, 32))
	requireEqual(t, "an interrupted search reports its context", errors.Is(err, context.Canceled), true)
}

// batchCounter counts the batches of a store.
type batchCounter struct {
	kv.Store
	batchCount int
}

func (s *batchCounter) NewBatch() kv.Batch {
	s.batchCount++
	return s.Store.NewBatch()
}

func TestStoredAddressIndexOutlastsARestartOnlyWithItsLedger(t *testing.T) {
	store := &batchCounter{Store: kvtest.NewMemory()}
	searchAfterRestart := func(f fixture, payload []byte) (*state.Vault, error) {
		index := query.NewAddressIndex(store, ledgertest.AddressIndexPrefix)
		return index.SearchVault(t.Context(), &f.GetView().View, payload)
	}
	otherPayload := make([]byte, address.KeyPayloadSize)
	for index, vaultIDs := range [][]string{{"first", "second"}, {"same size", "other root"}, {"shorter"}} {
		f := newFixture(4, 4, 3)
		var payload []byte
		for _, vaultID := range vaultIDs {
			issueIndex := f.IssueKey(vaultID, group.Secp256k1).Index
			keyRecord := protocoltest.Require(f.GetView().GetKeyRecord(issueIndex))
			payload = protocoltest.Require(address.BitcoinTaproot.ComputePayload(keyRecord.PublicKey))
		}
		for range 2 {
			requireEqual(t, "vault ID", protocoltest.Require(searchAfterRestart(f, payload)).Owner.VaultID,
				vaultIDs[len(vaultIDs)-1])
			requireEqual(t, "a key of the previous ledger is not found", isNotFound(searchAfterRestart(f, otherPayload)), true)
			requireEqual(t, "the count of indexed pages", store.batchCount, index+1)
		}
		otherPayload = payload
	}
}
