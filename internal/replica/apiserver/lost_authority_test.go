package apiserver_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestResetDropsAnAuthorityChangeThatARestoreHasLost(t *testing.T) {
	for _, isResetFirst := range []bool{true, false} {
		s := startRestorableService(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		s.fixture.CommitAction(ledgertest.NewAdministratorChange(s.fixture.GetView().GetAuthority(), "dana", "erin"))
		requireSuccess(t, s.runCreateCommand(t, "lost"))
		s.restoreLedger(t)
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
		resetCheckpoint := func(endpointCount int) (isChanged bool) {
			c := s.openProcess(t, client.Config{IgnoreCheckpoint: true, Endpoints: s.endpoints[:endpointCount]})
			previous := slices.Concat(c.ListAuthorityChanges()...)
			requireSuccess(t, errors.Join(c.ResetCheckpoint(), c.Close()))
			return !slices.Equal(previous, slices.Concat(s.openProcess(t, client.Config{}).ListAuthorityChanges()...))
		}
		if resetCheckpoint(2) {
			t.Fatal("two replicas have removed an authority change from the client")
		}
		if isResetFirst && !resetCheckpoint(5) {
			t.Error("the reset has kept the lost authority change")
		}
		s.fixture.CommitAction(ledgertest.NewVRFKeyChange(s.fixture.GetView().GetAuthority(), "vrf-2"))
		s.fixture.VRFKey = protocoltest.NewKey("vrf-2")
		if !isResetFirst {
			requireError(t, s.runCreateCommand(t, "new"), client.ErrVerification, "different authority changes with number 1")
			resetCheckpoint(5)
		}
		protocoltest.Require(s.openProcess(t, client.Config{}).CreateKey(t.Context(), "new", client.CreateOptions{}))
		if resetCheckpoint(5) {
			t.Error("the reset has dropped an authority change that the ledger holds")
		}
	}
}
