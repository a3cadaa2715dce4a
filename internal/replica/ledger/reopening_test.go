package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestReopeningAnOpenVaultVoidsAClosingRequestInTransit(t *testing.T) {
	f := newClosingFixture(t, protocol.Version4)
	delayed, reopening := f.newClosing("identity", false), f.newClosing("identity", true)
	f.requireRejected(reopening, "open already")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	f.CommitBody(reopening)
	f.requireRejected(delayed, "sequence is 1, expected 2")
	requireEqual(t, "the state", f.GetVault("vault").Closing.State, state.VaultOpen)

	f.CommitBody(f.newClosing("identity", false))
	f.requireRejected(f.newClosing("identity", false), "closing already")
	f.CommitBody(f.advanceToLastStep())
	f.requireRejected(f.newClosing("identity", true), "was closed")
}

func TestReopeningWinsATieWithAClosingRequest(t *testing.T) {
	f := newClosingFixture(t, protocol.Version5)
	closing, reopening := f.newClosing("identity", false), f.newClosing("identity", true)
	f.CommitBody(closing)
	f.requireRejected(reopening, "sequence is 1, expected 2")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	f.CommitBody(reopening)
	requireEqual(t, "the state", f.GetVault("vault").Closing.State, state.VaultOpen)
	f.requireRejected(closing, "sequence is 1, expected 2")
	f.requireRejected(reopening, "sequence is 1, expected 2")

	f.CommitBody(f.newClosing("identity", false))
	f.requireRejected(reopening, "sequence is 1, expected 3")
}
