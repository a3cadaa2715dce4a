package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/network/netdial"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"golang.org/x/time/rate"
)

const (
	minRedialDelay = 20 * time.Millisecond
	// maxRedialDelay applies while the peer is unreachable, when an attempt costs one TCP segment.
	maxRedialDelay = 200 * time.Millisecond
	// An operator with links to most replicas gradually slows to redialDelayPerOperator times the pool's size, because a
	// large pool would otherwise spend more on a dead peer than on all live ones. A restarted replica allows operators
	// 1.5 s to connect.
	redialDelayPerOperator = 300 * time.Microsecond
	maxOperatorRedialDelay = time.Second
	// maxRefusedRedialDelay applies while attempts fail after the costly TLS handshake.
	maxRefusedRedialDelay = 2 * time.Second
	// minStableDuration is the lifetime after which a link's closing resets the backoff.
	minStableDuration      = time.Second
	dialFailureLogInterval = time.Minute
)

// ErrRefused is wrapped by the error of a link whose peer answered and refused it.
var ErrRefused = errors.New("the peer refused the link")

// newDialer lets a node that listens reach a peer within maxRedialDelay even if that peer's host has dropped SYNs. A
// replica must do so to object to a replaced machine. Operators are too numerous for that.
func newDialer(options Options) *netdial.Dialer {
	dialer := &netdial.Dialer{SourceHost: options.SourceHost}
	if !options.IsOperator {
		dialer.AttemptInterval = maxRedialDelay
	}
	return dialer
}

// redialUntilDone keeps one link to target open until ctx is done.
func (e *Endpoint) redialUntilDone(ctx context.Context, target Peer, peer *peerState) {
	select {
	case <-e.started:
	case <-ctx.Done():
		return
	}
	logger := e.logger.With("peer", target.Name, "address", target.Address)
	failureLog := &rate.Sometimes{Interval: dialFailureLogInterval}
	relayTime := time.Now().Add(relayDelay)
	mayRelay := e.options.DialRelay != nil && target.FallbackAddress == "" // Otherwise the fallback's loop does.
	var fallback fallbackDialer
	defer fallback.stopDialing()
	lastLinkTime := time.Now()
	for delay := minRedialDelay; ; delay *= 2 {
		l, err := e.dialLink(ctx, target, peer, nil)
		if err == nil {
			fallback.stopDialing()
		} else {
			fallback.startDialing(ctx, e, target, peer)
		}
		if err != nil && !errors.Is(err, ErrRefused) && mayRelay && time.Now().After(relayTime) {
			if l = e.serveRelayedLink(ctx, target, peer, logger.With("error", err)); l != nil {
				err = nil
			}
			relayTime = time.Now().Add(relayDelay)
		}
		maxDelay := maxRedialDelay
		if err == nil {
			logger.Info("link established")
			start := time.Now()
			if err = e.serveDialedLink(ctx, target, l); ctx.Err() == nil {
				logger.Info("link closed", "cause", err)
			}
			relayTime, lastLinkTime = time.Now().Add(relayDelay), time.Now()
			if time.Since(start) >= minStableDuration {
				delay, failureLog = minRedialDelay, &rate.Sometimes{Interval: dialFailureLogInterval}
			}
		} else if ctx.Err() == nil {
			e.metrics.failedHandshakes.Inc()
			e.mutex.Lock()
			peer.lastError = fmt.Errorf("%s at %s: %w", target.Name, target.Address, err)
			e.mutex.Unlock()
			failureLog.Do(func() { logger.Warn("cannot establish a link; retrying", "error", err) })
			maxDelay = e.computeMaxRedialDelay(err, time.Since(lastLinkTime))
		}
		delay = min(delay, maxDelay)
		if !eventloop.SleepUnlessDone(ctx, delay/2+rand.N(delay/2)) {
			return
		}
	}
}

// computeMaxRedialDelay follows an attempt that has failed with err, for a peer that has had no link for duration.
func (e *Endpoint) computeMaxRedialDelay(err error, duration time.Duration) time.Duration {
	switch {
	case errors.Is(err, ErrRefused):
		return maxRefusedRedialDelay
	case e.options.IsOperator && e.countLinkedReplicas() > protocol.RefereeCount/2:
		poolDelay := time.Duration(e.options.PoolSize) * redialDelayPerOperator
		return max(min(duration/2, poolDelay, maxOperatorRedialDelay), maxRedialDelay)
	}
	return maxRedialDelay
}

func (e *Endpoint) countLinkedReplicas() (count int) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, peer := range e.peers {
		if peer.role == RoleReferee && len(peer.links) > 0 {
			count++
		}
	}
	return count
}

// dialLink returns errSameCertificate if the peer presents excludedLeaf, which may be nil.
func (e *Endpoint) dialLink(
	ctx context.Context, target Peer, peer *peerState, excludedLeaf *x509.Certificate,
) (*link, error) {
	l, err := e.dialUntilAnswered(ctx, target, peer, excludedLeaf)
	if err == nil {
		l.address = target.Address
		if e.options.OnDialed != nil {
			e.options.OnDialed(target.Name, target.Address)
		}
	}
	return l, err
}

func (e *Endpoint) secureDialedLink(
	ctx context.Context, conn net.Conn, target Peer, peer *peerState, excludedLeaf *x509.Certificate,
	onFirstRead func() error,
) (*link, error) {
	config := configureLinkTLS(e.options.Identity.NewDialConfig(target.Key), previousLinkProtocol)
	wrap := func(socket *socket) *tls.Conn {
		socket.onFirstRead = onFirstRead
		return tls.Client(socket, config)
	}
	timeout := e.options.handshakeTimeout
	return establishLink(ctx, conn, timeout, wrap, func(conn *tls.Conn, socket *socket) (*link, error) {
		if conn.ConnectionState().PeerCertificates[0].Equal(excludedLeaf) {
			return nil, errSameCertificate
		}
		if err := e.writeHello(conn, peer.role, nil); err != nil {
			return nil, err
		}
		remote, err := readHello(conn)
		if err != nil {
			return nil, err
		}
		if remote.Refusal != "" {
			return nil, fmt.Errorf("%w: %q", ErrRefused, remote.Refusal)
		}
		if err := e.checkClusterID(remote); err != nil {
			return nil, err
		}
		return e.newLink(peer, conn, socket, remote, true), nil
	})
}
