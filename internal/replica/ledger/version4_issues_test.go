package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestReopeningVoidsAClosingRequestInTransitAtVersion4(t *testing.T) {
	f := newClosingFixture(t, protocol.Version4)
	for _, request := range []record.Body{f.newClosing("identity", true), f.newClosing("identity", false)} {
		f.SubmitCommand(state.NewCommand(ledgertest.Now, request))
	}
	knownissue.Bug{Name: "reopen-does-not-stop-interrupted-close"}.ExpectFailure(t, func() error {
		if vaultState := f.GetVault("vault").Closing.State; vaultState != state.VaultOpen {
			return fmt.Errorf("the vault is %v after its reopening", vaultState)
		}
		return nil
	})
}

func TestShorterExportAuthorizationDoesNotHideALongerOneAtVersion4(t *testing.T) {
	f := newChainFixture(t)
	longerIndex := f.GetView().Size
	f.CommitBody(f.newExport(recoveryName, 20*time.Minute))
	f.CommitBody(f.newExport(recoveryName, time.Minute))
	knownissue.Bug{Name: "second-export-authorization-hides-first"}.ExpectFailure(t, func() error {
		if index := protocoltest.Require(f.GetView().FindExportRequest(f.publicKey)); index != longerIndex {
			return fmt.Errorf("holders get the authorization at index %d, expected %d", index, longerIndex)
		}
		return nil
	})
}
