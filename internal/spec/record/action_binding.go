package record

import (
	"bytes"
	"encoding/binary"
)

// bindingPrefix starts a nonce that holds an authority's number. The nonce is signed, and opaque to earlier releases.
const bindingPrefix = "bound"

// BindToAuthority makes every change of the administrators after the authority with number void the action. Call it
// before the first signature. It overwrites the first 9 bytes of Nonce.
func (s *SignedAction) BindToAuthority(number uint32) {
	copy(s.Nonce[:], binary.BigEndian.AppendUint32([]byte(bindingPrefix), number))
}

// GetAuthorityNumber returns the argument of BindToAuthority, if that was called.
func (s *SignedAction) GetAuthorityNumber() (number uint32, isBound bool) {
	suffix, isBound := bytes.CutPrefix(s.Nonce[:], []byte(bindingPrefix))
	return binary.BigEndian.Uint32(suffix), isBound
}
