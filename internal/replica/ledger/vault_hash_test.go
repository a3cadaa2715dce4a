package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestVersion3OpenNeedsTheHashOfItsOwner(t *testing.T) {
	f := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	command := f.NewOpenCommand("vault", group.Ed25519)
	for _, owner := range []log.Owner{{Tenant: "other", VaultID: "vault"},
		{Tenant: ledgertest.Tenant, VaultID: "other"}} {
		command.Owner = &owner
		if !errors.Is(f.SubmitCommand(command).Rejection, state.ErrInvalid) {
			t.Errorf("the ledger binds the hash of another vault to %+v", owner)
		}
	}
	f.IssueKey("vault", group.Ed25519)
}

// commitForeignOpen opens the hash of ledgertest.Tenant's vault with another owner, as a faulty leader of protocol
// version 2 can. It returns the fixture at version 3.
func commitForeignOpen(t *testing.T, owner log.Owner) *spendingFixture {
	f := newSpendingFixture(t, protocol.VersionJointCheck)
	open := f.NewOpenCommand("vault", group.Secp256k1)
	open.Owner = &owner
	f.CommitBody(&record.Abort{SessionID: f.CommitCommand(open).Session.ID, Reason: "timeout"})
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	return f
}

func (f *spendingFixture) newClosingBy(identity string) *record.RequestClosing {
	return ledgertest.NewClosingRequest(f.GetView(), f.publicKey, identity, false, ledgertest.Now.Add(time.Minute))
}

func TestOwnerThatContradictsTheVaultHashCannotSpend(t *testing.T) {
	for _, vaultID := range []string{"vault", "unrelated"} {
		f := commitForeignOpen(t, log.Owner{Tenant: "other", VaultID: vaultID})
		f.CommitBody(f.newEnroll("identity", "credential", ""))
		f.createVault()
		enroll := ledgertest.NewEnroll(f.GetView(), "other", deriveSigner("other"), deriveSigner("foreign"), nil)
		f.CommitBody(enroll)
		for delayStart := range record.Timestamp(2) {
			advance := &record.AdvanceEnrollment{ID: enroll.ID, DelayStart: delayStart}
			digest := enroll.ID.ComputeClockDigest(f.Genesis.ClusterID, delayStart, 1)
			for _, approval := range ledgertest.SignAsReplicas(f.Genesis, digest, record.ClockQuorum) {
				advance.Readings = append(advance.Readings, record.ClockReading{Time: 1, Approval: approval})
			}
			f.CommitBody(advance)
		}
		f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
		f.requireRejected(protocoltest.Require(f.GetView().PlanSpendingRequest("other",
			f.newRequestBy("foreign").Authorization)), "tenant other has no key")
		f.requireRejected(f.newClosingBy("other"), "not a current key of the vault's tenant")
		requireEqual(t, "whether the vault keeps its key", f.GetVault("vault").IsIssued(), true)
		if vaultID == "vault" {
			f.CommitBody(f.newRequestBy("credential"))
		}
	}
}

func TestVaultWithAForeignOwnerAndNoKeyGetsANewHash(t *testing.T) {
	f := commitForeignOpen(t, log.Owner{Tenant: "other", VaultID: "unrelated"})
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
	f.createVault()
	requireEqual(t, "the owner", f.GetVault("vault").Owner, log.Owner{Tenant: ledgertest.Tenant, VaultID: "vault"})
}

func TestRebuilderRefusesARecordOfAnotherTenant(t *testing.T) {
	f := newSpendingFixture(t, protocol.Version3)
	f.createVault()
	segment := fixture{f.Fixture}.readSegment()
	closing := wire.Encode(&record.Record{Body: f.newClosingBy("other")})
	segment.Entries = append(segment.Entries, log.Entry{Record: closing})
	requireErrorText(t, fixture{f.Fixture}.newRebuilder(kvtest.NewMemory(), new(protocol.Secret)).AddSegment(segment),
		"not a current key of the vault's tenant")
}
