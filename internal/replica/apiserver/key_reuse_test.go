package apiserver_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func (s *virtualService) submitChange(t *testing.T, change record.Action) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	signed := ledgertest.SignCurrentAction(s.fixture.GetView().GetAuthority(), change)
	_, err := s.connectClient(t, s.getAdministratorName(), s.endpoints...).SubmitAdminAction(ctx,
		wire.Encode(&record.Record{Body: signed}))
	return err
}

func TestLaggingReplicaDoesNotAdoptAChangeWithAReusedKey(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
		s.replicas[1].staleView.Store(s.fixture.GetView())
		auditor, authority := ledgertest.NewParty("auditor"), s.fixture.GetView().GetAuthority()
		s.fixture.CommitAction(&record.AddAuditor{Party: auditor})
		countAdoptedChanges := func() int {
			reader := s.connectClient(t, s.getAdministratorName(), s.endpoints[1])
			protocoltest.Require(reader.GetReplicaStatus(t.Context(), 0))
			return len(reader.ListAuthorityChanges())
		}

		err := s.submitChange(t, ledgertest.NewVRFKeyChange(authority, "vrf-2",
			protocol.Party{Name: "referee-3", Key: auditor.Key}))
		requireErrorText(t, err, "already belongs")
		time.Sleep(time.Minute)
		if count := countAdoptedChanges(); count != 0 || !errors.Is(err, client.ErrConflict) {
			t.Fatalf("the lagging replica follows %d changes after the error %v, expected 0 after a conflict", count, err)
		}
		requireErrorText(t, s.submitChange(t, ledgertest.NewVRFKeyChange(authority, "vrf-2")), "no leader has committed it")
		if count := countAdoptedChanges(); count != 1 {
			t.Errorf("the lagging replica follows %d changes, expected the valid one", count)
		}
	})
}
