package apiserver_test

import (
	"errors"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// A recovery adds no record at version 3, so the ledger is just another one that has regrown past the cursor.
func TestVerdictCursorSkipsNothingAfterARecoveryAtVersion3(t *testing.T) {
	var cursor uint64
	listVerdicts := func(verdictCount int, auditors ...string) (listedCount int) {
		s := startService(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
		for _, name := range auditors {
			s.fixture.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty(name)})
		}
		for dealer := verdictCount; dealer > 0; dealer-- {
			s.fixture.CommitBody(ledgertest.NewEquivocation(session, protocol.Index(dealer)))
		}
		for verdict, err := range s.openClient(t, "alice", client.Config{}).ListVerdicts(t.Context(), cursor) {
			requireSuccess(t, err)
			cursor, listedCount = verdict.Cursor, listedCount+1
		}
		return listedCount
	}
	if listedCount := listVerdicts(1, "lost"); listedCount != 1 {
		t.Fatalf("the lost ledger lists %d verdicts, expected 1", listedCount)
	}
	knownissue.Bug{Name: "cursor-skips-at-version-3"}.ExpectFailure(t, func() error {
		if listVerdicts(2) == 0 {
			return errors.New("the listing omits a verdict against another operator")
		}
		return nil
	})
}

// An earlier SDK sends a plain index with a certified pin. Its lost ledger had a verdict at that index too.
func TestVerdictCursorOfAnEarlierSDKSkipsNothingAfterARecovery(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
	s.recordRecovery(5)
	s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1))
	reusedIndex := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 2)).Index
	page, err := s.connectAs(t, "alice").ListVerdicts(t.Context(), &keyforgev1.ListVerdictsRequest{
		AfterLedgerIndex: reusedIndex, Pin: &keyforgev1.Pin{Certified: true}})
	knownissue.Bug{Name: "earlier-sdk-cursor-skips"}.ExpectFailure(t, func() error {
		if err == nil && len(page.GetVerdicts()) == 0 {
			return errors.New("the page omits both verdicts of the recovered ledger")
		}
		return nil
	})
}
