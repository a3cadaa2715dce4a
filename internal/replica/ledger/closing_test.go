package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newClosingFixture(t *testing.T, version protocol.Version) *spendingFixture {
	f := newSpendingFixture(t, version)
	if version == protocol.Version3 {
		f.CommitBody(f.newEnroll("identity", "credential", ""))
	}
	f.createVault()
	return f
}

func (f *spendingFixture) newClosing(signer string, isReopening bool) *record.RequestClosing {
	return ledgertest.NewClosingRequest(f.GetView(), f.publicKey, signer, isReopening, ledgertest.Now)
}

func (f *spendingFixture) newClosingStep() *record.AdvanceClosing {
	closing, advance := f.GetVault("vault").Closing, new(record.AdvanceClosing)
	advance.ClosingID, advance.Number = closing.Request.ClosingID, closing.NextStep
	for signer, replica := range f.Genesis.Referees[:record.ClockQuorum] {
		advance.Approvals = append(advance.Approvals, protocol.Approval{Signer: uint8(signer),
			Signature: protocoltest.NewKey(replica.Name).Sign(advance.ComputeDigest(f.Genesis.ClusterID))})
	}
	return advance
}

func (f *spendingFixture) advanceToLastStep() *record.AdvanceClosing {
	for range record.LastClosingStep {
		f.CommitBody(f.newClosingStep())
	}
	return f.newClosingStep()
}

func TestClosingNeedsVersion3(t *testing.T) {
	f := newClosingFixture(t, protocol.VersionJointCheck)
	f.requireRejected(f.newClosing("identity", false), "protocol version 3")
}

func TestOnlyTheTenantClosesAVault(t *testing.T) {
	f := newClosingFixture(t, protocol.Version3)
	for _, signer := range []string{"other", f.Genesis.Referees[0].Name, f.Genesis.Administrators[0].Name} {
		f.requireRejected(f.newClosing(signer, false), "not a current key")
	}
	changed := f.newClosing("identity", true)
	changed.IsReopening = false
	f.requireRejected(changed, "signature")

	f.replaceIdentity("identity", "added")
	f.requireRejected(f.newClosing("identity", false), "not a current key")
	f.requireRejected(f.newClosing("added", false), "spending-key enroll")
	f.CommitBody(f.newEnroll("added", "credential", "credential"))
	f.CommitBody(f.newClosing("added", false))
}

func TestReopeningInvalidatesTheRequestAndItsSteps(t *testing.T) {
	f := newClosingFixture(t, protocol.Version3)
	request := f.newClosing("identity", false)
	f.CommitBody(request)
	withheld := f.advanceToLastStep()
	f.CommitBody(f.newClosing("identity", true))
	f.requireRejected(request, "sequence is 1, expected 3")
	f.requireRejected(f.newClosingStep(), "does not follow")
	f.CommitBody(f.newClosing("identity", false))
	f.advanceToLastStep()
	f.requireRejected(withheld, "does not follow")
}

func TestEachClosingStepNeedsThreeReplicas(t *testing.T) {
	f := newClosingFixture(t, protocol.Version3)
	f.CommitBody(f.newClosing("identity", false))
	short, repeated, valid := f.newClosingStep(), f.newClosingStep(), f.newClosingStep()
	short.Approvals, repeated.Approvals[2] = short.Approvals[:2], repeated.Approvals[1]
	f.requireRejected(short, "step 0 of closing 1: ")
	f.requireRejected(repeated, "step 0 of closing 1: ")
	f.CommitBody(valid)
	f.requireRejected(valid, "does not follow")
	valid.Number++
	f.requireRejected(valid, "step 1 of closing 1: ")
}

func TestRevocationOfTheRequestingCertificateReopensTheVault(t *testing.T) {
	f := newClosingFixture(t, protocol.Version3)
	f.CommitBody(f.newClosing("identity", false))
	last := f.advanceToLastStep()
	f.replaceIdentity("identity", "added")
	f.requireRejected(last, "does not follow")
	last.IsRevoked = true
	requireEqual(t, "the state", f.CommitBody(last).Closing.State, state.VaultOpen)
}

func TestClosedVaultNeitherSignsNorReferencesOperators(t *testing.T) {
	f := newClosingFixture(t, protocol.Version3)
	f.CommitBody(f.newClosing("identity", false))
	last := f.advanceToLastStep()
	f.CommitBody(f.newRequestBy("credential"))
	reshare := f.OpenSession("vault", group.Secp256k1)
	f.requireRejected(last, "reshare of the vault is open")
	f.CommitCommand(ledgertest.NewIssueCommand(reshare, reshare.IssueUnanimous(), nil))
	f.CommitBody(last)

	f.requireRejected(f.newClosing("identity", true), "was closed")
	request := f.newRequestBy("credential")
	f.requireRejected(request, "was closed")
	f.requireRejected(f.NewOpenCommand("vault", group.Secp256k1).Body, "was closed")
	requireEqual(t, "unconfirmed keys", len(protocoltest.Require(f.GetView().ListUnconfirmedIndices(0, 1))), 0)
	requireEqual(t, "the key count", f.GetView().Registry.Operators[0].CountKeys(), 0)
	requireEqual(t, "the reload error", f.Reload(), nil)
	requireEqual(t, "the loaded key count", f.GetView().Registry.Operators[0].CountKeys(), 0)

	request.Authorization.Purpose = protocol.PurposeExport
	request.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, deriveSigner("credential"),
		request.Authorization)
	f.CommitBody(request)
}
