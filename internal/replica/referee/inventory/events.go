package inventory

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// RecoveryAuthorized reports that the administrators have accepted a loss. The action is a record.RecoverReferee.
type RecoveryAuthorized struct{ Authorization *record.SignedAction }

// PendingRecoveryChanged reports the lossy recovery that the ledger has yet to record, or nil. While there is one,
// the replica passes no read barrier and starts no leader's machine, also after a restart.
type PendingRecoveryChanged struct{ Authorization *record.SignedAction }

// AdmissionReturned gives RoleReturnedOperator to the operator with SigningKey.
type AdmissionReturned struct{ SigningKey signature.PublicKey }

// RetentionQuery asks how many operators have synced the retained records before ledger index EndIndex, and how many
// must have for a recovery to find them.
type RetentionQuery struct {
	EndIndex                      uint64
	ConfirmedCount, RequiredCount int
	// OmitsAdmissions is set if the counts are those of an earlier pool, which a restored backup could show.
	OmitsAdmissions bool
	// IsConfirmed is set if these counts suffice, or those of two other replicas.
	IsConfirmed bool
}
