package apiserver

import (
	"context"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// racingBackend applies an authority change after its first certification.
type racingBackend struct {
	Backend
	fixture *ledgertest.Fixture
}

func (b racingBackend) GetView() *ledger.View { return b.fixture.GetView() }

func (b racingBackend) WaitForCertification(context.Context, uint64) (*ledger.CertifiedLog, error) {
	view := b.GetView()
	if view.GetAuthority().Number == 0 {
		b.fixture.CommitAction(ledgertest.NewAdministratorChange(view.GetAuthority(), "first", "second", "third"))
	}
	return ledgertest.CertifyView(view, record.CertificationQuorum), nil
}

func TestExportThatOverlapsAKeyReplacementIsRetried(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version3
	s := &server{Options: Options{Backend: racingBackend{fixture: ledgertest.NewFixture(cluster, kvtest.NewMemory())}}}
	_, _, err := s.certifyExport(t.Context(), s.Backend.GetView(), s.Backend.GetView().Size)
	if refused, isRefused := errors.AsType[*refusal.Error](err); !isRefused || refused.Reason != refusal.NoQuorum {
		t.Errorf("the error is %v, expected a retryable refusal", err)
	}
	if _, _, err := s.certifyExport(t.Context(), s.Backend.GetView(), s.Backend.GetView().Size); err != nil {
		t.Error(err)
	}
}
