package state

import (
	"bytes"
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Suspension is the state of a tenant that has not accepted a lossy recovery. The restored ledger cannot tell a new
// vault from one whose key it has lost, and it may accept a certificate or a spending key that was revoked.
type Suspension struct {
	// RecoveryIndex is the ledger index of the recovery.
	RecoveryIndex uint64
	// AllowsSpending is set for a recovery of protocol version 5, which suspends only creates.
	AllowsSpending bool
	// isChainDistrusted is set if the tenant had no credential chain at the recovery. A revoked certificate may have
	// enrolled a later one.
	isChainDistrusted bool
}

// Transcode implements wire.Value. It omits AllowsSpending, which follows from RecoveryIndex.
func (s *Suspension) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.RecoveryIndex)
	if c.HasSuffix(s.isChainDistrusted) {
		c.Bool(&s.isChainDistrusted)
	}
}

// anyNewTenant is no valid name. Its row suspends each tenant that is added after a recovery, which may have lost it.
const anyNewTenant = ""

func newSuspensionKey(tenant string) []byte { return table.Suspensions.NewKey([]byte(tenant)) }

func (t *transaction) putSuspension(tenant string, suspension Suspension) {
	t.writeRow(newSuspensionKey(tenant), &suspension)
}

// FindSuspension returns nil unless tenant is suspended. It may reflect entries beyond the view.
func (v *View) FindSuspension(tenant string) (*Suspension, error) {
	if v.GetLatestLoss().Index == 0 {
		return nil, nil
	}
	suspension := new(Suspension)
	if isFound, err := v.Rows.FindRow(newSuspensionKey(tenant), suspension); !isFound || err != nil {
		return nil, err
	}
	suspension.AllowsSpending = len(v.witnessSets) == 0 || suspension.RecoveryIndex < v.witnessSets[0].StartIndex
	return suspension, nil
}

// FindResumptionKey returns the recovery key that ends the suspension of tenant, or nil if the administrators do.
func (v *View) FindResumptionKey(tenant string, suspension *Suspension) (protocol.SpendingKey, error) {
	enrollment, err := v.GetEnrollment(tenant)
	if err != nil || enrollment.Chain == nil || suspension.isChainDistrusted {
		return nil, err
	}
	return enrollment.Chain.Root.RecoveryKey, nil
}

// prepareTenantSuspension includes revoked tenants, which keep their vaults if they get another certificate.
func prepareTenantSuspension(view *View) (mutation, error) {
	tenants := view.Registry.ListTenants()
	isChainDistrusted := make([]bool, len(tenants))
	for index, tenant := range tenants {
		previous, err := view.FindSuspension(tenant.Name)
		if err != nil {
			return nil, err
		}
		recoveryKey, err := view.FindResumptionKey(tenant.Name, cmp.Or(previous, new(Suspension)))
		if err != nil {
			return nil, err
		}
		isChainDistrusted[index] = recoveryKey == nil
	}
	return func(t *transaction) {
		for index, tenant := range tenants {
			t.putSuspension(tenant.Name, Suspension{RecoveryIndex: t.index, isChainDistrusted: isChainDistrusted[index]})
		}
		t.putSuspension(anyNewTenant, Suspension{RecoveryIndex: t.index, isChainDistrusted: true})
	}, nil
}

// prepareTenantAddition adds the certificate of a tenant that has no current one.
func prepareTenantAddition(view *View, party protocol.Party) (mutation, error) {
	suspension, err := view.FindSuspension(anyNewTenant)
	isSuspended := suspension != nil && len(view.Registry.listIdentities(party.Name)) == 0
	return func(t *transaction) {
		t.putTenant(&Tenant{Party: party})
		if isSuspended {
			t.putSuspension(party.Name, *suspension)
		}
	}, err
}

// checkCreateAllowed rejects a new key of a suspended tenant.
func (v *View) checkCreateAllowed(tenant string) error {
	suspension, err := v.FindSuspension(tenant)
	if suspension == nil {
		return err
	}
	return newSuspensionRejection(tenant, suspension)
}

// checkSpendingAllowed rejects a signature, an export, a closing or a redraw by a suspended tenant.
func (v *View) checkSpendingAllowed(tenant string) error {
	suspension, err := v.FindSuspension(tenant)
	if suspension == nil || suspension.AllowsSpending {
		return err
	}
	return newSuspensionRejection(tenant, suspension)
}

func newSuspensionRejection(tenant string, suspension *Suspension) error {
	return newRejection(ErrLossNotAccepted,
		"the recovery at ledger index %d may have lost keys and revocations of tenant "+
			"%s; find its lost keys with `keyforge key reconcile`, and repeat that with --accept-loss", suspension.RecoveryIndex,
		tenant)
}

// prepareResumeTenant takes the signature of a record.SignedResumption, or nil for an action of the administrators.
func prepareResumeTenant(view *View, r *record.ResumeTenant, approval *protocol.SpendingSignature) (mutation, error) {
	if !view.Rules.SuspendsTenants {
		return nil, newRejection(ErrInvalid, "resuming a tenant needs protocol version 6")
	}
	if !view.Registry.HasTenant(r.Tenant) {
		return nil, newRejection(ErrUnknownTarget, "no tenant is named %q", r.Tenant)
	}
	suspension, err := view.FindSuspension(r.Tenant)
	if suspension == nil {
		return nil, cmp.Or(err, newRejection(ErrAlreadyApplied, "tenant %s is not suspended", r.Tenant))
	}
	if err := view.checkResumptionSigner(r, suspension, approval); err != nil {
		return nil, err
	}
	backupSize, err := view.GetBackupSize()
	switch lossIndex := view.GetLatestLoss().Index; {
	case err != nil:
	case r.Size <= lossIndex:
		err = newRejection(ErrStale, "the %d accepted ledger entries lack the recovery at ledger index %d", r.Size, lossIndex)
	// Until then, the next disaster has no backup from which the witnesses' segments continue.
	case backupSize <= lossIndex:
		err = newRejection(ErrStale, "no recorded backup contains the recovery at ledger index %d yet; an administrator "+
			"runs `keyforge referee backup` first", lossIndex)
	case view.Rules.FillsWitnessSets && view.HasSmallWitnessSet():
		err = newRejection(ErrNoCommittee, "the recovery has left %d witnesses, expected at least %d; the administrators "+
			"admit operators first", len(view.GetWitnessSet().Members), GetMinWitnessCount(view.Genesis))
	default:
		err = view.requirePrefix(r.Size, r.Root, "repeat `keyforge key reconcile`")
	}
	return func(t *transaction) { t.writer.Delete(newSuspensionKey(r.Tenant)) }, err
}

func (v *View) checkResumptionSigner(
	r *record.ResumeTenant, suspension *Suspension, approval *protocol.SpendingSignature,
) error {
	recoveryKey, err := v.FindResumptionKey(r.Tenant, suspension)
	switch {
	case err != nil || recoveryKey == nil && approval == nil:
		return err
	case recoveryKey == nil:
		return newRejection(ErrInvalid, "tenant %[1]s had no recovery key at the recovery, so administrators end its "+
			"suspension with `keyforge admin resume-tenant %[1]s`", r.Tenant)
	case approval == nil || !bytes.Equal(approval.Key, recoveryKey):
		return newRejection(ErrInvalid, "only recovery key %x ends the suspension of tenant %s; pass it to `keyforge key "+
			"reconcile --accept-loss --recovery-key`", recoveryKey, r.Tenant)
	}
	if err := approval.VerifyDigest(r.ComputeDigest(v.Genesis.ClusterID)); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	return nil
}
