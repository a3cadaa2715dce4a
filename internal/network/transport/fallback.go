package transport

import (
	"context"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// fallbackDialer keeps a link to Peer.FallbackAddress while Peer.Address fails. It has its own goroutine, so that an
// address that drops packets does not delay the attempts at the other.
type fallbackDialer struct {
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// startDialing does nothing if it already dials, or if target has no FallbackAddress.
func (d *fallbackDialer) startDialing(ctx context.Context, e *Endpoint, target Peer, peer *peerState) {
	if d.cancel != nil || target.FallbackAddress == "" {
		return
	}
	ctx, d.cancel = context.WithCancel(ctx)
	target.Address, target.FallbackAddress = target.FallbackAddress, ""
	d.workers.Go(func() { e.redialUntilDone(ctx, target, peer) })
}

// stopDialing returns once the link to the fallback address is closed.
func (d *fallbackDialer) stopDialing() {
	if d.cancel != nil {
		d.cancel()
		d.workers.Wait()
		d.cancel = nil
	}
}

// GetDialedAddress returns the address at which a link to the peer is open or, without one, Peer.Address.
func (e *Endpoint) GetDialedAddress(key signature.PublicKey) string {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	peer := e.peers[key]
	if peer == nil {
		return ""
	}
	for _, l := range peer.links {
		if l.address != "" {
			return l.address
		}
	}
	return peer.address
}
