package ledger_test

import (
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

func formatVaultID(number int) string {
	return protocol.ComputeDigest("vault-id", fmt.Append(nil, number)).String()[:36]
}

// applyKeys applies b.N keys in batches, and times only Apply and Commit. It repeats one real record and
// a few draw proofs, which costs the same, because Apply verifies neither and the store does not compress.
func applyKeys(b *testing.B, f *ledgertest.Fixture) (elapsed time.Duration) {
	const keysPerBatch = 8
	keyRecord := f.NewSession(group.Ed25519).IssueUnanimous()
	proofs := make([]signature.VRFProof, 1024)
	for number := range proofs {
		proofs[number] = f.VRFKey.ProveVRF(fmt.Append(nil, number))
	}
	for first := 0; first < b.N; first += keysPerBatch {
		var opens, issues [][]byte
		for number := first; number < min(first+keysPerBatch, b.N); number++ {
			owner := &log.Owner{Tenant: ledgertest.Tenant, VaultID: formatVaultID(number)}
			open := &record.Open{VaultHash: protocol.ComputeVaultHash(protocol.Digest{}, owner.VaultID), Curve: group.Ed25519,
				DrawProof: proofs[number%len(proofs)]}
			command := state.NewCommand(ledgertest.Now, open)
			command.Owner, keyRecord.PublicKey = owner, open.VaultHash[:]
			opens = append(opens, wire.Encode(command))
			issues = append(issues,
				wire.Encode(state.NewCommand(ledgertest.Now, &record.Issue{SessionID: open.DeriveSessionID(), Key: *keyRecord})))
		}
		start := time.Now()
		for _, commands := range [][][]byte{opens, issues} {
			batch := f.Store.NewBatch()
			for _, command := range commands {
				requireEqual(b, "rejection", protocoltest.Require(f.Apply(batch, command)).Rejection, nil)
			}
			requireEqual(b, "commit error", batch.Commit(kv.NoSync), nil)
			f.Publish()
		}
		elapsed += time.Since(start)
	}
	return elapsed
}

func measureDirectory(directory string) (size int64) {
	for _, name := range protocoltest.Require(fs.Glob(os.DirFS(directory), "*")) {
		if info, err := fs.Stat(os.DirFS(directory), name); err == nil {
			size += info.Size()
		}
	}
	return size
}

// BenchmarkLedger stores b.N keys on Pebble, then measures a restart, random reads and a repair scan at that size.
func BenchmarkLedger(b *testing.B) {
	const readCount = 2000
	for _, operatorCount := range []int{300, 3000} {
		b.Run(fmt.Sprint("operators=", operatorCount), func(b *testing.B) {
			directory, options := b.TempDir(), pebblekv.Options{Profile: pebblekv.ProfileLarge}
			f := ledgertest.NewFixture(ledgertest.NewCluster(operatorCount, 31, 21),
				protocoltest.Require(pebblekv.Open(directory, options)))
			b.ReportMetric(float64(applyKeys(b, f).Nanoseconds())/float64(b.N), "ns/op")
			b.ReportMetric(float64(f.GetView().Counters.StoredBytes)/float64(b.N), "row-bytes/key")
			requireEqual(b, "close error", f.Store.Close(), nil)
			store := protocoltest.Require(pebblekv.Open(directory, options))
			defer func() { requireEqual(b, "close error", store.Close(), nil) }()

			start := time.Now()
			view := protocoltest.Require(ledger.Load(store, f.Genesis)).GetView()
			b.ReportMetric(time.Since(start).Seconds()*1e3, "load-ms")
			start = time.Now()
			for number := range readCount {
				vault := protocoltest.Require(view.FindVault(log.Owner{Tenant: ledgertest.Tenant,
					VaultID: formatVaultID(number * b.N / readCount)}))
				protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
			}
			b.ReportMetric(time.Since(start).Seconds()*1e6/readCount, "read-us")
			start = time.Now()
			runRepairScan(view, 26, 1000)
			b.ReportMetric(float64(time.Since(start).Nanoseconds())/float64(b.N), "scan-ns/key")
			b.ReportMetric(float64(measureDirectory(directory))/float64(b.N), "disk-bytes/key")
		})
	}
}
