package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// KeyVerifier turns drafts into keys that the ledger accepts.
type KeyVerifier interface {
	// PrepareKey announces a likely argument of VerifyKey. The results of its justifications must not be read yet.
	PrepareKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs)
	// VerifyKey calls done inside the loop, after it has returned. An error means that draft is invalid.
	VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
		done func(*protocol.VerifiedKey, error))
}
