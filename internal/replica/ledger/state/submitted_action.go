package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// checkSubmittedAction holds the checks that precede a proposal. Stored ledgers may hold actions that fail them.
func checkSubmittedAction(view *View, signed *record.SignedAction) (err error) {
	switch action := signed.Action.(type) {
	case *record.AddAuditor:
		err = view.Registry.checkNotRemovedAdministrator(action.Key)
	case *record.AddArchivist:
		err = view.Registry.checkNotRemovedAdministrator(action.Key)
	case *record.AddTenant:
		err = checkSubmittedTenant(view, action.Party)
	case *record.AddTenantKey:
		err = checkSubmittedTenant(view, action.Party)
	case *record.ExemptBranchKeys:
		err = checkExemptionCoverage(view, action)
	case *record.SetProtocolVersion:
		if signed.Binding != nil {
			err = newRejection(ErrInvalid, "the selection has the action kind 63, at which the previous release would not "+
				"halt; write a new proposal with `keyforge admin set-protocol-version`")
		}
	}
	return cmp.Or(checkActionBinding(view, signed), err)
}

func checkActionBinding(view *View, signed *record.SignedAction) error {
	// An authority change has its own number, and nodes follow it without the ledger.
	number, isBound := signed.GetAuthorityNumber()
	if isBound && signed.CanExpire() && view.GetAuthority().HasChangedAdministrators(number) {
		return newRejection(ErrInvalid, "the administrators have changed since authority %d, under which the action was "+
			"proposed; sign a new one", number)
	}
	return nil
}

// CheckSubmissionBinding refuses a new admission or action whose signatures may precede the latest change of the
// administrators, if no authority's number shows that. CheckCommand does not, because stored ledgers hold such
// records.
func (v *View) CheckSubmissionBinding(submission *record.Submission) error {
	const advice = "write a new proposal with the current `keyforge admin`"
	authority := v.GetAuthority()
	switch body := submission.Body.(type) {
	case *record.Admit:
		digest, isRequired := body.ComputeBindingDigest(authority)
		if isRequired && v.Registry.FindOperatorByName(body.Admission.Name) == nil &&
			authority.VerifyAdministratorQuorum(digest, submission.BindingApprovals) != nil {
			return newRejection(ErrInvalid, "the administrators have changed, and a quorum has not signed the admission of "+
				"operator %q under authority %d; %s", body.Admission.Name, authority.FindAdministratorChange().Number, advice)
		}
	case *record.SignedAction:
		number, isBound := body.GetAuthorityNumber()
		if !body.CanExpire() || !authority.HasChangedAdministrators(0) ||
			isBound && (authority.HasChangedAdministrators(number) || body.IsBoundToAdministrators(authority)) {
			return nil
		}
		if _, err := v.FindActionIndex(body); !errors.Is(err, table.ErrNotFound) {
			return err
		}
		if isBound {
			return newRejection(ErrInvalid, "the administrators have changed, and the action was proposed under an "+
				"authority %d that the ledger lacks; sign a new one", number)
		}
		return newRejection(ErrInvalid, "the administrators have changed, and the action names no authority, so its "+
			"signatures may precede that change; %s", advice)
	}
	return nil
}

func checkSubmittedTenant(view *View, tenant protocol.Party) error {
	enrollment, err := view.GetEnrollment(tenant.Name)
	if err != nil {
		return err
	}
	recoveryKey := enrollment.PendingRecoveryKey
	if enrollment.Chain != nil {
		recoveryKey = enrollment.Chain.Root.RecoveryKey
	}
	if bytes.Equal(recoveryKey, tenant.Key[:]) {
		return newRejection(ErrDuplicate, "key %s is the recovery key of tenant %s", tenant.Key, tenant.Name)
	}
	return view.Registry.checkNotRemovedAdministrator(tenant.Key)
}

func (r *Registry) checkNotRemovedAdministrator(key signature.PublicKey) error {
	if r.authority.HasListedAdministratorKey(key) && !protocol.ContainsParty(r.authority.Administrators, key) {
		return newRejection(ErrDuplicate, "key %s belongs to a removed administrator", key)
	}
	return nil
}

// checkNewAdministrators refuses a revoked tenant's or observer's key, unless it is a current administrator's too.
func (r *Registry) checkNewAdministrators(administrators []protocol.Party) error {
	for _, administrator := range administrators {
		tenant, observer := r.tenantsByKey[administrator.Key], r.observersByKey[administrator.Key]
		isRevoked := tenant != nil && tenant.IsRevoked || observer != nil && observer.IsRevoked
		if isRevoked && !protocol.ContainsParty(r.authority.Administrators, administrator.Key) {
			return newRejection(ErrDuplicate, "key %s is revoked; create a new certificate", administrator.Key)
		}
	}
	return nil
}
