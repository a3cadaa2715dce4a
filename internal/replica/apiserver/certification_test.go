package apiserver_test

import (
	"cmp"
	"context"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var errTooFewWitnesses = refusal.New(refusal.TooFewOperators, "too few witnesses")

func (b fixtureBackend) WaitForCertification(_ context.Context, size uint64) (*ledger.CertifiedLog, error) {
	view := b.witnessedView.Load()
	if view != nil && view.Size < size {
		b.certificationTimeoutCount.Add(1)
		return nil, errTooFewWitnesses
	}
	return ledgertest.CertifyView(cmp.Or(view, b.GetView()), record.CertificationQuorum), nil
}

func (b fixtureBackend) WaitForLedgerCertification(context.Context) error {
	if view := b.witnessedView.Load(); view != nil && view.Size < b.GetView().Size {
		return errTooFewWitnesses
	}
	return nil
}

func (b fixtureBackend) WaitForStoredShares(ctx context.Context, indices []uint64, isRead bool) error {
	if wait := b.waitForShares.Load(); wait != nil {
		return (*wait)(ctx, indices, isRead)
	}
	return nil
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
