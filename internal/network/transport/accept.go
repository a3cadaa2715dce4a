package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

const (
	// MaxHandshakeCount is the default of Options.MaxHandshakeCount.
	MaxHandshakeCount = 512
	// minHandshakeTime is how long a handshake may run before a new connection can evict it.
	minHandshakeTime = time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

var errEvicted = fmt.Errorf("the handshake was the oldest pending one and took more than %s", minHandshakeTime)

// handshakeSlot is one of Options.MaxHandshakeCount slots, which connections use in rotation.
type handshakeSlot struct {
	start  time.Time
	done   <-chan struct{}
	cancel context.CancelCauseFunc
}

// acquireSlot ends the slot's previous handshake, which is the oldest, and returns the context of the
// next one. Eviction keeps idle connections from occupying all slots for the whole timeout.
func (s *handshakeSlot) acquireSlot(parent context.Context) (context.Context, context.CancelCauseFunc) {
	if s.done != nil {
		select {
		case <-s.done:
		case <-time.After(minHandshakeTime - time.Since(s.start)):
			s.cancel(errEvicted)
		}
	}
	ctx, cancel := context.WithCancelCause(parent)
	*s = handshakeSlot{time.Now(), ctx.Done(), cancel}
	return ctx, cancel
}

func (e *Endpoint) acceptLinks(listener net.Listener) {
	config := configureLinkTLS(e.options.Identity.NewServerConfig())
	slots := make([]handshakeSlot, cmp.Or(e.options.MaxHandshakeCount, MaxHandshakeCount))
	for index := 0; ; index = (index + 1) % len(slots) {
		tcpConn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			e.logWarning("cannot accept a connection; retrying", "error", err)
			eventloop.SleepUnlessDone(e.ctx, acceptRetryDelay)
			continue
		}
		ctx, releaseSlot := slots[index].acquireSlot(e.ctx)
		e.goroutines.Go(func() {
			l, err := e.acceptLink(ctx, tcpConn, config)
			releaseSlot(nil)
			if err == nil {
				e.serveAcceptedLink(l)
			} else if e.ctx.Err() == nil && !errors.Is(err, errProbeAnswered) &&
				!errors.Is(err, errClosedByPeer) { // waitForRestart may send no hello.
				e.metrics.failedHandshakes.Inc()
				e.logWarning("refused a connection", "address", tcpConn.RemoteAddr(), "error", err)
			}
		})
	}
}

func (e *Endpoint) serveAcceptedLink(l *link) {
	attributes := []any{"peer", l.peer.key, "role", l.peer.role, "address", l.socket.RemoteAddr()}
	e.logger.Debug("link accepted", attributes...)
	cause := e.serveLink(e.ctx, l)
	attributes = append(attributes, "cause", cause)
	if errors.Is(cause, errClosedByPeer) || errors.Is(cause, errDisconnected) {
		e.logger.Debug("link closed", attributes...)
	} else {
		e.logWarning("link closed", attributes...)
	}
}

func (e *Endpoint) acceptLink(ctx context.Context, tcpConn net.Conn, config *tls.Config) (*link, error) {
	wrap := func(socket *socket) *tls.Conn { return tls.Server(socket, config) }
	timeout := e.options.handshakeTimeout
	return establishLink(ctx, tcpConn, timeout, wrap, func(conn *tls.Conn, socket *socket) (*link, error) {
		remote, err := readHello(conn)
		if err != nil {
			return nil, err
		}
		peer, refusal := e.authorizePeer(conn, remote)
		if refusal != nil {
			return nil, errors.Join(refusal, e.writeHello(conn, RoleOperator, refusal))
		}
		if remote.IsProbe {
			return nil, e.answerProbe(conn, peer)
		}
		if err := e.writeHello(conn, peer.role, nil); err != nil {
			return nil, err
		}
		return e.newLink(peer, conn, socket, remote, false), nil
	})
}

func (e *Endpoint) authorizePeer(conn *tls.Conn, remote *hello) (*peerState, error) {
	if err := e.checkClusterID(remote); err != nil {
		return nil, err
	}
	key, err := identity.GetPeerKey(conn.ConnectionState())
	if err != nil {
		return nil, err
	}
	role, err := e.options.Authorize(key)
	if err != nil {
		return nil, fmt.Errorf("identity key %s is not authorized: %w", key, err)
	}
	e.mutex.Lock()
	peer := e.getOrCreatePeer(key, role)
	e.mutex.Unlock()
	if !peer.acceptLimiter.Allow() {
		return nil, fmt.Errorf("identity key %s opened more than %d links per second", key, acceptsPerSecond)
	}
	return peer, nil
}
