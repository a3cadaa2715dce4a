package record

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// bodyKinds assigns each record kind its number, which never changes.
var bodyKinds = wire.NewUnion(map[uint8]Body{
	1:  (*Genesis)(nil),
	2:  (*Admit)(nil),
	3:  (*SignedAction)(nil),
	4:  (*CompleteRetirement)(nil),
	5:  (*RegisterEpoch)(nil),
	6:  (*RetireEpoch)(nil),
	7:  (*SetAvailability)(nil),
	8:  (*Open)(nil),
	9:  (*Issue)(nil),
	10: (*Abort)(nil),
	11: (*LateHeader)(nil),
	12: (*Convict)(nil),
	13: (*ReleaseRecoveryData)(nil),

	18: (*verifiedIssue)(nil),
	40: (*Enroll)(nil),
	41: (*CancelEnrollment)(nil),
	42: (*AdvanceEnrollment)(nil),
	43: (*SpendingRequest)(nil),
	44: (*ConvictSigner)(nil),
	45: (*chainEnroll)(nil),
	46: (*ExtendChain)(nil),
	47: (*openedRequest)(nil),
	48: (*pinnedOpen)(nil),
	49: (*approvedRedraw)(nil),
	22: (*RequestRedraw)(nil),
	23: (*SetObservedAvailability)(nil),
	26: (*provedAdmit)(nil),

	30: (*ConfirmShares)(nil),
	31: (*Backup)(nil),
	32: (*EraseEpoch)(nil),

	50: (*RequestClosing)(nil),
	51: (*AdvanceClosing)(nil),
	52: (*approvedClosing)(nil),

	53: (*returnedLink)(nil),
	55: (*ConvictECDSASigner)(nil),
	54: (*ecdsaOpen)(nil),
	56: (*approvedRequest)(nil),
	57: (*epochRequest)(nil),
	58: (*ConsumeApprovals)(nil),
	59: (*boundLink)(nil),
	60: (*AcceptLoss)(nil),
	61: (*limitedBackup)(nil),
	62: (*SignedResumption)(nil),

	70: (*rotatedEpoch)(nil),

	80:              (*PruneList)(nil),
	81:              (*Prune)(nil),
	prunedEntryKind: (*PrunedEntry)(nil),
})

// actionKinds assigns each action kind its number, which never changes. boundActionKinds adds 63.
var actionKinds = wire.NewUnion(map[uint8]Action{
	1:  (*Retire)(nil),
	2:  (*AddTenant)(nil),
	3:  (*RevokeTenant)(nil),
	4:  (*SetAddress)(nil),
	5:  (*SetProtocolVersion)(nil),
	6:  (*RevokeTenantKey)(nil),
	8:  (*ChooseBranch)(nil),
	10: (*ExemptKeys)(nil),

	18: (*ChangeAuthority)(nil),
	19: (*MoveNode)(nil),
	20: (*AddTenantKey)(nil),
	21: (*AddAuditor)(nil),
	22: (*RevokeAuditor)(nil),
	23: (*RecoverReferee)(nil),
	24: (*AddArchivist)(nil),
	25: (*RevokeArchivist)(nil),
	26: (*ExemptBranchKeys)(nil),

	27: (*RecoverLedger)(nil),
	28: (*ResumeTenant)(nil),
	29: (*RetireOperators)(nil),
	15: (*RotatePool)(nil),

	40: (*Fence)(nil),
})
