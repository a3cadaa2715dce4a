package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NewLossAcceptance returns tenantKey's acceptance of the ledger of view.
func NewLossAcceptance(view *ledger.View, tenantKey *signature.PrivateKey) *record.AcceptLoss {
	checkpoint := view.ComputeCheckpoint()
	acceptance := &record.AcceptLoss{Size: checkpoint.Size, Root: checkpoint.Root, TenantKey: tenantKey.GetPublicKey()}
	acceptance.Signature = tenantKey.Sign(acceptance.ComputeDigest(view.Genesis.ClusterID))
	return acceptance
}
