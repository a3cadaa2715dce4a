package client

import (
	"errors"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func openOfflineClient(genesis *protocol.Genesis) *Client {
	return protocoltest.Require(New(Config{Endpoints: []string{"127.0.0.1:1"},
		Genesis: protocoltest.EncodeGenesis(genesis)}))
}

func proveEntry(log *ledger.CertifiedLog, index uint64) *keyforgev1.ProvedEntry {
	entry := protocoltest.Require(log.ProveEntry(index))
	return &keyforgev1.ProvedEntry{Entry: entry.Entry, InclusionProof: entry.Proof}
}

func TestKeyMustBeCertifiedAndBelongToTheTenant(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version3 - 1, protocol.Version3} {
		cluster := ledgertest.NewCluster(4, 4, 3)
		cluster.Genesis.ProtocolVersion = version
		f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
		earlier := ledgertest.CertifyView(f.GetView(), 3)
		issued := f.IssueKey("vault", group.Ed25519)
		log := ledgertest.CertifyView(f.GetView(), 3)
		claim := protocol.OwnerClaim{TenantKey: signature.PublicKey{1}, Tenant: ledgertest.Tenant, VaultID: "vault",
			Salt: ledgertest.DeriveSalt("vault")}
		verifyAs := func(tenant string, key byte, approvalCount int, checkpoint *ledger.CertifiedLog) error {
			certificate := &keyforgev1.KeyCertificate{VaultId: "vault", Tenant: claim.Tenant, VaultSalt: claim.Salt[:],
				LedgerIndex: issued.Index, Issue: proveEntry(log, issued.Index),
				SessionDescriptor: wire.Encode(protocoltest.Require(f.GetView().GetDescriptor(issued.Session)))}
			for _, approval := range ledgertest.SignAsReplicas(f.Genesis, claim.ComputeDigest(f.Genesis.ClusterID),
				approvalCount) {
				certificate.OwnerApprovals = append(certificate.OwnerApprovals, wire.Encode(&approval))
			}
			verifier := openOfflineClient(f.Genesis).verifier
			verifier.tenant.key = signature.PublicKey{key}
			verifier.tenant.name.Store(&tenant)
			_, err := verifier.verifyRecord(certificate, checkpoint.CertifiedCheckpoint)
			return err
		}
		if err := verifyAs(claim.Tenant, 1, 2, log); err != nil {
			t.Fatal(err)
		}
		if err := verifyAs(claim.Tenant, 1, 1, log); (err == nil) != (version >= protocol.Version3) {
			t.Errorf("version %d with one owner approval: the error is %v", version, err)
		}
		if verifyAs("other", 2, 2, log) == nil {
			t.Errorf("version %d: another tenant's key is accepted", version)
		}
		if verifyAs(claim.Tenant, 1, 2, earlier) == nil {
			t.Errorf("version %d: a valid key outside the checkpoint is accepted", version)
		}
	}
}

func TestUncertifiedCheckpointIsNotPinned(t *testing.T) {
	genesis := ledgertest.NewCluster(4, 4, 3).Genesis
	c, forged := openOfflineClient(genesis), &record.Checkpoint{Size: 1 << 40}
	forged.Approvals = ledgertest.SignAsReplicas(genesis, forged.ComputeDigest(genesis.ClusterID), 2)
	_, err := c.pin.advanceCheckpoint(c.pin.latest.Load(), &keyforgev1.LedgerProof{Checkpoint: wire.Encode(forged)})
	if !errors.Is(err, ErrVerification) || c.GetPinnedSize() != 0 {
		t.Fatalf("the error is %v, and the pinned size %d", err, c.GetPinnedSize())
	}
}

func TestVerdictMustBeCertifiedAndNameItsCulprit(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	c, earlier := openOfflineClient(f.Genesis), ledgertest.CertifyView(f.GetView(), 3)
	result := f.CommitBody(ledgertest.NewEquivocation(f.OpenSession("vault", group.Ed25519), 1))
	log, operators := ledgertest.CertifyView(f.GetView(), 3), f.GetView().Registry.Operators
	isAccepted := func(admission protocol.Admission, checkpoint *ledger.CertifiedLog) bool {
		verdict, err := c.verifyVerdict(&keyforgev1.Verdict{LedgerIndex: result.Index, Operator: "forged",
			Conviction: proveEntry(log, result.Index), Admission: wire.Encode(&admission)}, checkpoint.CertifiedCheckpoint)
		return err == nil && verdict.Operator == admission.Name
	}
	culprit, honest := operators[result.Verdict.Operator].Admission, operators[result.Verdict.Operator^1].Admission
	renamed := culprit
	renamed.Name = honest.Name
	results := []bool{isAccepted(culprit, log), isAccepted(culprit, earlier), isAccepted(honest, log),
		isAccepted(renamed, log)}
	if !slices.Equal(results, []bool{true, false, false, false}) {
		t.Fatalf("the results are %v, expected only the first to be accepted", results)
	}
}

func TestSecp256k1CommitteesVerifyAcrossVersions(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	claim := protocol.OwnerClaim{Tenant: ledgertest.Tenant, VaultID: "vault", Salt: ledgertest.DeriveSalt("vault")}
	for generation := range 3 {
		issued := f.IssueKey("vault", group.Secp256k1)
		log, descriptor := ledgertest.CertifyView(f.GetView(), 3), protocoltest.Require(
			f.GetView().GetDescriptor(issued.Session))
		certificate := &keyforgev1.KeyCertificate{VaultId: "vault", Tenant: claim.Tenant, VaultSalt: claim.Salt[:],
			LedgerIndex: issued.Index, Issue: proveEntry(log, issued.Index), SessionDescriptor: wire.Encode(descriptor)}
		for _, approval := range ledgertest.SignAsReplicas(f.Genesis, claim.ComputeDigest(f.Genesis.ClusterID), 2) {
			certificate.OwnerApprovals = append(certificate.OwnerApprovals, wire.Encode(&approval))
		}
		for _, member := range slices.Concat(descriptor.Members, descriptor.GetDealers()) {
			certificate.Credentials = append(certificate.Credentials, wire.Encode(&f.GetOperator(&member).Credential))
		}
		verifier := openOfflineClient(f.Genesis).verifier
		if _, err := verifier.verifyCertificate(t.Context(), certificate, log.CertifiedCheckpoint); err != nil {
			t.Fatalf("generation %d: %v", generation, err)
		}
		f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	}
}
