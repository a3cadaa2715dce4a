package record

import (
	"bytes"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// nonceBindingPrefix starts a nonce that holds the binding, as in protocol version 5.
const nonceBindingPrefix = "bound"

// AuthorityBinding names the authority under which administrators have signed an action.
type AuthorityBinding struct {
	Number uint32
	// AdministratorTag starts the digest of the latest change of the administrators, or is zero without one.
	AdministratorTag [3]byte
}

// boundAction is the encoding of the Action of a SignedAction that has a Binding.
type boundAction struct {
	Action
	binding AuthorityBinding
}

// Transcode implements wire.Value.
func (b *boundAction) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.binding.Number)
	c.Fixed(b.binding.AdministratorTag[:])
	actionKinds.Transcode(c, &b.Action)
}

// boundActionKinds is actionKinds and boundAction, which therefore cannot nest.
var boundActionKinds = actionKinds.AddKind(63, (*boundAction)(nil))

func (s *SignedAction) transcodeAction(c *wire.Codec) {
	action := s.Action
	if s.Binding != nil {
		action = &boundAction{action, *s.Binding}
	}
	boundActionKinds.Transcode(c, &action)
	if !c.IsDecoding() {
		return
	}
	s.Action, s.Binding = action, nil
	if bound, isBound := action.(*boundAction); isBound {
		s.Action, s.Binding = bound.Action, &bound.binding
	}
}

// BindToAuthority makes every change of the administrators that authority lacks void the action. Call it before the
// first signature, and after setting Action and Nonce.
func (s *SignedAction) BindToAuthority(authority *protocol.Authority) {
	tag := computeAdministratorTag(authority)
	if _, isSelection := s.Action.(*SetProtocolVersion); !isSelection {
		s.Binding = &AuthorityBinding{authority.Number, tag}
		return
	}
	// The previous release halts at a selection in its Raft log only if it can decode it. It would skip a boundAction.
	copy(s.Nonce[:], append(binary.BigEndian.AppendUint32([]byte(nonceBindingPrefix), authority.Number), tag[:]...))
}

// IsBoundToAdministrators reports whether authority and the argument of BindToAuthority have the same latest change
// of the administrators. Numbers cannot show that, because the number of a change that a disaster loses is reused.
func (s *SignedAction) IsBoundToAdministrators(authority *protocol.Authority) bool {
	binding := s.findBinding()
	return binding != nil && binding.AdministratorTag == computeAdministratorTag(authority)
}

func computeAdministratorTag(authority *protocol.Authority) (tag [3]byte) {
	if changed := authority.FindAdministratorChange(); changed != nil {
		digest := changed.ComputeDigest()
		copy(tag[:], digest[:])
	}
	return tag
}

// GetAuthorityNumber returns the number of the argument of BindToAuthority, if that was called.
func (s *SignedAction) GetAuthorityNumber() (number uint32, isBound bool) {
	if binding := s.findBinding(); binding != nil {
		return binding.Number, true
	}
	return 0, false
}

// findBinding also decodes selections and the stored actions of protocol version 5, whose nonce holds the binding.
func (s *SignedAction) findBinding() *AuthorityBinding {
	if encoded, hasPrefix := bytes.CutPrefix(s.Nonce[:], []byte(nonceBindingPrefix)); hasPrefix && s.Binding == nil {
		return &AuthorityBinding{binary.BigEndian.Uint32(encoded), [3]byte(encoded[4:])}
	}
	return s.Binding
}
