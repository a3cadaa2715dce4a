package apilink

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// CallerProtocolPrefix starts each result of FormatCallerProtocol.
const CallerProtocolPrefix = "keyforge-caller/"

// FormatCallerProtocol returns an ALPN name that no server selects. Only those who know key, or have seen the name, can
// offer it, so it separates a caller's handshakes from others at the same source address. It authenticates nothing.
func FormatCallerProtocol(key signature.PublicKey) string {
	digest := sha256.Sum256(append([]byte(CallerProtocolPrefix), key[:]...))
	return CallerProtocolPrefix + hex.EncodeToString(digest[:16])
}
