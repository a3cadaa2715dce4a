package ledger_test

import (
	"crypto"
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// newPinnedVaultFixture has a vault, and a tenant with a credential chain whose spending key is "credential".
func newPinnedVaultFixture(t *testing.T, version protocol.Version) *spendingFixture {
	f := newSpendingFixture(t, version)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	return f
}

func (f *spendingFixture) newResumption(tenant string, signer crypto.Signer) record.Body {
	resumption := record.ResumeTenant{Tenant: tenant, Size: f.GetView().Size, Root: f.GetView().ComputeCheckpoint().Root}
	if signer == nil {
		return f.SignAction(&resumption)
	}
	return &record.SignedResumption{Resumption: resumption,
		Approval: *ledgertest.SignDigest(signer, resumption.ComputeDigest(f.Genesis.ClusterID))}
}

// listSuspendedCommands returns a create, a signature, an export and a closing.
func (f *spendingFixture) listSuspendedCommands() []*state.Command {
	recoveryKey := ledgertest.GetRecoveryKey(ledgertest.Tenant)
	export, closing := f.newRequestBy("credential"), f.newClosing("identity", false)
	export.Authorization.Purpose = protocol.PurposeExport
	export.Authorization = ledgertest.SignAuthorization(f.Genesis.ClusterID, recoveryKey, export.Authorization)
	closing.Approval = ledgertest.SignDigest(recoveryKey, closing.ComputeDigest(f.Genesis.ClusterID))
	return []*state.Command{f.NewOpenCommand("new", group.Ed25519),
		state.NewCommand(ledgertest.Now, f.newRequestBy("credential")), state.NewCommand(ledgertest.Now, export),
		state.NewCommand(ledgertest.Now, closing)}
}

func TestLastResortSuspendsCreatesSignaturesExportsAndClosings(t *testing.T) {
	f := newPinnedVaultFixture(t, protocol.Version6)
	recorded := f.listSuspendedCommands()[1:3]
	for _, command := range recorded {
		f.CommitCommand(command)
	}
	f.commitRecoverLedger(1, true)
	requireEqual(t, "the reload error", f.Reload(), nil)
	for _, command := range f.listSuspendedCommands() {
		f.getFixture().requireCommandRejection(t, command, state.ErrLossNotAccepted)
	}
	_, err := f.GetView().FindRepeatedRequest(recorded[0])
	requireEqual(t, "refusal of a recorded request", errors.Is(err, state.ErrLossNotAccepted), true)
	requireEqual(t, "absence of the recorded export", isNotFound(f.GetView().FindExportRequest(f.publicKey)), true)

	f.IssueKey("vault", group.Secp256k1)
	f.CommitBody(ledgertest.NewLink(f.GetView(), ledgertest.Tenant, deriveSigner("credential")))
	f.ResumeTenant(ledgertest.Tenant)
	for _, command := range f.listSuspendedCommands() {
		f.CommitCommand(command)
	}
	requireEqual(t, "suspension of the other tenant", protocoltest.Require(f.GetView().FindSuspension("other")) != nil,
		true)
}

func TestResumptionNeedsTheRecoveryKeyABackupAndTheLatestLoss(t *testing.T) {
	f, recoveryKey := newPinnedVaultFixture(t, protocol.Version6), ledgertest.GetRecoveryKey(ledgertest.Tenant)
	f.commitRecoverLedger(1, true)
	earlier := f.newResumption(ledgertest.Tenant, recoveryKey)
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.commitRecoverLedger(2, true)
	f.requireRejected(f.newResumption(ledgertest.Tenant, recoveryKey), "no recorded backup")
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.requireRejected(earlier, "lack the recovery")
	for _, signer := range []crypto.Signer{nil, deriveSigner("identity"), deriveSigner("credential")} {
		f.requireRejected(f.newResumption(ledgertest.Tenant, signer), "only recovery key")
	}
	altered := f.newResumption(ledgertest.Tenant, recoveryKey).(*record.SignedResumption)
	altered.Resumption.Root[0]++
	f.requireRejected(altered, "signature")
	altered.Approval = *ledgertest.SignDigest(recoveryKey, altered.Resumption.ComputeDigest(f.Genesis.ClusterID))
	f.requireRejected(altered, "does not extend")
	f.requireRejected(f.newResumption("", nil), "no tenant")

	f.CommitBody(f.newResumption(ledgertest.Tenant, recoveryKey))
	f.requireRejected(f.newResumption(ledgertest.Tenant, recoveryKey), "not suspended")
}

// The certificate that enrolls may be one whose revocation is lost.
func TestRecoveryKeyFromAfterTheLossResumesNoTenant(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	f.commitRecoverLedger(1, true)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	requireEqual(t, "presence of a chain", f.getEnrollment().Chain != nil, true)
	f.commitRecoverLedger(2, true)
	f.CommitBody(ledgertest.NewBackup(f.GetView()))
	f.requireRejected(f.newResumption(ledgertest.Tenant, ledgertest.GetRecoveryKey(ledgertest.Tenant)), "resume-tenant")
	f.CommitBody(f.newResumption(ledgertest.Tenant, nil))
	f.createVault()
}

func TestTenantThatIsAddedAfterTheLastResortIsSuspendedOnce(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version6)
	f.commitRecoverLedger(1, true)
	isSuspended := func() bool { return protocoltest.Require(f.GetView().FindSuspension("lost")) != nil }
	f.CommitAction(&record.AddTenant{Party: ledgertest.NewParty("lost")})
	requireEqual(t, "the suspension", isSuspended(), true)
	f.ResumeTenant("lost")
	f.CommitAction(&record.RevokeTenant{Name: "lost"})
	f.CommitAction(&record.AddTenant{Party: protocol.Party{Name: "lost", Key: ledgertest.NewParty("next").Key}})
	requireEqual(t, "the suspension with the next certificate", isSuspended(), false)
}

func TestUpgradeKeepsASuspensionOfCreatesOnly(t *testing.T) {
	f := newPinnedVaultFixture(t, protocol.Version5)
	f.CommitAction(&record.RecoverReferee{RestartTerm: 1, Size: f.GetView().Size})
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version6})
	commands := f.listSuspendedCommands()
	f.getFixture().requireCommandRejection(t, commands[0], state.ErrLossNotAccepted)
	for _, command := range commands[1:] {
		f.CommitCommand(command)
	}
	f.ResumeTenant(ledgertest.Tenant)
	f.CommitCommand(commands[0])
}
