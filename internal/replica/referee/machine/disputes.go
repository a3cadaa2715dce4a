package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// DisputeFinished reports that this replica no longer runs a session's dispute.
type DisputeFinished struct{ SessionID protocol.SessionID }

// DealingsUnchecked reports the dealings of a finished dispute that some member has not answered.
type DealingsUnchecked struct {
	SessionID protocol.SessionID
	Dealings  []dispute.UncheckedDealing
}

// LateDealingReceived reports a dealing for a session whose dispute this replica does not run.
type LateDealingReceived struct {
	From     Peer
	Response *message.DealResponse
}
