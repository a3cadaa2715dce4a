package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// linkProtocol is the ALPN name. It states the protocol version and the formats of all frames, so each release that
	// changes one has a new name.
	linkProtocol = "keyforge-link/3"
	// previousLinkProtocol is that of protocol version 6. A dialer offers it only to identify such a peer.
	previousLinkProtocol = "keyforge-link/2"

	handshakeTimeout = 5 * time.Second
	maxRefusalSize   = 512
	maxHelloSize     = 1024
)

// ErrPreviousRelease is the error of a link to an authenticated peer that speaks previousLinkProtocol.
var ErrPreviousRelease = fmt.Errorf("%w: it runs an earlier release, so this node waits for its upgrade", ErrRefused)

// hello is the first frame in each direction. The dialer sends first.
type hello struct {
	ClusterID protocol.ClusterID
	// MaxFrameSize is the largest frame that the sender of the hello accepts.
	MaxFrameSize uint32
	// Refusal is empty, or the reason why the accepting side closes the connection.
	Refusal string
	// IsProbe is set by a dialer that requests only the peer's hello, and no link.
	IsProbe bool
	// LedgerVersion is the protocol version of the replica's ledger in the response to a probe, and otherwise 0.
	LedgerVersion protocol.Version
}

// Transcode implements wire.Value.
func (h *hello) Transcode(c *wire.Codec) {
	c.Fixed(h.ClusterID[:])
	wire.Uint(c, &h.MaxFrameSize)
	c.String(&h.Refusal, maxRefusalSize)
	c.Bool(&h.IsProbe)
	wire.Uint(c, &h.LedgerVersion)
}

func (e *Endpoint) writeHello(conn *tls.Conn, peerRole Role, refusal error) error {
	local := &hello{ClusterID: e.options.ClusterID, MaxFrameSize: uint32(peerRole.GetLimits().MaxFrameSize)}
	if refusal != nil {
		local.Refusal = refusal.Error()[:min(len(refusal.Error()), maxRefusalSize)]
	}
	return local.writeFrame(conn)
}

func (h *hello) writeFrame(conn *tls.Conn) error {
	_, err := conn.Write(appendFrame(nil, func(destination []byte) []byte { return wire.Append(destination, h) }))
	return err
}

func readHello(conn *tls.Conn) (*hello, error) {
	body, err := (&frameReader{source: conn, maxSize: maxHelloSize}).readFrame()
	if err != nil {
		return nil, fmt.Errorf("read hello: %w", err)
	}
	remote := new(hello)
	return remote, wire.Decode(body, remote)
}

func (e *Endpoint) checkClusterID(remote *hello) error {
	if remote.ClusterID != e.options.ClusterID {
		return fmt.Errorf("wrong cluster: one end has cluster ID %s and the other %s; check both genesis files",
			e.options.ClusterID, remote.ClusterID)
	}
	return nil
}

func configureLinkTLS(config *tls.Config, otherProtocols ...string) *tls.Config {
	config.NextProtos = append([]string{linkProtocol}, otherProtocols...)
	config.DynamicRecordSizingDisabled = true // small records help only readers of partial responses
	return config
}

// establishLink runs the TLS handshake on tcpConn, then exchangeHellos. It closes tcpConn if either
// fails, if timeout passes, or if ctx is done first.
func establishLink[T any](
	ctx context.Context, tcpConn net.Conn, timeout time.Duration, wrap func(*socket) *tls.Conn,
	exchangeHellos func(*tls.Conn, *socket) (*T, error),
) (l *T, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the handshake took more than %s", timeout))
	defer cancel()
	stopWatching := context.AfterFunc(ctx, func() { tcpConn.Close() })
	defer func() {
		if !stopWatching() {
			l, err = nil, context.Cause(ctx)
		} else if err != nil {
			tcpConn.Close()
		}
	}()
	socket, err := newSocket(tcpConn)
	if err != nil {
		return nil, err
	}
	conn := wrap(socket)
	if err := conn.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	if negotiated := conn.ConnectionState().NegotiatedProtocol; negotiated == previousLinkProtocol {
		return nil, ErrPreviousRelease
	} else if negotiated != linkProtocol {
		return nil,
			fmt.Errorf("the peer's application protocol is %q, expected %q; check that the address is that of a link listener",
				negotiated, linkProtocol)
	}
	return exchangeHellos(conn, socket)
}
