package offline

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestPoisonedShareWithSignedPadsNeedsNoRecoveryData(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version6
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	f.IssueKey("vault", group.Secp256k1)
	reshare := f.OpenSession("vault", group.Secp256k1)
	reshare.Dealings[1] = reshare.CorruptShares(2, 0b0001, 1)
	poisoned, _ := reshare.IssueWithPads(0b1110, 0b0001, 0b1110)
	f.CommitIssue(reshare, poisoned, nil)
	var file strings.Builder
	protocoltest.Require(0, export.WriteLedger(&file, f.GetView(),
		ledgertest.CertifyView(f.GetView(), record.CertificationQuorum).GetSigned()))

	var shares []control.Share
	victim := f.GetOperator(reshare.GetMember(1))
	err := RecoverShares(t.Context(), Options{Genesis: f.Genesis, Export: strings.NewReader(file.String()),
		Keys: &identity.KeyFile{SigningKey: victim.SigningKey, Epochs: []identity.EpochSecret{{Epoch: 1,
			Secret: victim.Secret}}},
		Scratch:   kvtest.NewMemory(),
		OnShare:   func(share control.Share) error { shares = append(shares, share); return nil },
		OnFailure: func(_ []byte, cause error) { t.Error(cause) }})
	if err != nil || len(shares) != 1 ||
		!protocoltest.Require(reshare.DecodeCommitments(&poisoned.Transcript)).VerifyShare(
			reshare.Group, 1, protocoltest.Require(reshare.Group.DecodeScalar(shares[0].Share))) {
		t.Fatalf("recovered %v with error %v, expected one valid share", shares, err)
	}
}
