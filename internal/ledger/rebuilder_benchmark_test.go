package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/kv/pebblekv"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
)

// BenchmarkRebuild verifies real unanimous keys of both curves into a store on disk. Run it with -benchtime 1x, because
// the signature caches make a repetition faster.
func BenchmarkRebuild(b *testing.B) {
	const keyCount = 2000
	f := fixture{ledgertest.NewFixture(protocoltest.NewCluster(300, 31, 21), kvtest.NewMemory())}
	for number := range keyCount {
		f.IssueKey(formatVaultID(number), protocoltest.Curves[number%len(protocoltest.Curves)])
	}
	for b.Loop() {
		store := protocoltest.Require(pebblekv.Open(b.TempDir(), pebblekv.Options{Profile: pebblekv.ProfileLarge}))
		requireEqual(b, "the error", f.newRebuilder(store, new(protocol.Secret)).AddStore(b.Context(), f.Store), nil)
		requireEqual(b, "the error of Close", store.Close(), nil)
	}
	b.ReportMetric(float64(b.N*keyCount)/b.Elapsed().Seconds(), "keys/s")
}
