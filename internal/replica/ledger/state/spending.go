package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// PlanSpendingRequest returns the record of an authorization by the active credential of tenant.
func (v *View) PlanSpendingRequest(
	tenant string, authorization protocol.Authorization,
) (*record.SpendingRequest, error) {
	request := &record.SpendingRequest{Tenant: tenant, Authorization: authorization}
	enrollment, err := v.GetEnrollment(tenant)
	if enrollment.Active != nil {
		request.DelayStart = enrollment.Active.DelayStart
	}
	return request, err
}

// loadSpendableVault decides whether the vault of a request may sign or export. No other code does.
func loadSpendableVault(view *View, r *record.SpendingRequest, command *Command) (*Vault, error) {
	vault, err := view.FindVaultByPublicKey(r.Authorization.PublicKey)
	if errors.Is(err, table.ErrNotFound) || err == nil && !view.isTenantOf(vault, r.Tenant, command) {
		return nil, newRejection(ErrUnknownTarget, "tenant %s has no key %x", r.Tenant, r.Authorization.PublicKey)
	}
	// An export stays possible, as the last resort for a deposit into a closed vault.
	purpose := r.Authorization.Purpose
	if err != nil || !purpose.IsSigning() {
		return vault, err
	}
	if purpose.GetScheme() != vault.Scheme {
		return nil, newRejection(ErrInvalid, "key %x has scheme %s, and the authorization is for %s",
			r.Authorization.PublicKey, vault.Scheme, purpose.GetScheme())
	}
	return vault, vault.CheckNotClosed()
}

// CheckSigner returns a rejection unless authorization names the key that may sign it now.
func (e *Enrollment) CheckSigner(authorization *protocol.Authorization) error {
	switch key := authorization.Signature.Key; {
	case e.Chain != nil:
		if err := e.Chain.CheckSigner(authorization); err != nil {
			return newRejection(ErrInvalid, "%v", err)
		}
		return nil
	case e.Active != nil && bytes.Equal(e.Active.Key, key):
		return nil
	case e.Pending != nil && bytes.Equal(e.Pending.Key, key):
		return newRejection(ErrInvalid, "spending key %x is pending until its enrollment delay ends", key)
	default:
		return newRejection(ErrInvalid, "key %x is not the current spending key of tenant %q; see `keyforge spending-key "+
			"status`", key, e.ID.Tenant)
	}
}

// CheckApprovers returns a rejection if the tenant has approvers, and the keys that approved r do not suffice.
// It verifies no signature.
func (e *Enrollment) CheckApprovers(r *record.SpendingRequest) error {
	if e.Chain == nil || e.Chain.GetHighestLink().Policy == nil {
		return nil
	}
	approvals := cmp.Or(r.Approvals, new(protocol.SpendingApprovals))
	if err := approvals.CheckApprovers(e.Chain.Latest); err != nil {
		return newRejection(ErrInvalid, "the tenant's approvers have changed: %v", err)
	}
	return nil
}

func checkSpendingCredential(view *View, r *record.SpendingRequest, enrollment *Enrollment) error {
	if err := enrollment.CheckSigner(&r.Authorization); err != nil {
		return err
	}
	signed, active := &r.Authorization.Signature, enrollment.Active
	switch {
	case len(view.Registry.listActiveTenantKeys(r.Tenant)) == 0:
		return newRejection(ErrInvalid, "tenant %s is revoked", r.Tenant)
	case view.Registry.IsSuspended(enrollment):
		return newRejection(ErrInvalid, "the tenant has a new certificate; use it to enroll spending key %x again",
			signed.Key)
	case r.Approvals != nil && r.Approvals.PolicyEpoch != 0 && !view.Rules.BindsApprovalsToEpoch:
		return newRejection(ErrInvalid, "approvals with a policy epoch need protocol version 7")
	case r.DelayStart != active.DelayStart:
		return newRejection(ErrStale, "the enrollment delay starts at %s, expected %s", r.DelayStart, active.DelayStart)
	}
	if err := signed.VerifyDigest(r.Authorization.ComputeDigest(view.Genesis.ClusterID)); err != nil {
		return newRejection(ErrInvalid, "authorization: %v", err)
	}
	chain := cmp.Or(enrollment.Chain, new(protocol.CredentialChain))
	if err := chain.VerifyApprovals(view.Genesis.ClusterID, &r.Authorization, r.Approvals); err != nil {
		return newRejection(ErrInvalid, "%v", err)
	}
	return view.checkSpendingAllowed(r.Tenant)
}

