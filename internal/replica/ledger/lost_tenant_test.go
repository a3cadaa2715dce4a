package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestTenantThatARecoveryMayHaveLostIsSuspendedWhenItIsAdded(t *testing.T) {
	for name, test := range map[string]struct{ hasOverride, lacksSelection bool }{
		"a quorum of responses": {}, "too few responses": {hasOverride: true},
		"a backup of version 3": {lacksSelection: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSpendingFixture(t, protocol.Version3)
			recovery := &record.RecoverReferee{RestartTerm: 1, Size: f.GetView().Size}
			f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version5}))
			if !test.lacksSelection {
				recovery.Size = f.GetView().Size
			}
			if test.hasOverride {
				recovery.Overrides = []string{"erased-secrets=accepted", "responses=2"}
			}
			f.CommitBody(f.SignAction(recovery))
			requireEqual(t, "the reload error", f.Reload(), nil)
			isSuspended := func() bool { return protocoltest.Require(f.GetView().FindSuspension("lost")) != nil }
			f.CommitBody(f.SignAction(&record.AddTenant{Party: ledgertest.NewParty("lost")}))
			requireEqual(t, "the suspension", isSuspended(), test.hasOverride || test.lacksSelection)
			if isSuspended() {
				f.CommitBody(ledgertest.NewLossAcceptance(f.GetView(), protocoltest.NewKey("lost")))
			}
			f.CommitBody(f.SignAction(&record.RevokeTenant{Name: "lost"}))
			f.CommitBody(f.SignAction(&record.AddTenant{Party: protocol.Party{Name: "lost",
				Key: ledgertest.NewParty("next").Key}}))
			requireEqual(t, "the suspension with the next certificate", isSuspended(), false)
		})
	}
}
