package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// signClosingStep returns a step as the replicas sign it before the first recovery.
func (f *spendingFixture) signClosingStep(sequence uint64, number uint32) *record.AdvanceClosing {
	advance := &record.AdvanceClosing{ClosingStep: record.ClosingStep{Number: number,
		ClosingID: record.ClosingID{PublicKey: f.publicKey, Sequence: sequence}}}
	for signer, replica := range f.Genesis.Referees[:record.ClockQuorum] {
		advance.Approvals = append(advance.Approvals, protocol.Approval{Signer: uint8(signer),
			Signature: protocoltest.NewKey(replica.Name).Sign(advance.ComputeDigest(f.Genesis.ClusterID))})
	}
	return advance
}

func TestOnlyTheLastStepOfALostClosingAppliesWithoutItsRequest(t *testing.T) {
	f := newClosingFixture(t, protocol.Version4)
	last := f.signClosingStep(1, record.LastClosingStep)
	f.requireRejected(last, "does not follow")
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version5}))
	f.requireRejected(f.signClosingStep(1, record.LastClosingStep-1), "does not follow")
	short := *last
	short.Approvals = short.Approvals[:2]
	f.requireRejected(&short, "step 7 of closing 1: ")
	f.CommitBody(last)
	requireEqual(t, "the reload error", f.Reload(), nil)
	requireEqual(t, "the state", f.GetVault("vault").Closing.State, state.VaultClosed)
	f.requireRejected(f.signClosingStep(3, record.LastClosingStep), "does not follow")
}

func TestWithheldLastStepClosesNoVaultAtVersion5(t *testing.T) {
	for name, endClosing := range map[string]func(*spendingFixture){
		"reopening": func(f *spendingFixture) { f.CommitBody(f.newClosing("identity", true)) },
		"recovery":  func(f *spendingFixture) { f.commitRecovery(1) },
		"another request": func(f *spendingFixture) {
			f.CommitBody(f.newClosing("identity", true))
			f.CommitBody(f.newClosing("identity", false))
		},
		"revocation": func(f *spendingFixture) { f.replaceIdentity("identity", "added") },
		"revocation and its step": func(f *spendingFixture) {
			f.replaceIdentity("identity", "added")
			step := f.newClosingStep()
			step.IsRevoked = true
			f.CommitBody(step)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newClosingFixture(t, protocol.Version5)
			f.CommitBody(f.newClosing("identity", false))
			withheld := f.advanceToLastStep()
			endClosing(f)
			f.requireRejected(withheld, "does not follow")
		})
	}
}

func TestLostClosingIsVoidAfterTheRecovery(t *testing.T) {
	f := newClosingFixture(t, protocol.Version5)
	f.commitRecovery(1)
	f.requireRejected(f.signClosingStep(1, record.LastClosingStep), "does not follow")
	laterSequence := f.GetView().GetClosingSequence(f.GetVault("vault")) + 1
	f.requireRejected(f.signClosingStep(laterSequence, record.LastClosingStep), "signature of referee-1 is invalid")
}
