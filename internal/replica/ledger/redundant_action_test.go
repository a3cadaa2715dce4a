package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestOnlyValidActionsWithAPermanentEffectAreRedundant(t *testing.T) {
	f := newGovernanceFixture(t, protocol.Version4)
	isRedundant := func(body record.Body) bool {
		return protocoltest.Require(f.GetView().IsRedundantAction(state.NewCommand(ledgertest.Now, body)))
	}
	selection := &record.SetProtocolVersion{Version: protocol.LatestVersion}
	requireEqual(t, "first selection", isRedundant(f.SignAction(selection)), false)
	f.CommitAction(selection)
	repeated := f.SignAction(selection)
	requireEqual(t, "second selection", isRedundant(repeated), true)
	repeated.Approvals = nil
	requireEqual(t, "unsigned selection", isRedundant(repeated), false)

	signMove := func(address string, age record.Timestamp) *record.SignedAction {
		return f.SignAction(&record.MoveNode{SetAddress: record.SetAddress{Node: "coordinator-1", Address: address},
			ProposalTime: record.NewTimestamp(ledgertest.Now) - age})
	}
	f.CommitBody(signMove("a:1", 3))
	interrupted, repeated := signMove("b:1", 2), signMove("a:1", 1)
	requireEqual(t, "second move", isRedundant(repeated), false)
	f.CommitBody(repeated)
	if err := f.GetView().CheckCommand(state.NewCommand(ledgertest.Now, interrupted)); !errors.Is(err, state.ErrStale) {
		t.Fatalf("the check of the interrupted move returned %v, expected ErrStale", err)
	}
}
