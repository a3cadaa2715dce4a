package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

// BenchmarkRebuild adds real unanimous keys of both curves into a store on disk. Run it with -benchtime 1x, because
// the signature caches make a repetition faster.
func BenchmarkRebuild(b *testing.B) {
	const keyCount = 1500
	f := fixture{ledgertest.NewFixture(protocoltest.NewCluster(300, 31, 21), kvtest.NewMemory())}
	registrations := f.readSegment()
	for number := range keyCount {
		f.IssueKey(formatVaultID(number), protocoltest.Curves[number%len(protocoltest.Curves)])
	}
	for b.Loop() {
		b.StopTimer()
		store := protocoltest.Require(pebblekv.Open(b.TempDir(), pebblekv.Options{Profile: pebblekv.ProfileLarge}))
		b.Cleanup(func() { requireEqual(b, "the error of Close", store.Close(), nil) })
		rebuilder := f.newRebuilder(store, new(protocol.Secret))
		requireEqual(b, "the error of the registrations", rebuilder.AddSegment(registrations), nil)
		b.StartTimer()
		requireEqual(b, "the error", rebuilder.AddStore(b.Context(), f.Store), nil)
	}
	b.ReportMetric(float64(b.N*keyCount)/b.Elapsed().Seconds(), "keys/s")
}
