package apiserver_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestOnlyTheFirstConfirmationAfterARecoverySignsALink(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.LatestVersion} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.fixture.CommitAction(&record.SetProtocolVersion{Version: version})
			alice, key := s.connectClient(t, "alice", s.endpoints[0]), deriveSigner("kept")
			commitRecovery := func(restartTerm uint64) {
				s.fixture.CommitAction(ledgertest.NewRecovery(s.fixture.GetView(), restartTerm, true))
			}
			confirmKey := func(expectedRecordCount uint64) (sequence uint64) {
				t.Helper()
				size := s.fixture.GetView().Size
				status, err := alice.ReplaceSpendingKey(t.Context(), key.Public(), ledgertest.GetRecoveryKey("alice"))
				if added := s.fixture.GetView().Size - size; err != nil || added != expectedRecordCount {
					t.Fatalf("the error is %v after %d new records, expected nil and %d", err, added, expectedRecordCount)
				}
				return status.GetLinkSequence()
			}
			commitRecovery(5)
			s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"), key, nil))
			confirmKey(1) // The enrollment may repeat a lost one, whose links it does not outrank.
			confirmKey(0)
			for _, restartTerm := range []uint64{6, 7} {
				lostSequence := uint64(time.Now().UnixMilli())
				time.Sleep(time.Second)
				commitRecovery(restartTerm)
				if sequence := confirmKey(1); sequence <= lostSequence {
					t.Errorf("the link's sequence is %d, expected more than %d", sequence, lostSequence)
				}
				confirmKey(0)
			}
		})
	}
}

func TestConfirmationOutranksALinkThatAnOperatorReturned(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.fixture.CommitBody(ledgertest.NewEnroll(s.fixture.GetView(), "alice", deriveSigner("alice"),
			deriveSigner("replaced"), nil))
		s.fixture.CommitAction(ledgertest.NewRecovery(s.fixture.GetView(), 5, true))
		view, key := s.fixture.GetView(), deriveSigner("returned")
		link := ledgertest.NewLink(view, "alice", key)
		link.IsReturned = true
		s.fixture.CommitBody(link)
		status := protocoltest.Require(s.connectClient(t, "alice", s.endpoints[0]).ReplaceSpendingKey(t.Context(),
			key.Public(), ledgertest.GetRecoveryKey("alice")))
		if sequence := link.Chain.Latest.Sequence; status.GetLinkSequence() <= sequence {
			t.Errorf("the link's sequence is %d, expected more than %d", status.GetLinkSequence(), sequence)
		}
	})
}
