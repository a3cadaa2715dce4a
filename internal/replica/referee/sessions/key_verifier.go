package sessions

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// keyVerifier implements dispute.KeyVerifier with the events of package verification.
type keyVerifier struct{ *Context }

func (v keyVerifier) PrepareKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs) {
	v.Publish(machine.KeyDrafted{Session: session, Draft: draft, Inputs: inputs})
}

func (v keyVerifier) VerifyKey(session *protocol.Session, draft *protocol.KeyDraft, inputs *protocol.DisputeInputs,
	done func(*protocol.VerifiedKey, error),
) {
	drafted := machine.KeyDrafted{Session: session, Draft: draft, Inputs: inputs}
	v.Publish(machine.VerificationRequested{KeyDrafted: drafted, Done: done})
}
