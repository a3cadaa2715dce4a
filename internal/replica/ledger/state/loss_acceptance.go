package state

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// A restored ledger cannot tell a new vault from one whose key it has lost. So from protocol version 5, a lossy
// recovery suspends the creates of every tenant until its record.AcceptLoss.

func newUnacceptedLossKey(tenant string) []byte { return table.UnacceptedLosses.NewKey([]byte(tenant)) }

// suspendCreates includes revoked tenants, which keep their vaults if they get another certificate.
func (t *transaction) suspendCreates() {
	if !t.view.Rules.SuspendsCreates {
		return
	}
	for _, tenant := range t.view.Registry.ListTenants() {
		t.writeRow(newUnacceptedLossKey(tenant.Name), new(table.IndexRow(t.index)))
	}
}

// anyNewTenant is no valid name. Its row suspends each tenant that is added after a recovery which may have lost it.
const anyNewTenant = ""

// prepareNewTenantSuspension writes that row if r continues with too few responses, or from before protocol version 4.
func prepareNewTenantSuspension(view *View, r *record.RecoverReferee) (mutation, error) {
	_, hasOverride := r.GetAcceptedResponseCount()
	hasGap, err := view.HasRetentionGapAt(r.Size)
	return func(t *transaction) {
		if view.Rules.SuspendsCreates && (hasOverride || hasGap) {
			t.writeRow(newUnacceptedLossKey(anyNewTenant), new(table.IndexRow(t.index)))
		}
	}, err
}

// prepareTenantAddition adds the certificate of a tenant that has no current one.
func prepareTenantAddition(view *View, party protocol.Party) (mutation, error) {
	recoveryIndex, err := view.FindUnacceptedLoss(anyNewTenant)
	isSuspended := recoveryIndex > 0 && len(view.Registry.listIdentities(party.Name)) == 0
	return func(t *transaction) {
		t.putTenant(&Tenant{Party: party})
		if isSuspended {
			t.writeRow(newUnacceptedLossKey(party.Name), new(table.IndexRow(recoveryIndex)))
		}
	}, err
}

// FindUnacceptedLoss returns the ledger index of the recovery that suspends the creates of tenant, or 0.
func (v *View) FindUnacceptedLoss(tenant string) (uint64, error) {
	if v.GetLatestRecovery().Index == 0 {
		return 0, nil
	}
	var recoveryIndex table.IndexRow
	_, err := v.Rows.FindRow(newUnacceptedLossKey(tenant), &recoveryIndex)
	return uint64(recoveryIndex), err
}

func (v *View) checkLossAccepted(tenant string) error {
	recoveryIndex, err := v.FindUnacceptedLoss(tenant)
	if recoveryIndex == 0 {
		return err
	}
	return newRejection(ErrLossNotAccepted, "the referee was restored from a backup (ledger index %d), so this vault may "+
		"already have a key that the ledger lacks; tenant %s creates no key until it has found its lost keys with "+
		"`keyforge key reconcile`, and repeated that with --accept-loss", recoveryIndex, tenant)
}

func prepareAcceptLoss(view *View, a *record.AcceptLoss) (mutation, error) {
	tenant := view.Registry.FindTenantByKey(a.TenantKey)
	if tenant == nil || tenant.IsRevoked {
		return nil, newRejection(ErrInvalid, "key %s is not a current key of a tenant", a.TenantKey)
	}
	recoveryIndex, err := view.FindUnacceptedLoss(tenant.Name)
	switch {
	case err != nil:
	case !signature.Verify(a.TenantKey, a.ComputeDigest(view.Genesis.ClusterID), a.Signature):
		err = newRejection(ErrInvalid, "the signature of tenant %s is invalid", tenant.Name)
	case a.Size <= view.GetLatestRecovery().Index:
		err = newRejection(ErrStale, "the %d accepted ledger entries lack the recovery at ledger index %d", a.Size,
			view.GetLatestRecovery().Index)
	case recoveryIndex == 0:
		err = newRejection(ErrAlreadyApplied, "tenant %s has no loss to accept", tenant.Name)
	default:
		err = view.requirePrefix(a.Size, a.Root, "repeat `keyforge key reconcile`")
	}
	return func(t *transaction) { t.writer.Delete(newUnacceptedLossKey(tenant.Name)) }, err
}
