package apiserver_test

import (
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// The recovered ledger has regrown past a cursor of the lost one, which was at protocol version 3.
func TestVerdictCursorSkipsNothingAfterALastResortFromVersion3(t *testing.T) {
	var cursor uint64
	listVerdicts := func(verdictCount int, extendLedger func(*service)) (listedCount int) {
		s := startService(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
		extendLedger(s)
		for dealer := verdictCount; dealer > 0; dealer-- {
			s.fixture.CommitBody(ledgertest.NewEquivocation(session, protocol.Index(dealer)))
		}
		for verdict, err := range s.openClient(t, "alice", client.Config{}).ListVerdicts(t.Context(), cursor) {
			requireSuccess(t, err)
			cursor, listedCount = verdict.Cursor, listedCount+1
		}
		return listedCount
	}
	lostCount := listVerdicts(1, func(s *service) {
		s.fixture.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty("lost")})
	})
	if recoveredCount := listVerdicts(2, func(s *service) { s.recordRecovery(5) }); lostCount != 1 || recoveredCount != 2 {
		t.Fatalf("the lost ledger lists %d verdicts and the recovered one %d, expected 1 and 2", lostCount, recoveredCount)
	}
}

// An SDK without cursors sends a plain index of the lost ledger with a certified pin. A later one sends the same
// request for an index of the recovered ledger. That is a limit in docs/security.md.
func TestOnlyTheSDKCanResolveAReusedIndexWithACertifiedPin(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
	s.recordRecovery(5)
	s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1))
	reusedIndex := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 2)).Index
	page, err := s.connectAs(t, "alice").ListVerdicts(t.Context(), &keyforgev1.ListVerdictsRequest{
		AfterLedgerIndex: reusedIndex, Pin: &keyforgev1.Pin{Certified: true}})
	requireSuccess(t, err)
	listedCount := 0
	for _, err := range s.openClient(t, "alice", client.Config{}).ListVerdicts(t.Context(), reusedIndex) {
		requireSuccess(t, err)
		listedCount++
	}
	if len(page.GetVerdicts()) != 0 || listedCount != 2 {
		t.Fatalf("the page has %d verdicts and the SDK lists %d, expected 0 and 2", len(page.GetVerdicts()), listedCount)
	}
}
