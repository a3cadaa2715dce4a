package state

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// prepareMutation checks command against view without changing anything, and returns its effect.
func prepareMutation(view *View, command *Command) (mutation, error) {
	switch body := command.Body.(type) {
	case *record.Genesis:
		return nil, newRejection(ErrInvalid, "a genesis record is valid only at index 0")
	case *record.Admit:
		return prepareAdmit(view, body)
	case *record.SignedAction:
		return prepareSignedAction(view, body, command)
	case *record.CompleteRetirement:
		return prepareDrainedRetirement(view, body)
	case *record.RegisterEpoch:
		return prepareRegisterEpoch(view, body)
	case *record.RetireEpoch:
		return prepareRetireEpoch(view, body)
	case *record.SetAvailability:
		return prepareTransitions(view, body, nil, command)
	case *record.SetObservedAvailability:
		return prepareSetObservedAvailability(view, body, command)
	case *record.RequestRedraw:
		return prepareRequestRedraw(view, body, command)
	case *record.Open:
		return prepareOpen(view, body, command)
	case *record.Issue:
		return prepareIssue(view, body, command)
	case *record.Abort:
		return prepareAbort(view, body, command)
	case *record.LateHeader:
		return prepareLateHeader(view, body, command)
	case *record.Convict:
		return prepareConvict(view, body, command)
	case *record.ConfirmShares:
		return prepareConfirmShares(view, body, command)
	case *record.Backup:
		return prepareBackup(view, body, command)
	case *record.PruneList:
		return preparePruneList(view, body)
	case *record.Prune:
		return preparePrune(view, body)
	case *record.PrunedEntry:
		return preparePrunedEntry(view, body, command)
	case *record.EraseEpoch:
		return prepareEraseEpoch(view, body)
	case *record.ReleaseRecoveryData:
		return prepareReleaseRecoveryData(view, body, command)
	case *record.Enroll:
		return prepareEnroll(view, body)
	case *record.ExtendChain:
		return prepareExtendChain(view, body)
	case *record.CancelEnrollment:
		return prepareCancelEnrollment(view, body)
	case *record.AdvanceEnrollment:
		return prepareAdvanceEnrollment(view, body)
	case *record.SpendingRequest:
		return prepareSpendingRequest(view, body, command)
	case *record.ConsumeApprovals:
		return prepareConsumeApprovals(view, &body.Request, command)
	case *record.RequestClosing:
		return prepareRequestClosing(view, body, command)
	case *record.AdvanceClosing:
		return prepareAdvanceClosing(view, body, command)
	case *record.AcceptLoss:
		return prepareAcceptLoss(view, body)
	case *record.SignedResumption:
		return prepareResumeTenant(view, &body.Resumption, &body.Approval)
	case *record.ConvictSigner:
		return prepareConvictSigner(view, body, command)
	case *record.ConvictECDSASigner:
		return prepareConvictECDSASigner(view, body, command)
	}
	return nil, fmt.Errorf("record kind %T has no transition", command.Body)
}

// prepareAction is prepareMutation for an action whose approvals are valid.
func prepareAction(view *View, signed *record.SignedAction, command *Command) (mutation, error) {
	switch action := signed.Action.(type) {
	case *record.Retire, *record.RetireOperators:
		return prepareRetirements(view, action)
	case *record.ExemptKeys:
		return prepareExemptKeys(view, action)
	case *record.ExemptBranchKeys:
		return prepareExemptBranchKeys(view, action)
	case *record.AddTenant:
		return prepareAddTenant(view, action)
	case *record.RevokeTenant:
		return prepareRevokeTenant(view, action)
	case *record.RevokeTenantKey:
		return prepareRevokeTenantKey(view, action)
	case *record.RotatePool:
		return prepareRotatePool(view, signed)
	case *record.ChooseBranch:
		return prepareChooseBranch(view, action)
	case *record.SetAddress:
		return prepareSetAddress(view, action, command)
	case *record.MoveNode:
		return prepareMoveNode(view, action, command)
	case *record.ChangeAuthority:
		return prepareChangeAuthority(view, signed, action)
	case *record.AddTenantKey:
		return prepareAddTenantKey(view, action)
	case *record.AddAuditor:
		return prepareAddObserver(view, RoleAuditor, action.Party)
	case *record.RevokeAuditor:
		return prepareRevokeObserver(view, RoleAuditor, action.Name)
	case *record.AddArchivist:
		return prepareAddObserver(view, RoleArchivist, action.Party)
	case *record.RevokeArchivist:
		return prepareRevokeObserver(view, RoleArchivist, action.Name)
	case *record.RecoverReferee:
		return prepareRecoverReferee(view, signed, action)
	case *record.RecoverLedger:
		return prepareRecoverLedger(view, signed, action)
	case *record.Fence:
		return nil, newRejection(ErrInvalid, "a fence is no record; pass it to `keyforge referee restore --fence`")
	case *record.ResumeTenant:
		return prepareResumeTenant(view, action, nil)
	case *record.SetProtocolVersion:
		return prepareSetProtocolVersion(view, action)
	}
	return nil, fmt.Errorf("action kind %T has no transition", signed.Action)
}
