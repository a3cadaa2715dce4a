package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRequestFromBeforeTheHighestLinkIsNotRepeated(t *testing.T) {
	f := newChainFixture(t)
	request := f.newRequestBy("credential")
	repeat := state.NewCommand(ledgertest.Now, new(*request))
	f.CommitBody(request)
	protocoltest.Require(f.GetView().FindRepeatedRequest(repeat))
	f.CommitBody(f.newLink("second", recoveryName))
	f.CommitBody(f.newLink("credential", recoveryName))
	if _, err := f.GetView().FindRepeatedRequest(repeat); err == nil || !strings.Contains(err.Error(), "new request ID") {
		t.Errorf("the error is %v, expected the advice to use a new request ID", err)
	}
	f.CommitBody(f.newRequestBy("credential"))
}

func TestCertificateWithTheRecoveryKeyBlocksNoReplacement(t *testing.T) {
	f := newChainFixture(t)
	party := protocol.Party{Name: ledgertest.Tenant}
	copy(party.Key[:], f.getEnrollment().Chain.Root.RecoveryKey)
	addition := f.SignAction(&record.AddTenantKey{Party: party})
	if err := f.GetView().CheckCommand(state.NewCommand(ledgertest.Now, addition)); err == nil ||
		!strings.Contains(err.Error(), "is the recovery key") {
		t.Errorf("the leader's check returns %v, expected a rejection of the recovery key", err)
	}
	f.CommitBody(addition) // As a leader of protocol version 4 would.
	f.requireRejected(f.newLink("second", recoveryName), "TLS certificate")
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	requireEqual(t, "the rejection",
		f.SubmitCommand(state.NewCommand(ledgertest.Now, f.newLink("second", recoveryName))).Rejection, nil)
	f.requireRejected(f.newLink("identity", recoveryName), "TLS certificate")
}

func TestShorterExportAuthorizationDoesNotHideALongerOne(t *testing.T) {
	f := newChainFixture(t)
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version5})
	firstIndex := f.GetView().Size
	for _, c := range []struct {
		lifetime      time.Duration
		expectedIndex uint64
	}{{20 * time.Minute, firstIndex}, {time.Minute, firstIndex}, {30 * time.Minute, firstIndex + 2}} {
		f.CommitBody(f.newExport(recoveryName, c.lifetime))
		requireEqual(t, "the index", protocoltest.Require(f.GetView().FindExportRequest(f.publicKey)), c.expectedIndex)
	}
}

func TestRequestFromBeforeThePinIsNotRepeated(t *testing.T) {
	f := newUpgradedFixture(t)
	f.commitDelayed(f.newEnroll("identity", "credential", "credential"))
	request := f.newRequestBy("credential")
	repeat := state.NewCommand(ledgertest.Now, new(*request))
	f.CommitBody(request)
	f.endDelay()
	protocoltest.Require(f.GetView().FindRepeatedRequest(repeat))
	f.createVault() // Reshares the key.
	f.requirePinnedKeyCount(1)
	if _, err := f.GetView().FindRepeatedRequest(repeat); err == nil || !strings.Contains(err.Error(), "new request ID") {
		t.Errorf("the error is %v, expected the advice to use a new request ID", err)
	}
}
