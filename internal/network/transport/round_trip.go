package transport

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// GetRoundTrip returns the largest of the kernel's minimum round trips on the links that Send uses for the peer.
// It is 0 without a link, and on systems other than Linux.
func (e *Endpoint) GetRoundTrip(key signature.PublicKey) (roundTrip time.Duration) {
	for _, l := range e.getSendLinks(key, false) {
		roundTrip = max(roundTrip, l.socket.getMinRoundTrip())
	}
	return roundTrip
}
