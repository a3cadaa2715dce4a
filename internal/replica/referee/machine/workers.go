package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// RunFinished reports that none of this replica's workers runs a session any more.
type RunFinished struct{ SessionID protocol.SessionID }

// RunAborted reports that the embedded worker has ended the session with Context without a key.
type RunAborted struct {
	Context protocol.Digest
	Abort   *message.SessionAbort
}

// EvidenceForwarded reports evidence that a member has sent to one of this replica's separate workers.
type EvidenceForwarded struct {
	Accuser, Worker signature.PublicKey
	Submission      *message.EvidenceSubmission
}

// LateDealingReceived reports a dealing for a session that the worker which received it does not run.
type LateDealingReceived struct {
	From     Peer
	Response *message.DealResponse
}

// PendingAuditQuery collects the members that have yet to check a stored dealing.
type PendingAuditQuery struct {
	// CloseIndices holds, per such member, a lower bound of the ledger indices that have closed those sessions.
	CloseIndices map[protocol.OperatorID]uint64
}

// HandleWorkerMessage subscribes handle to the messages of type M from this replica's own workers. The embedded one has
// the replica's key.
func HandleWorkerMessage[M message.Message](owner Scoped, handle func(Peer, M)) {
	for _, role := range []Role{RoleReplica, RoleWorker} {
		HandleMessage(owner, role, func(from Peer, received M) {
			if from.Index == owner.getScope().ReplicaIndex {
				handle(from, received)
			}
		})
	}
}
