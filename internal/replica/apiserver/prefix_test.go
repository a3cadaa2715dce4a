package apiserver

import (
	"context"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// laggingBackend certifies view only for a size beyond certifiedView.
type laggingBackend struct {
	Backend
	certifiedView, view *ledger.View
}

func (b laggingBackend) GetView() *ledger.View { return b.view }

func (laggingBackend) WaitForStoredShares(context.Context, []uint64, bool) error { return nil }

func (b laggingBackend) WaitForCertification(_ context.Context, size uint64) (*ledger.CertifiedLog, error) {
	if size > b.certifiedView.Size {
		return ledgertest.CertifyView(b.view, record.CertificationQuorum), nil
	}
	return ledgertest.CertifyView(b.certifiedView, record.CertificationQuorum), nil
}

func TestReadWaitsOnlyForTheCertificationOfItsKeysAndItsPin(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.IssueKey("certified", group.Ed25519)
	certified := f.GetView()
	f.IssueKey("committed", group.Ed25519)
	latest := f.GetView().ComputeCheckpoint()
	s := &server{Options: Options{Backend: laggingBackend{certifiedView: certified, view: f.GetView()},
		Authority: protocol.NewAuthorityTracker(f.Genesis)}}
	ctx := context.WithValue(t.Context(), callerContextKey{}, caller{key: f.Genesis.Administrators[0].Key})
	for _, test := range []struct {
		vaultID               string
		pinSize, expectedSize uint64
	}{
		{"certified", 0, certified.Size},
		{"committed", 0, latest.Size},
		{"absent", 0, latest.Size},
		{"certified", latest.Size, latest.Size},
	} {
		s.certifiedView.Store(nil)
		protocoltest.Require(s.certifyPrefix(ctx, f.GetView(), 1))
		read := protocoltest.Require(s.readLocalVaults(ctx, &keyforgev1.Pin{Size: test.pinSize, Root: latest.Root[:]},
			log.Owner{Tenant: ledgertest.Tenant, VaultID: test.vaultID}))
		var checkpoint record.Checkpoint
		if err := wire.Decode(read.proof.GetCheckpoint(), &checkpoint); err != nil || checkpoint.Size != test.expectedSize {
			t.Errorf("%+v: the checkpoint has size %d, and the error is %v", test, checkpoint.Size, err)
		}
		if read.vaults[0].IsIssued() == (test.vaultID == "absent") {
			t.Errorf("%+v: IsIssued is %t", test, read.vaults[0].IsIssued())
		}
	}
}
