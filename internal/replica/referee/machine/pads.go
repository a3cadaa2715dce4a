package machine

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// PadsOverdue reports a change of whether an operator owes this replica signed pads after their timeout.
type PadsOverdue struct {
	Operator  protocol.OperatorID
	IsOverdue bool
}
