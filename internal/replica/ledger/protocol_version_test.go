package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestSelectionOfVersion4IsPermanent(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	requireEqual(t, "version 4 rules at version 3", f.GetView().Rules.PinsKeys, false)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version4}))
	requireEqual(t, "version 4 rules at version 4", f.GetView().Rules.PinsKeys, true)
	f.requireRejection(t, f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}), state.ErrInvalid)
}
