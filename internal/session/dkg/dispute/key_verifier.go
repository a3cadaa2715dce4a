package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// KeyVerifier has drafts verified and signed by two replicas.
type KeyVerifier interface {
	// PrepareDealings announces the dealings whose headers the members are about to acknowledge. It returns a worker to
	// which they should copy their acknowledgements, or zero.
	PrepareDealings(session *protocol.Session, inputs *protocol.DisputeInputs) signature.PublicKey
	// PrepareKey announces a likely argument of VerifyKey. The results of its justifications must not be read yet.
	// draft is nil while inputs are incomplete.
	PrepareKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs)
	// VerifyKey calls done inside the loop, after it has returned, unless a later draft replaces this one. Without an
	// error, the runner's replica holds the key and both signatures. An error means that draft is invalid.
	VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs, done func(error))
	// FinishSession follows the last call for a session.
	FinishSession(id protocol.SessionID)
}
