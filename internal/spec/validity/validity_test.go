package validity_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestConstructorsRefuseUnverifiableInput(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	index := f.IssueKey("vault", group.Ed25519).Index
	view := f.GetView()
	key := protocoltest.Require(view.GetKey(f.GetVault("vault").GetCurrentGeneration()))
	encoded := protocoltest.Require(view.GetEntry(index))
	proof := protocoltest.Require(view.ProvePrefixInclusion(view.Size, index))
	checkpoint := protocoltest.Require(validity.VerifyCheckpoint(f.Genesis, f.SignCheckpoint()))
	entry := protocoltest.Require(validity.VerifyEntry[*record.Issue](checkpoint, index, encoded, proof))
	protocoltest.Require(validity.VerifyKey(f.Genesis, key.Descriptor, &entry.GetBody().Key))

	otherCluster, otherThreshold, forged := *f.Genesis, *f.Genesis, *key.Record
	otherCluster.ClusterID[0]++
	otherThreshold.Threshold++
	forged.OffsetProof[40]++
	for name, err := range map[string]error{
		"an unsigned checkpoint": getError(validity.VerifyCheckpoint(f.Genesis, view.ComputeCheckpoint())),
		"a foreign checkpoint":   getError(validity.VerifyCheckpoint(&otherCluster, f.SignCheckpoint())),
		"a zero checkpoint": getError(validity.VerifyEntry[*record.Issue](new(validity.Checkpoint), index, encoded,
			proof)),
		"another index":     getError(validity.VerifyEntry[*record.Issue](checkpoint, index-1, encoded, proof)),
		"another kind":      getError(validity.VerifyEntry[*record.Abort](checkpoint, index, encoded, proof)),
		"a foreign key":     getError(validity.VerifyKey(&otherCluster, key.Descriptor, key.Record)),
		"another threshold": getError(validity.VerifyKey(&otherThreshold, key.Descriptor, key.Record)),
		"a forged key":      getError(validity.VerifyKey(f.Genesis, key.Descriptor, &forged)),
	} {
		if err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func getError[T any](_ T, err error) error { return err }
