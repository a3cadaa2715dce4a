package apiserver_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestLedgerExportFailsWithItsReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		for index := range 200 {
			s.fixture.IssueKey(fmt.Sprint(index), group.Ed25519)
		}
		s.setConditions(nettest.Conditions{BytesPerSecond: 100_000})
		time.AfterFunc(4*time.Second, func() { _ = s.replicas[0].Close() })
		alice := s.connectClient(t, "alice", balancerAddress)
		knownissue.Bug{Name: "export-fails-with-its-replica"}.ExpectFailure(t, func() error {
			err := alice.ExportLedger(t.Context(), io.Discard)
			if err != nil {
				requireError(t, err, client.ErrUnavailable, "incomplete")
			}
			return err
		})
		if err := alice.ExportLedger(t.Context(), io.Discard); err != nil {
			t.Errorf("the repeated export returned %v, expected success", err)
		}
	})
}
