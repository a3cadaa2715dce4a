package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NewLossAcceptance returns tenantKey's acceptance of the ledger of view, in protocol version 5.
func NewLossAcceptance(view *ledger.View, tenantKey *signature.PrivateKey) *record.AcceptLoss {
	checkpoint := view.ComputeCheckpoint()
	acceptance := &record.AcceptLoss{Size: checkpoint.Size, Root: checkpoint.Root, TenantKey: tenantKey.GetPublicKey()}
	acceptance.Signature = tenantKey.Sign(acceptance.ComputeDigest(view.Genesis.ClusterID))
	return acceptance
}

// NewRecovery returns the recovery that continues from view in restartTerm. Without a loss, all of view is certified.
func NewRecovery(view *ledger.View, restartTerm uint64, acceptsLoss bool) *record.RecoverLedger {
	recovery := &record.RecoverLedger{RestartTerm: restartTerm, Size: view.Size, Root: view.ComputeCheckpoint().Root,
		AcceptsLoss: acceptsLoss, SelectsVersion7: acceptsLoss}
	if !acceptsLoss {
		recovery.CertifiedSize = view.Size
	}
	return recovery
}

// NewResumption returns the record that ends the suspension of tenant in view: one by the administrators, or by the
// result of GetRecoveryKey.
func NewResumption(view *ledger.View, tenant string) record.Body {
	resumption := record.ResumeTenant{Tenant: tenant, Size: view.Size, Root: view.ComputeCheckpoint().Root}
	if protocoltest.Require(view.FindResumptionKey(tenant, protocoltest.Require(view.FindSuspension(tenant)))) == nil {
		return SignCurrentAction(view.GetAuthority(), &resumption)
	}
	return &record.SignedResumption{Resumption: resumption,
		Approval: *SignDigest(GetRecoveryKey(tenant), resumption.ComputeDigest(view.Genesis.ClusterID))}
}

// ResumeTenant records a backup, and commits the result of NewResumption.
func (f *Fixture) ResumeTenant(tenant string) {
	f.CommitBody(NewBackup(f.GetView()))
	f.CommitBody(NewResumption(f.GetView(), tenant))
}
