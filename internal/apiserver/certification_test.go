package apiserver_test

import (
	"cmp"
	"context"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/refusal"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

func (b fixtureBackend) WaitForCertification(_ context.Context, size uint64) (*ledger.CertifiedLog, error) {
	view := cmp.Or(b.certifiedView.Load(), b.GetView())
	if view.Size < size {
		return nil, refusal.New(refusal.NoQuorum, "size %d is not certified", size)
	}
	return ledgertest.CertifyView(view, record.CertificationQuorum), nil
}

func (b fixtureBackend) ApproveOwners(
	_ context.Context, tenantKey signature.PublicKey, vaultIDs []string,
) (approvals [][]protocol.Approval, _ error) {
	genesis, tenant := b.fixture.Genesis, b.GetView().Registry.FindTenantByKey(tenantKey).Name
	for _, vaultID := range vaultIDs {
		claim := protocol.OwnerClaim{TenantKey: tenantKey, Tenant: tenant, VaultID: vaultID,
			Salt: protocol.DeriveVaultSalt(b.keys.DeriveVaultHashKey(), tenant, vaultID)}
		approvals = append(approvals,
			ledgertest.SignAsReplicas(genesis, claim.ComputeDigest(genesis.ClusterID), protocol.OwnerQuorum))
	}
	return approvals, nil
}

func TestReadNeedsTheCertificationOfOnlyItsKeyAndItsPin(t *testing.T) {
	s := startService(t)
	s.issueKey(ledger.Owner{Tenant: "alice", VaultID: "certified"}, "certified", group.Ed25519)
	s.certifiedView.Store(s.fixture.GetView())
	s.issueKey(ledger.Owner{Tenant: "alice", VaultID: "committed"}, "committed", group.Ed25519)
	service, latest := s.openService(t, "alice"), s.fixture.GetView().ComputeCheckpoint()
	for _, test := range []struct {
		vaultID  string
		pinSize  uint64
		expected keyforgev1.Reason
	}{
		{"certified", 0, keyforgev1.Reason_REASON_UNSPECIFIED},
		{"committed", 0, keyforgev1.Reason_REASON_NO_QUORUM},
		{"certified", latest.Size, keyforgev1.Reason_REASON_NO_QUORUM},
		{"absent", 1, keyforgev1.Reason_REASON_LEDGER_BEHIND},
	} {
		pin := &keyforgev1.Pin{Size: test.pinSize, Root: latest.Root[:], Certified: true}
		_, err := service.GetKey(t.Context(), &keyforgev1.GetKeyRequest{VaultId: test.vaultID, Pin: pin})
		_, batchErr := service.GetKeys(t.Context(), &keyforgev1.GetKeysRequest{Pin: pin,
			Lookups: []*keyforgev1.KeyLookup{{VaultId: test.vaultID}, {VaultId: "certified"}}})
		if getReason(err) != test.expected || getReason(batchErr) != test.expected {
			t.Fatalf("%+v: GetKey returned %v, and GetKeys %v", test, err, batchErr)
		}
	}
	protocoltest.Require(s.openClient(t, "alice", client.Config{}).GetKey(t.Context(), "certified"))
}
