package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// A host that loses power closes no connection. A replica must still reach the next process there in time to object to
// a replaced machine, so it dials again beside a silent link or handshake. See
// journal/bugs/half-open-links-admit-old-machine.md.

// restartCheckInterval exceeds the period of a replica's announcements.
const restartCheckInterval = 300 * time.Millisecond

var (
	errPeerRestarted      = errors.New("the peer was silent, and its address now presents another certificate")
	errSameCertificate    = errors.New("the peer has the certificate of the open link")
	errRedundantHandshake = errors.New("the peer has answered another handshake")
)

// serveDialedLink is serveLink. At a replica, it continues with the link to each restarted process of target.
func (e *Endpoint) serveDialedLink(ctx context.Context, target Peer, l *link) error {
	for {
		var successor *link
		var monitor sync.WaitGroup
		if e.options.IsReplica {
			monitor.Go(func() { successor = e.waitForRestart(target, l) })
		}
		err := e.serveLink(ctx, l)
		monitor.Wait()
		if successor == nil {
			return err
		}
		e.logger.Info("link replaced", "peer", target.Name, "address", target.Address, "cause", err)
		l = successor
	}
}

// waitForRestart closes l once it has a link to another process at target.Address, and returns that link. It returns
// nil if l closes first. Each process draws its own leaf certificate, so a slow or paused peer keeps l.
func (e *Endpoint) waitForRestart(target Peer, l *link) *link {
	for {
		peerReadCount, linkReadCount := l.peer.readCount.Load(), l.readCount.Load()
		if !eventloop.SleepUnlessDone(l.ctx, restartCheckInterval) {
			return nil
		}
		if l.peer.readCount.Load() != peerReadCount { // The peer announces itself on the link that it has dialed.
			continue
		}
		for l.readCount.Load() == linkReadCount { // Input on another link may now be from the next process.
			successor, err := e.dialLink(l.ctx, target, l.peer, l.conn.ConnectionState().PeerCertificates[0])
			if err == nil {
				l.abortLink(errPeerRestarted)
				return successor
			}
			if errors.Is(err, errSameCertificate) || !eventloop.SleepUnlessDone(l.ctx, maxRedialDelay) {
				break
			}
		}
	}
}

// dialUntilAnswered returns the result of the first handshake that the peer answers, or that fails. Until then, a
// replica starts another one every restartCheckInterval.
func (e *Endpoint) dialUntilAnswered(
	ctx context.Context, target Peer, peer *peerState, excludedLeaf *x509.Certificate,
) (*link, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var opened *link
	var isAnswered atomic.Bool
	var attempts sync.WaitGroup
	selectHandshake := func() error {
		if isAnswered.Swap(true) {
			return errRedundantHandshake
		}
		return nil
	}
	for !isAnswered.Load() {
		conn, err := e.dialer.DialContext(ctx, "tcp", target.Address)
		if err != nil {
			if !isAnswered.Load() {
				cancel(err)
			}
			break
		}
		attempts.Go(func() {
			l, err := e.secureDialedLink(ctx, conn, target, peer, excludedLeaf, selectHandshake)
			if err == nil {
				opened = l
			}
			if !errors.Is(err, errRedundantHandshake) {
				cancel(err)
			}
		})
		if !e.options.IsReplica || !eventloop.SleepUnlessDone(ctx, restartCheckInterval) {
			break
		}
	}
	attempts.Wait()
	if opened == nil {
		return nil, context.Cause(ctx)
	}
	return opened, nil
}
