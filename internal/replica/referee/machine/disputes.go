package machine

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// DisputeFinished reports that this replica no longer runs a session's dispute.
type DisputeFinished struct{ SessionID protocol.SessionID }
