package ledger_test

import (
	"context"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/query"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestAddressIndexFindsKeysThatAreIssuedAfterASearch(t *testing.T) {
	f := newFixture(4, 4, 3)
	var index query.AddressIndex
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
	_, err := new(query.AddressIndex).SearchVault(canceled, &f.GetView().View, make([]byte, 32))
	requireEqual(t, "an interrupted search reports its context", errors.Is(err, context.Canceled), true)
}
