package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

const (
	// MaxLinksPerPeer admits two copies of an operator, each with one link not yet detected as closed.
	MaxLinksPerPeer = 4
	// burstsPerSecond sets a peer's burst to a quarter of a second of its rate.
	burstsPerSecond = 4
	// acceptsPerSecond limits the links that one identity can open, and so its HandleConnect calls.
	acceptsPerSecond = 10
)

var errReplaced = fmt.Errorf("the peer opened more than %d links, and this one was the oldest", MaxLinksPerPeer)

// peerState is what an endpoint keeps per identity key.
type peerState struct {
	key            signature.PublicKey
	role           Role
	byteLimiter    *rate.Limiter
	messageLimiter *rate.Limiter
	acceptLimiter  *rate.Limiter
	// readCount is the number of socket reads on all links.
	readCount atomic.Uint64
	// eventMutex orders this peer's HandleConnect and HandleDisconnect calls.
	eventMutex  sync.Mutex
	isAnnounced bool // the handler regards the peer as connected

	// Endpoint.mutex guards the remaining fields.
	links                    []*link // oldest first; replaced, never modified, so readers may keep the slice
	lastError                error
	address, fallbackAddress string
	cancelDial               context.CancelFunc
}

func newLimiter(limit rate.Limit) *rate.Limiter {
	if limit == rate.Inf {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(limit, int(limit/burstsPerSecond))
}

// getOrCreatePeer requires e.mutex.
func (e *Endpoint) getOrCreatePeer(key signature.PublicKey, role Role) *peerState {
	peer := e.peers[key]
	if peer == nil {
		limits := role.GetLimits()
		if role == RoleReferee && e.options.IsOperator {
			limits.BytesPerSecond, limits.MessagesPerSecond = replicaBytesPerSecond, replicaMessagesPerSecond
		}
		if role == RoleWorker && e.options.IsOperator {
			limits.BytesPerSecond, limits.MessagesPerSecond = workerBytesPerSecond, workerMessagesPerSecond
		}
		if role == RoleOperator && e.options.IsCoordinator {
			limits.BytesPerSecond = signerBytesPerSecond
		}
		peer = &peerState{
			key:            key,
			role:           role,
			byteLimiter:    newLimiter(limits.BytesPerSecond),
			messageLimiter: newLimiter(limits.MessagesPerSecond),
			acceptLimiter:  rate.NewLimiter(acceptsPerSecond, acceptsPerSecond),
			lastError:      errNoLink,
		}
		group := &e.keepaliveGroups[len(e.peers)/minKeepaliveGroupSize%len(e.keepaliveGroups)]
		e.peers[key], *group = peer, append(*group, peer)
	}
	return peer
}

func (p *peerState) stopDialing() {
	if p.cancelDial != nil {
		p.cancelDial()
	}
	p.address, p.cancelDial = "", nil
}

// getSendLinks returns the dialed link to key, or all links if there is none or usesAllLinks is set.
func (e *Endpoint) getSendLinks(key signature.PublicKey, usesAllLinks bool) []*link {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	peer := e.peers[key]
	if peer == nil {
		return nil
	}
	for index, l := range slices.Backward(peer.links) {
		if l.isDialed && !usesAllLinks {
			return peer.links[index : index+1]
		}
	}
	return peer.links
}

// serveLink registers l, delivers its messages until it fails or ctx is done, and returns the cause.
func (e *Endpoint) serveLink(ctx context.Context, l *link) error {
	defer context.AfterFunc(ctx, func() { l.abortLink(errDisconnected) })()
	openLinks := e.metrics.openLinks.WithLabelValues(l.peer.role.String())
	openLinks.Inc()
	defer openLinks.Dec()

	e.addLink(l)
	cause := l.exchangeFrames()
	e.metrics.closedLinks.Inc()
	e.removeLink(l, cause)
	return cause
}

func (e *Endpoint) addLink(l *link) {
	peer := l.peer
	peer.eventMutex.Lock()
	defer peer.eventMutex.Unlock()
	e.mutex.Lock()
	peer.links = append(slices.Clone(peer.links), l)
	if excess := len(peer.links) - MaxLinksPerPeer; excess > 0 {
		peer.links[excess-1].abortLink(errReplaced)
	}
	e.mutex.Unlock()
	if !l.isDialed {
		// A Disconnect between the handshake's authorization and the registration has missed l.
		if _, err := e.options.Authorize(peer.key); err != nil {
			l.abortLink(err)
			return
		}
	}
	peer.isAnnounced = true
	e.callHandler(peer, func() { e.handler.HandleConnect(peer.key) })
}

func (e *Endpoint) removeLink(l *link, cause error) {
	peer := l.peer
	peer.eventMutex.Lock()
	defer peer.eventMutex.Unlock()
	e.mutex.Lock()
	peer.links = slices.DeleteFunc(slices.Clone(peer.links), func(other *link) bool { return other == l })
	peer.lastError = cause
	wasLast := len(peer.links) == 0
	e.mutex.Unlock()
	if wasLast && peer.isAnnounced {
		peer.isAnnounced = false
		e.callHandler(peer, func() { e.handler.HandleDisconnect(peer.key) })
	}
}
