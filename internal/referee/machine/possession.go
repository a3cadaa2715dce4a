package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

// KeyChecked reports the leader's possession check of a current generation.
type KeyChecked struct {
	Session *ledger.Session
	// Proved lists the members with a valid proof. Failed lists those that responded without one or keep ignoring checks.
	Proved, Failed protocol.IndexSet
}

// LossSuspected asks a follower to check an operator's shares itself, because the leader claims that it is lost.
type LossSuspected struct{ Operator protocol.OperatorID }

// LossObserved reports whether an operator is lost according to a follower's own possession checks, after each of them.
type LossObserved struct {
	Operator protocol.OperatorID
	IsLost   bool
}

// ReturnSuspected asks a follower to check the shares of a lost operator that answers it. IsFirst discards earlier
// proofs.
type ReturnSuspected struct {
	Operator protocol.OperatorID
	IsFirst  bool
}

// ReturnObserved answers ReturnSuspected with the result of the checks so far.
type ReturnObserved struct {
	Operator protocol.OperatorID
	IsProven bool
}

// KeyQueried reports that an operator has asked this replica for the record of a key.
type KeyQueried struct {
	Operator  protocol.OperatorID
	PublicKey []byte
}
