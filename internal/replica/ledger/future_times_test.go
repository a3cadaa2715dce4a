package ledger_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const fastClockOffset = 8 * time.Hour

func TestExportFromAFastClockHidesLaterOnesOnlyBeforeVersion6(t *testing.T) {
	f := newChainFixture(t)
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	requireExportIndex := func(expected uint64) {
		t.Helper()
		requireEqual(t, "the index", protocoltest.Require(f.GetView().FindExportRequest(f.publicKey)), expected)
	}
	future := f.newExport(recoveryName, fastClockOffset+time.Minute)
	repeated := *future
	futureIndex := f.CommitCommand(state.NewCommand(ledgertest.Now.Add(fastClockOffset), future)).Index
	f.CommitBody(f.newExport(recoveryName, time.Minute))
	requireExportIndex(futureIndex)

	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	longestIndex := f.CommitBody(f.newExport(recoveryName, protocol.MaxExportLifetime)).Index
	requireExportIndex(longestIndex)
	// The clock of the next leader is slightly behind.
	f.CommitCommand(state.NewCommand(ledgertest.Now.Add(-time.Minute), f.newExport(recoveryName, time.Minute)))
	requireExportIndex(longestIndex)

	repeated.Authorization.Expiry = uint64(record.NewTimestamp(ledgertest.Now.Add(time.Minute)))
	repeated.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, deriveSigner(recoveryName),
		repeated.Authorization)
	_, err := f.GetView().FindRepeatedRequest(state.NewCommand(ledgertest.Now, &repeated))
	if err == nil || !strings.Contains(err.Error(), "fast clock") {
		t.Errorf("the repetition of the future request fails with %v, expected a refusal that names the clock", err)
	}
}

func TestMoveFromAFastClockBlocksLaterOnesOnlyBeforeVersion6(t *testing.T) {
	f := newChainFixture(t)
	submitMove := func(address string, proposalOffset, clockOffset time.Duration) error {
		now := ledgertest.Now.Add(clockOffset)
		signed := &record.SignedAction{Expiry: record.NewTimestamp(now), Action: &record.MoveNode{
			SetAddress:   record.SetAddress{Node: "coordinator-1", Address: address},
			ProposalTime: record.NewTimestamp(now.Add(proposalOffset))}}
		signed.Approvals = ledgertest.SignAsQuorum(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID))
		return f.SubmitCommand(state.NewCommand(now, signed)).Rejection
	}
	requireEqual(t, "the rejection of the future move", submitMove("future:1", 0, fastClockOffset), nil)
	requireEqual(t, "the staleness at version 4", errors.Is(submitMove("next:1", 0, 0), state.ErrStale), true)
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	requireEqual(t, "the rejection at version 6", submitMove("next:1", 0, 0), nil)
	requireEqual(t, "the staleness of an earlier proposal",
		errors.Is(submitMove("earlier:1", -time.Second, 0), state.ErrStale), true)
}
