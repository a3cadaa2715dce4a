package state

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// These rules of protocol version 5 remain for stored ledgers. suspension.go holds the current ones.

// prepareCreateSuspension suspends the creates of every tenant. It includes later tenants if r continues with too few
// responses, or from before protocol version 4.
func prepareCreateSuspension(view *View, r *record.RecoverReferee) (mutation, error) {
	_, hasOverride := r.GetAcceptedResponseCount()
	hasGap, err := view.hasRetentionGapAt(r.Size)
	return func(t *transaction) {
		if !view.Rules.SuspendsCreates {
			return
		}
		for _, tenant := range view.Registry.ListTenants() {
			t.putSuspension(tenant.Name, Suspension{RecoveryIndex: t.index})
		}
		if hasOverride || hasGap {
			t.putSuspension(anyNewTenant, Suspension{RecoveryIndex: t.index})
		}
	}, err
}

func prepareAcceptLoss(view *View, a *record.AcceptLoss) (mutation, error) {
	if view.Rules.SuspendsTenants {
		return nil, newRejection(ErrInvalid, "from protocol version 6, a certificate cannot accept a loss")
	}
	tenant := view.Registry.FindTenantByKey(a.TenantKey)
	if tenant == nil || tenant.IsRevoked {
		return nil, newRejection(ErrInvalid, "key %s is not a current key of a tenant", a.TenantKey)
	}
	suspension, err := view.FindSuspension(tenant.Name)
	switch {
	case err != nil:
	case !signature.Verify(a.TenantKey, a.ComputeDigest(view.Genesis.ClusterID), a.Signature):
		err = newRejection(ErrInvalid, "the signature of tenant %s is invalid", tenant.Name)
	case a.Size <= view.GetLatestRecovery().Index:
		err = newRejection(ErrStale, "the %d accepted ledger entries lack the recovery at ledger index %d", a.Size,
			view.GetLatestRecovery().Index)
	case suspension == nil:
		err = newRejection(ErrAlreadyApplied, "tenant %s has no loss to accept", tenant.Name)
	default:
		err = view.requirePrefix(a.Size, a.Root, "repeat `keyforge key reconcile`")
	}
	return func(t *transaction) { t.writer.Delete(newSuspensionKey(tenant.Name)) }, err
}

// hasRetentionGapAt reports whether a backup of backupSize entries predates the selection of protocol version 4.
func (v *View) hasRetentionGapAt(backupSize uint64) (hasGap bool, err error) {
	if !GetRules(v.Genesis.ProtocolVersion).RetainsRecords {
		err = v.ScanRetainedEntries(0, func(selection *RetainedEntry) bool {
			hasGap = backupSize <= selection.Index
			return false
		})
	}
	return hasGap, err
}