// checkSpendingRequest holds every check of r, at the time of command, except that of its request ID.
func checkSpendingRequest(view *View, r *record.SpendingRequest, command *Command) (*Enrollment, *Vault, error) {
	authorization, now := &r.Authorization, command.Time.ToTime()
	if !authorization.Purpose.IsSigning() && authorization.Purpose != protocol.PurposeExport {
		return nil, nil, newRejection(ErrInvalid, "the authorization has the unknown purpose %d", authorization.Purpose)
	}
	if authorization.Purpose == protocol.PurposeSignECDSA && len(authorization.Tweaks) > 0 {
		return nil, nil, newRejection(ErrInvalid, "an authorization for ECDSA must hide its tweak in the message digest")
	}
	if err := authorization.CheckExpiry(now); err != nil {
		return nil, nil, newRejection(ErrInvalid, "%v; the clock of the host that signed it may be slow", err)
	}
	enrollment, err := view.loadEnrollment(r.Tenant)
	if err != nil {
		return nil, nil, err
	}
	if err := authorization.CheckLifetime(now, enrollment.Chain != nil); err != nil {
		return nil, nil, newRejection(ErrInvalid, "%v", err)
	}
	if err := checkSpendingCredential(view, r, enrollment); err != nil {
		return nil, nil, err
	}
	vault, err := loadSpendableVault(view, r, command)
	return enrollment, vault, err
}

func prepareSpendingRequest(view *View, r *record.SpendingRequest, command *Command) (mutation, error) {
	enrollment, vault, err := checkSpendingRequest(view, r, command)
	if err != nil {
		return nil, err
	}
	opening, err := selectOpening(view, r, enrollment.Chain, vault, command)
	if err != nil {
		return nil, err
	}
	var usedIndex table.IndexRow
	authorization, requestKey := &r.Authorization, newRequestKey(r)
	isUsed, err := view.Rows.FindRow(requestKey, &usedIndex)
	switch {
	case err != nil:
		return nil, err
	case isUsed:
		return nil, newRejection(ErrRequestIDUsed, "%x was used at ledger index %d", authorization.RequestID, usedIndex)
	}
	approvalsKey, err := checkUnusedApprovals(view, r, enrollment)
	if err != nil {
		return nil, err
	}
	isLongestExport, err := outlastsRecordedExport(view, authorization, command.Time)
	if err != nil {
		return nil, err
	}
	return func(t *transaction) {
		r.Opening = opening
		t.insertIndexRow(requestKey, t.index)
		if approvalsKey != nil {
			t.insertIndexRow(approvalsKey, t.index)
		}
		// A certificate alone replaces only a spending key that is not in use.
		if view.Rules.CancelsSupersededEnrollments && !enrollment.IsPendingEndorsed {
			t.cancelEnrollment(enrollment)
		}
		if isLongestExport {
			t.insertIndexRow(table.ExportRequests.NewKey(authorization.PublicKey), t.index)
		}
	}, nil
}

