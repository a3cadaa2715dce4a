package apiserver_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestWatchReportsAReplacedReplicaKeyAsAnOutage(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		replaced := protocol.Party{Name: s.fixture.Genesis.Referees[4].Name, Key: ledgertest.NewParty("new").Key}
		s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2", replaced))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var causes []error
		err := findFirstError(s.connectClient(t, "alice", s.endpoints[4]).WatchVerdictsAndOutages(ctx, 0,
			func(cause error) { causes = append(causes, cause) }))
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrVerification) || len(causes) != 1 {
			t.Errorf("the watch ended with %v after the outages %v, expected its timeout after one outage", err, causes)
		}
	})
}
