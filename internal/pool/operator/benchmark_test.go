package operator

import (
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/pebblekv"
)

// BenchmarkOutcome measures the two steps that turn an outcome of a committee of 31 into a stored share.
func BenchmarkOutcome(b *testing.B) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	self := cluster.Operators[15]
	epochs := newEpochSet(cluster.Genesis.ClusterID, &identity.KeyFile{SigningKey: self.SigningKey,
		Epochs: []identity.EpochSecret{{Epoch: 1, Secret: self.Secret}}}, nil)
	var derived *derivation
	for _, curve := range protocoltest.Curves {
		session := cluster.NewSession(curve)
		encoded := wire.Encode(&protocol.Outcome{Descriptor: *session.Descriptor, Record: session.IssueUnanimous()})
		derive := func() {
			outcome := new(protocol.Outcome)
			if err := wire.Decode(encoded, outcome); err != nil {
				b.Fatal(err)
			}
			derived = deriveStoredShare(outcome, nil, self.SigningKey.GetPublicKey(), epochs)
		}
		derive()
		b.Run("derive/"+curve.String(), func(b *testing.B) {
			for b.Loop() {
				derive()
			}
		})
	}
	for _, mode := range []string{"lazy", "synced"} {
		b.Run("store/"+mode, func(b *testing.B) {
			database := protocoltest.Require(pebblekv.Open(b.TempDir(), pebblekv.Options{}))
			defer database.Close()
			random := protocoltest.NewRandom(mode)
			n := &Node{options: Options{Random: random}, logger: slog.Default(),
				shares: protocoltest.Require(sharestore.Open(database, sharestore.Owner{}))}
			for b.Loop() {
				protocoltest.Require(random.Read(derived.entry.PublicKey))
				err := n.shares.Update(func(t *sharestore.Transaction) error { return n.storeDerivation(t, derived) })
				if err == nil && mode == "synced" {
					err = database.Sync()
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
