package record

import (
	"reflect"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// LossRule says what happens to a record that a ledger lacks after a restore from a backup.
// docs/disaster-recovery.md describes each rule for administrators.
type LossRule uint8

// The loss rules. The zero value is invalid.
const (
	// LossReinstated records are retained by every operator from protocol version 4, and proposed again, unchanged and
	// in their order, before the restored ledger serves. Such a record must be valid without the lost keys, must be
	// rejected if it is repeated, and must be rare, because every operator stores all of them.
	LossReinstated LossRule = iota + 1
	// LossListed records are not restored. The holders of the key report them to `keyforge referee recover`.
	LossListed
	// LossCanceled records belong to a delay that the record of the recovery cancels.
	LossCanceled
	// LossRepeated records follow from the state of running nodes, which propose them again if they still apply.
	LossRepeated
	// LossDiscarded records concern only a session or a request that has ended, and whose caller can start another.
	LossDiscarded
	// LossImpossible is the rule of the genesis, which every ledger holds.
	LossImpossible
)

// prototypesByLossRule lists every record kind and every action kind once.
var prototypesByLossRule = map[LossRule][]any{
	LossReinstated: {
		(*Admit)(nil),
		(*Convict)(nil),
		(*ConvictSigner)(nil),
		(*Enroll)(nil),
		(*ExtendChain)(nil),
		(*CancelEnrollment)(nil),
		(*AdvanceEnrollment)(nil),
		// Only the step that closes the vault, until a recorded backup covers it. It is rejected before protocol version 5,
		// and then listed. Earlier steps are canceled with their request.
		(*AdvanceClosing)(nil),

		(*Retire)(nil),
		(*AddTenant)(nil),
		(*AddTenantKey)(nil),
		(*RevokeTenant)(nil),
		(*RevokeTenantKey)(nil),
		(*AddAuditor)(nil),
		(*RevokeAuditor)(nil),
		(*AddArchivist)(nil),
		(*RevokeArchivist)(nil),
		(*SetAddress)(nil),
		(*MoveNode)(nil),
		(*SetProtocolVersion)(nil),
		(*ChangeAuthority)(nil),
		(*ChooseBranch)(nil),     // Rejected if it names a lost entry, and then superseded by the recovery.
		(*ExemptBranchKeys)(nil), // Rejected if it names a lost entry, and then listed.
		(*ExemptKeys)(nil),       // Never retained, because protocol version 4 rejects it.
		(*Fence)(nil),            // Never retained, because no ledger applies it.
		(*RotatePool)(nil),
		(*RecoverReferee)(nil),
	},
	LossListed: {
		(*Issue)(nil),
	},
	LossCanceled: {
		(*RequestClosing)(nil),
	},
	LossRepeated: {
		(*RegisterEpoch)(nil), // The ledger retains a late or admitted operator's first one, on which a Retire can depend.
		(*RetireEpoch)(nil),
		(*EraseEpoch)(nil),
		(*CompleteRetirement)(nil),
		(*SetAvailability)(nil),
		(*SetObservedAvailability)(nil),
		(*ConfirmShares)(nil),
		(*ReleaseRecovery)(nil),
		(*Backup)(nil), // Operators retain the latest one, to report a restore from a shorter backup.
	},
	LossDiscarded: {
		(*Open)(nil),
		(*Abort)(nil),
		(*LateHeader)(nil),
		(*RequestRedraw)(nil),
		(*SpendingRequest)(nil),
		(*AcceptLoss)(nil), // Each recovery needs its own.
	},
	LossImpossible: {
		(*Genesis)(nil),
	},
}

var lossRuleByType = func() map[reflect.Type]LossRule {
	rules := make(map[reflect.Type]LossRule)
	for rule, prototypes := range prototypesByLossRule {
		for _, prototype := range prototypes {
			rules[reflect.TypeOf(prototype)] = rule
		}
	}
	return rules
}()

// GetLossRule returns the rule of body's kind or, for a SignedAction, of its action's kind.
func GetLossRule(body Body) LossRule {
	if signed, isAction := body.(*SignedAction); isAction {
		return lossRuleByType[reflect.TypeOf(signed.Action)]
	}
	return lossRuleByType[reflect.TypeOf(body)]
}

// IsReinstated reports whether a recovery proposes body again.
func IsReinstated(body Body) bool {
	switch body := body.(type) {
	case *RegisterEpoch:
		return body.Keys.Epoch == 1
	case *AdvanceClosing:
		return body.ClosesVault()
	}
	return GetLossRule(body) == LossReinstated
}

// GetClosedKey returns the public key of the vault that body closes permanently, or nil.
func GetClosedKey(body Body) []byte {
	if advance, isAdvance := body.(*AdvanceClosing); isAdvance && advance.ClosesVault() {
		return advance.PublicKey
	}
	return nil
}

// GetRecovery returns the action of a body that authorizes a lossy recovery, or nil.
func GetRecovery(body Body) *RecoverReferee {
	if signed, isAction := body.(*SignedAction); isAction {
		if recovery, isRecovery := signed.Action.(*RecoverReferee); isRecovery && recovery.RestartTerm != 0 {
			return recovery
		}
	}
	return nil
}

// ComputeEntryDigest identifies an encoded Record independently of its ledger index.
func ComputeEntryDigest(entry []byte) protocol.Digest { return protocol.Digest(tlog.RecordHash(entry)) }