// outlastsRecordedExport reports whether authorization is for an export, and replaces the one that holders fetch.
// Before version 5, each does.
func outlastsRecordedExport(view *View, authorization *protocol.Authorization, now record.Timestamp) (bool, error) {
	if isExport := authorization.Purpose == protocol.PurposeExport; !isExport || !view.Rules.KeepsLongestExport {
		return isExport, nil
	}
	index, err := view.FindExportRequest(authorization.PublicKey)
	if errors.Is(err, table.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	recorded, err := log.GetBody[*record.SpendingRequest](&view.Log, index, "spending request")
	if err != nil {
		return false, err
	}
	return authorization.Expiry >= recorded.Authorization.Expiry ||
		view.Rules.ReplacesFutureTimes && isFutureRequest(recorded, now), nil
}

// isFutureRequest reports whether clocks that were ahead have dated r, so that holders refuse it at the time now.
func isFutureRequest(r *record.SpendingRequest, now record.Timestamp) bool {
	return r.Authorization.CheckLifetime(now.ToTime().Add(protocol.MaxClockLag), r.Opening != nil) != nil
}

func newRequestKey(r *record.SpendingRequest) []byte {
	return append(table.RequestIDs.NewKey(r.Authorization.RequestID[:]), r.Tenant...)
}

// FindRepeatedRequest returns the ledger index of the record that the spending request in command repeats: one with the
// same tenant, request ID, purpose, key, tweaks and message. It returns a rejection unless both are valid now.
func (v *View) FindRepeatedRequest(command *Command) (uint64, error) {
	r := command.Body.(*record.SpendingRequest)
	enrollment, vault, err := checkSpendingRequest(v, r, command)
	if err != nil {
		return 0, err
	}
	index, err := v.Rows.FindIndex(newRequestKey(r), "request")
	if err != nil {
		return 0, err
	}
	recorded, err := log.GetBody[*record.SpendingRequest](&v.Log, index, "spending request")
	if err != nil {
		return 0, err
	}
	first := &recorded.Authorization
	var reason string
	switch {
	case !first.HasSameRequest(r.Authorization):
		reason = "for another message, salt, key or purpose"
	case first.CheckExpiry(command.Time.ToTime()) != nil:
		reason = "by an authorization that expired at " + record.Timestamp(first.Expiry).String()
	case isFutureRequest(recorded, command.Time):
		reason = "by an authorization that a fast clock has dated " + record.Timestamp(first.Expiry).String()
	case !bytes.Equal(first.Signature.Key, r.Authorization.Signature.Key):
		reason = "by a spending key that has been replaced"
	case first.Purpose.IsSigning() && recorded.Opening != nil && enrollment.Chain != nil &&
		recorded.Opening.Chain.GetHighestLink().Sequence < enrollment.Chain.GetHighestLink().Sequence:
		reason = "before the latest replacement of the spending key" // Holders refuse an earlier link for the same key too.
	case recorded.Opening == nil && vault.IsPinned():
		reason = "before the key was pinned" // Holders refuse a record without the credential chain.
	case first.Purpose.IsSigning() && index < v.GetLatestLoss().Index:
		reason = "before the last resort" // Holders refuse such a record.
	default:
		return index, nil
	}
	advice := "use a new request ID"
	if r.Approvals != nil && v.Rules.ConsumesApprovals {
		advice += ", and a new request if that record has used these approvals"
	}
	return 0, newRejection(ErrInvalid, "request ID %x was used at ledger index %d %s; %s", first.RequestID, index, reason,
		advice)
}

// FindExportRequest returns the ledger index of a key's export request that expires last or, before version 5, of the
// latest. It returns ErrNotFound if the credential that signed it can no longer spend.
func (v *View) FindExportRequest(publicKey []byte) (uint64, error) {
	index, err := v.Rows.FindIndex(table.ExportRequests.NewKey(publicKey), "export request for key")
	if err != nil {
		return 0, err
	}
	request, err := log.GetBody[*record.SpendingRequest](&v.Log, index, "spending request")
	if err != nil {
		return 0, err
	}
	enrollment, err := v.GetEnrollment(request.Tenant)
	if err != nil {
		return 0, err
	}
	err = checkSpendingCredential(v, request, enrollment)
	if _, isRejection := errors.AsType[*Rejection](err); isRejection {
		return 0, table.ErrNotFound
	}
	return index, err
}

func prepareConvictECDSASigner(view *View, v *record.ConvictECDSASigner, command *Command) (mutation, error) {
	clusterID, sessionID := v.Evidence.GetSession()
	if clusterID != view.Genesis.ClusterID || !view.Rules.HasECDSAKeys {
		return nil, newRejection(ErrInvalid,
			"the evidence is for cluster %s and protocol version 6, which this ledger has not run", clusterID)
	}
	return prepareVerdict(view, v.Evidence.Judge, sessionID, command)
}

func prepareConvictSigner(view *View, v *record.ConvictSigner, command *Command) (mutation, error) {
	context := &v.Evidence.Context
	if context.ClusterID != view.Genesis.ClusterID || !view.Rules.AuthorizesSpending {
		return nil, newRejection(ErrInvalid,
			"the evidence is for cluster %s and protocol version 3, which this ledger has not run", context.ClusterID)
	}
	return prepareVerdict(view, v.Evidence.Judge, context.SessionID, command)
}
