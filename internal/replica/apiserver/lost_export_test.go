package apiserver_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func (s *virtualService) connectExporter(t *testing.T) *client.Client {
	for index := range 200 {
		s.fixture.IssueKey(fmt.Sprint(index), group.Ed25519)
	}
	return s.connectClient(t, "alice", balancerAddress)
}

// loseExportingReplica stops the replica of the next export in its middle, and extends the ledger.
func (s *virtualService) loseExportingReplica() {
	s.setConditions(nettest.Conditions{BytesPerSecond: 100_000})
	time.AfterFunc(4*time.Second, func() {
		_ = s.replicas[0].Close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fixture.IssueKey("later", group.Ed25519)
	})
}

func TestLedgerExportContinuesOnAnotherReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectExporter(t)
		var expected, actual bytes.Buffer
		requireSuccess(t, s.connectClient(t, "alice", s.endpoints[0]).ExportLedger(t.Context(), &expected))
		s.loseExportingReplica()
		if err := alice.ExportLedger(t.Context(), &actual); err != nil || actual.String() != expected.String() {
			t.Errorf("the export returned %v with %d bytes, expected the %d of an uninterrupted one", err, actual.Len(),
				expected.Len())
		}
	})
}

func TestExportWithRecoveryDataFailsWithItsReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectExporter(t)
		s.loseExportingReplica()
		knownissue.Bug{Name: "export-fails-with-its-replica"}.ExpectFailure(t, func() error {
			err := alice.ExportLedgerWithRecoveryData(t.Context(), io.Discard)
			if err != nil {
				requireError(t, err, client.ErrUnavailable, "incomplete")
			}
			return err
		})
		if err := alice.ExportLedgerWithRecoveryData(t.Context(), io.Discard); err != nil {
			t.Errorf("the repeated export returned %v, expected success", err)
		}
	})
}
