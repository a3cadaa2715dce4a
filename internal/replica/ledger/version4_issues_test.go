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
)

// A stored ledger replays by the rules of its own version, so these tests also fix those of version 4.

func TestReopeningVoidsAClosingRequestInTransitExceptAtVersion4(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version6} {
		f := newClosingFixture(t, version)
		for _, request := range []record.Body{f.newClosing("identity", true), f.newClosing("identity", false)} {
			f.SubmitCommand(state.NewCommand(ledgertest.Now, request))
		}
		requireEqual(t, fmt.Sprint("whether the vault is open at version ", version),
			f.GetVault("vault").Closing.State == state.VaultOpen, version == protocol.Version6)
	}
}

func TestShorterExportAuthorizationHidesALongerOneOnlyAtVersion4(t *testing.T) {
	for version, expectedOffset := range map[protocol.Version]uint64{protocol.Version4: 1, protocol.Version6: 0} {
		f := newChainFixture(t)
		if version != protocol.Version4 {
			f.CommitAction(&record.SetProtocolVersion{Version: version})
		}
		longerIndex := f.GetView().Size
		f.CommitBody(f.newExport(recoveryName, 20*time.Minute))
		f.CommitBody(f.newExport(recoveryName, time.Minute))
		requireEqual(t, fmt.Sprint("the index of the authorization at version ", version),
			protocoltest.Require(f.GetView().FindExportRequest(f.publicKey)), longerIndex+expectedOffset)
	}
}
