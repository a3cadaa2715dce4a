package machine

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// PadsOverdue reports a change of whether an operator has left this replica's request for signed pads unanswered for 3 s.
type PadsOverdue struct {
	Operator  protocol.OperatorID
	IsOverdue bool
}
