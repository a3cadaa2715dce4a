package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// KeyChecked reports the leader's possession check of a current generation.
type KeyChecked struct {
	Session *state.Session
	// Proved lists the members with a valid proof. Failed lists those that responded without one.
	Proved, Failed protocol.IndexSet
}

// LossSuspected asks a follower to check an operator's shares itself, because the leader claims that it is lost.
type LossSuspected struct{ Operator protocol.OperatorID }

// PossessionObserved reports the results of a follower's own possession checks of an operator.
type PossessionObserved struct {
	Operator protocol.OperatorID
	// Status is PossessionFailed from the first failure that no proof has followed.
	Status PossessionStatus
	// IsLost is set if a check has just ended, and the failures suffice to make the operator lost.
	IsLost bool
}

// ReturnSuspected asks a follower to check the shares of a lost operator that answers it. IsFirst discards earlier
// proofs.
type ReturnSuspected struct {
	Operator protocol.OperatorID
	IsFirst  bool
}
