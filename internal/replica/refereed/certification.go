package refereed

import (
	"context"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (b *backend) WaitForCertification(ctx context.Context, size uint64) (*ledger.CertifiedLog, error) {
	return waitForResult(ctx, b.loop, func(done func(*ledger.CertifiedLog, error)) func() {
		b.node.RequestCertification(size, record.CertificationQuorum, done)
		return nil
	})
}

func (b *backend) WaitForLedgerCertification(ctx context.Context) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() {
		b.node.RequestCertification(b.GetView().Size, record.CertificationQuorum,
			func(_ *ledger.CertifiedLog, err error) { done(err) })
		return nil
	})
}

func (b *backend) WaitForStoredShares(ctx context.Context, indices []uint64, isRead bool) error {
	if !b.node.MayAwaitShares(indices) {
		return nil
	}
	return b.waitForCompletion(ctx, func(done func(error)) func() {
		return b.node.WaitForStoredShares(indices, isRead, done)
	})
}

func (b *backend) ApproveOwners(
	ctx context.Context, tenantKey signature.PublicKey, vaultIDs []string,
) ([][]protocol.Approval, error) {
	return waitForResult(ctx, b.loop, func(done func([][]protocol.Approval, error)) func() {
		b.node.ApproveOwners(tenantKey, vaultIDs, done)
		return nil
	})
}
