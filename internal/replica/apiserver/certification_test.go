package apiserver_test

import (
	"context"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (b fixtureBackend) WaitForCertification(context.Context, uint64) (*ledger.CertifiedLog, error) {
	return ledgertest.CertifyView(b.GetView(), record.CertificationQuorum), nil
}

func (fixtureBackend) WaitForLedgerCertification(context.Context) error { return nil }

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
