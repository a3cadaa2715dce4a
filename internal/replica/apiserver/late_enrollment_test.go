package apiserver_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestCancellationVoidsAnEnrollmentInTransit(t *testing.T) {
	s := startRestorableService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	s.issueKeys("vault")
	interrupted := ledgertest.NewEnroll(s.fixture.GetView(), "alice", protocoltest.NewKey("alice").GetSigner(),
		protocoltest.NewKey("spending").GetSigner(), nil)
	c := s.openProcess(t, client.Config{})
	s.rejectsTenantRecords.Store(true) // Like the ledger, which has nothing to cancel.
	protocoltest.Require(c.CancelEnrollment(t.Context(), nil))
	knownissue.Bug{Name: "late-enrollment-follows-cancel"}.ExpectFailure(t, func() error {
		s.fixture.CommitBody(interrupted)
		if protocoltest.Require(c.GetSpendingKey(t.Context())).GetPendingKey() != "" {
			return errors.New("an enrollment that was signed before the cancellation is pending")
		}
		return nil
	})
}
