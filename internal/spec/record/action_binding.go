package record

import (
	"bytes"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// bindingPrefix starts a nonce that holds an authority's number. The nonce is signed, and opaque to earlier releases.
const bindingPrefix = "bound"

// BindToAuthority makes every change of the administrators that authority lacks void the action. Call it before the
// first signature. It overwrites the first 12 bytes of Nonce.
func (s *SignedAction) BindToAuthority(authority *protocol.Authority) {
	prefix := binary.BigEndian.AppendUint32([]byte(bindingPrefix), authority.Number)
	copy(s.Nonce[:], append(prefix, computeAdministratorTag(authority)...))
}

// IsBoundToAdministrators reports whether authority and the argument of BindToAuthority have the same latest change
// of the administrators. Numbers cannot show that, because the number of a change that a disaster loses is reused.
func (s *SignedAction) IsBoundToAdministrators(authority *protocol.Authority) bool {
	return bytes.HasPrefix(s.Nonce[len(bindingPrefix)+4:], computeAdministratorTag(authority))
}

// computeAdministratorTag returns 3 bytes of the digest of the latest change of the administrators, or 3 zeros.
func computeAdministratorTag(authority *protocol.Authority) []byte {
	var digest protocol.Digest
	if changed := authority.FindAdministratorChange(); changed != nil {
		digest = changed.ComputeDigest()
	}
	return digest[:3]
}

// GetAuthorityNumber returns the number of the argument of BindToAuthority, if that was called.
func (s *SignedAction) GetAuthorityNumber() (number uint32, isBound bool) {
	suffix, isBound := bytes.CutPrefix(s.Nonce[:], []byte(bindingPrefix))
	return binary.BigEndian.Uint32(suffix), isBound
}
