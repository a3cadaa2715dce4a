package refereed

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestAddressesAreIndexedOnlyWithSpareTime(t *testing.T) {
	f, index := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory()), ledgertest.NewAddressIndex()
	issueIndex := f.IssueKey("vault", group.Secp256k1).Index
	publicKey := protocoltest.Require(f.GetView().GetKeyRecord(issueIndex)).PublicKey
	payload := protocoltest.Require(address.BitcoinTaproot.ComputePayload(publicKey))
	canceled, cancel := context.WithCancel(t.Context()) // A search with it indexes nothing.
	cancel()
	synctest.Test(t, func(t *testing.T) {
		var hasSpareTime atomic.Bool
		go addressIndexer{index, f.GetView, hasSpareTime.Load, slog.Default()}.runIndexer(t.Context())
		for _, expected := range []bool{false, true} {
			hasSpareTime.Store(expected)
			time.Sleep(2 * addressIndexInterval)
			synctest.Wait()
			if _, err := index.SearchVault(canceled, &f.GetView().View, payload); (err == nil) != expected {
				t.Errorf("with spare time %t, the search returns error %v", expected, err)
			}
		}
	})
}
