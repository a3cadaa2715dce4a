package apiserver_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// recordRecovery returns the ledger index of a recovery from the whole ledger.
func (s *service) recordRecovery(restartTerm uint64) uint64 {
	return s.fixture.CommitAction(ledgertest.NewRecovery(s.fixture.GetView(), restartTerm, true)).Index
}

func TestVerdictCursorSkipsNothingAfterARecovery(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
	c := s.openClient(t, "alice", client.Config{})
	requireError(t, findFirstError(c.ListVerdicts(t.Context(), 1000)), client.ErrConflict, "start again from 0")
	kept := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1)).Index
	s.recordRecovery(5)
	first := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 2)).Index
	second := s.fixture.CommitBody(ledgertest.NewEquivocation(session, 3)).Index
	requireListing := func(afterIndex uint64, expected ...uint64) (cursor uint64) {
		t.Helper()
		var indices []uint64
		for verdict, err := range c.ListVerdicts(t.Context(), afterIndex) {
			requireSuccess(t, err)
			indices, cursor = append(indices, verdict.LedgerIndex), verdict.Cursor
		}
		if !slices.Equal(indices, expected) {
			t.Errorf("the verdicts after %d are %v, expected %v", afterIndex, indices, expected)
		}
		return cursor
	}
	requireListing(1000, first, second)
	requireListing(first, first, second) // The lost ledger may have had another verdict at that index.
	cursor := requireListing(kept, first, second)
	requireListing(cursor)
	for _, lostIndex := range []uint64{first, second, 1000} {
		request := fmt.Sprintf(`{"after_ledger_index": %d, "page_size": 1}`, lostIndex)
		s.requireResponse(t, "ListVerdicts", request, fmt.Sprint(cursor-second+first))
		s.requireResponse(t, "ListVerdicts", request, fmt.Sprint(cursor))
	}
	s.requireResponse(t, "ListVerdicts", fmt.Sprintf(`{"after_ledger_index": "%d", "page_size": 1}`, cursor-second+first),
		fmt.Sprint(cursor))
	s.requireResponse(t, "ListVerdicts", `{"after_ledger_index": 1000, "pin": {"certified": true}}`, "not a verdict of")
	s.recordRecovery(6)
	requireListing(cursor, kept, first, second)
	requireListing(second, first, second)
}

func TestAuditCursorSkipsNothingAfterARecovery(t *testing.T) {
	s := startService(t)
	s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	s.requireResponse(t, "ListAuditEvents", `{"start_index": 1000}`, "start again from 0")
	recoveryIndex := s.recordRecovery(5)
	s.fixture.ResumeTenant("alice")
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "vault"}, "vault", group.Ed25519)
	c := s.openClient(t, "alice", client.Config{Endpoints: s.endpoints})
	listEvents := func(startIndex uint64) (events []*client.AuditEvent) {
		for event, err := range c.ListAuditEvents(t.Context(), client.AuditOptions{StartIndex: startIndex}) {
			events = append(events, protocoltest.Require(event, err))
		}
		return events
	}
	for _, lostIndex := range []uint64{recoveryIndex + 2, 1000} {
		s.requireResponse(t, "ListAuditEvents", fmt.Sprintf(`{"start_index": %d}`, lostIndex), `"recovery"`)
		events := listEvents(lostIndex)
		if len(events) != 1 || events[0].LedgerIndex != recoveryIndex {
			t.Fatalf("the events from index %d are %v, expected the recovery", lostIndex, events)
		}
		if later := listEvents(events[0].Cursor); len(later) > 0 {
			t.Errorf("the events after the last one are %v", later)
		}
		nextCursor := events[0].Cursor - events[0].LedgerIndex - 1 + s.fixture.GetView().Size
		s.requireResponse(t, "ListAuditEvents", `{}`, fmt.Sprint(nextCursor))
	}
}
