// Package apilink maintains the HTTP/2 connections to the API port of one referee replica. The SDK
// uses it, and so do replicas when they forward to the leader.
//
// A paused or partitioned replica keeps its TCP connections open, and a create may legitimately wait
// for many seconds, so neither the socket nor a request timeout reveals the failure. A Link detects
// it with HTTP/2 pings, and fails all its requests after silenceTimeout. Callers leave a failed replica
// sooner: the SDK hedges, and a follower follows the election.
package apilink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/netdial"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// MaxResponseSize limits one response message.
	MaxResponseSize = 32 << 20
	// MaxLookupCount limits the lookups of one GetKeys request.
	MaxLookupCount = 64

	// pingInterval is the time without a received frame after which the link sends a ping.
	pingInterval = time.Second
	// silenceTimeout is the time without a received byte that closes a connection. It replaces the
	// ping's own timeout, because on a thin link the reply queues behind the responses.
	silenceTimeout   = 5 * time.Second
	pingTimeout      = time.Hour
	handshakeTimeout = 10 * time.Second
	// dialTimeout includes a name lookup. Dials run in the background.
	dialTimeout = 35 * time.Second
	// minConnectionAge limits the handshakes that RetireConnections causes.
	minConnectionAge = time.Second
	// redialDelay is the time for which a failed dial fails further requests.
	redialDelay = 50 * time.Millisecond
	// One goroutine on each side handles all frames of a connection, which limits its request rate.
	// A link opens another connection while each of its connections has busyRequestCount requests in flight.
	maxConnectionCount = 8
	busyRequestCount   = 64
)

// ErrWrongServer is wrapped by the error of a request whose server presented an unacceptable certificate.
var ErrWrongServer = errors.New("the server is not a referee replica of this cluster")

// ErrReplacedKey accompanies ErrWrongServer for a former key of a replica, which may restart with its new one.
var ErrReplacedKey = errors.New("its key has been replaced")

// DialFunc opens a network connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Options configures a Link.
type Options struct {
	// Address is the HOST:PORT of the replica's API.
	Address string
	// TLS must authenticate the replica in VerifyConnection.
	TLS *tls.Config
	// Certificates, if set, is the source of the certificate in TLS. No timeout of a dial includes the wait for it.
	Certificates *identity.CertificateSource
	// CallerKey, unless it is zero, is the key of that certificate. The link then offers its FormatCallerProtocol.
	CallerKey signature.PublicKey
	// Authority, if set, learns the changes that responses carry. The link then refuses replaced keys.
	Authority *protocol.AuthorityTracker
	// Dial is optional.
	Dial DialFunc
	// FallbackDial, if set, is another path to the same server. It is tried if Dial fails or is slow.
	FallbackDial DialFunc
	// SingleConnection keeps all requests on one replica if Address is a load balancer.
	SingleConnection bool
	// OnResponse, if set, observes the header of every response.
	OnResponse func(http.Header)
}

// Link is a lazily dialed connection to one replica. It is safe for concurrent use.
type Link struct {
	// Service sends requests over the link.
	Service keyforgev1.KeyforgeServiceClient

	options   Options
	authority *authorityFollower // nil without Options.Authority
	ctx       context.Context    // ends with Close
	cancel    context.CancelFunc

	mutex    sync.Mutex
	attempts [maxConnectionCount]*dialAttempt
}

// dialAttempt is shared by all requests, so that a failover causes one handshake, not one per request.
type dialAttempt struct {
	done chan struct{}
	// These fields are valid once done is closed.
	endTime    time.Time
	connection *http.ClientConn
	err        error
}

// New returns a link that dials at its first use.
func New(options Options) *Link {
	if options.Dial == nil {
		options.Dial = new(netdial.Dialer).DialContext
	}
	verifyConnection := options.TLS.VerifyConnection
	options.TLS = options.TLS.Clone()
	options.TLS.NextProtos = []string{"h2"}
	if options.CallerKey != (signature.PublicKey{}) {
		options.TLS.NextProtos = append(options.TLS.NextProtos, FormatCallerProtocol(options.CallerKey))
	}
	options.TLS.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyConnection(state); err != nil {
			if options.Authority != nil && hasReplacedKey(options.Authority.GetAuthority(), state) {
				err = fmt.Errorf("%w: %w", ErrReplacedKey, err)
			}
			return fmt.Errorf("%w: %w", ErrWrongServer, err)
		}
		return nil
	}
	link := &Link{options: options}
	if options.Authority != nil {
		link.authority = newAuthorityFollower(options.Authority)
	}
	link.ctx, link.cancel = context.WithCancel(context.Background())
	link.Service = NewService(link, options.Address)
	return link
}

// NewService returns a client of the API at address that sends its requests with httpClient.
func NewService(httpClient connect.HTTPClient, address string) keyforgev1.KeyforgeServiceClient {
	// Points and signatures do not compress.
	return keyforgev1.NewKeyforgeServiceClient(httpClient, "https://"+address, connect.WithCodec(clientCodec{}),
		connect.WithReadMaxBytes(MaxResponseSize), connect.WithAcceptCompression("gzip", nil, nil))
}

// GetAddress returns Options.Address.
func (l *Link) GetAddress() string { return l.options.Address }

// Close fails pending and future requests.
func (l *Link) Close() { l.cancel() }

// IsConnected reports whether a request would be sent at once. If not, it starts a dial.
func (l *Link) IsConnected() bool {
	return l.getDialAttempt(0).isConnected()
}

// Connect returns once the link has a connection, or the error of its dial.
func (l *Link) Connect(ctx context.Context) error {
	_, err := l.waitForConnection(ctx)
	return err
}

// Do implements connect.HTTPClient.
func (l *Link) Do(request *http.Request) (*http.Response, error) {
	connection, err := l.waitForConnection(request.Context())
	if err != nil {
		return nil, errors.Join(err, closeBody(request))
	}
	response, err := l.authority.sendRequest(connection, request)
	if err == nil && l.options.OnResponse != nil {
		l.options.OnResponse(response.Header)
	}
	return response, err
}

func closeBody(request *http.Request) error {
	if request.Body == nil {
		return nil
	}
	return request.Body.Close()
}

func (l *Link) waitForConnection(ctx context.Context) (*http.ClientConn, error) {
	attempt := l.selectDialAttempt()
	select {
	case <-attempt.done:
		return attempt.connection, attempt.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// RetireConnections makes later requests use a new connection. The old ones close after their last request.
func (l *Link) RetireConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, attempt := range l.attempts {
		if attempt == nil || !attempt.isConnected() || time.Since(attempt.endTime) < minConnectionAge {
			continue
		}
		l.attempts[index] = nil
		go func() {
			defer attempt.connection.Close()
			for isInUse := true; isInUse; isInUse = attempt.connection.InFlight() > 0 && attempt.connection.Err() == nil {
				select {
				case <-time.After(minConnectionAge):
				case <-l.ctx.Done():
					return
				}
			}
		}()
	}
}

// selectDialAttempt returns the first connection that is not busy, or else the least busy one.
// Only the first connection is ever waited for.
func (l *Link) selectDialAttempt() *dialAttempt {
	selected := l.getDialAttempt(0)
	if l.options.SingleConnection {
		return selected
	}
	for index := 1; index < maxConnectionCount && selected.isConnected() &&
		selected.connection.InFlight() >= busyRequestCount; index++ {
		if other := l.getDialAttempt(index); other.isConnected() &&
			other.connection.InFlight() < selected.connection.InFlight() {
			selected = other
		}
	}
	return selected
}

func (a *dialAttempt) isConnected() bool { return a.isDone() && a.err == nil }

func (a *dialAttempt) isDone() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

func (a *dialAttempt) isExpired() bool {
	if !a.isDone() {
		return false
	}
	if a.err != nil {
		return time.Since(a.endTime) > redialDelay
	}
	// A connection that is draining after GOAWAY has no error yet, but accepts no request.
	return a.connection.Err() != nil || a.connection.Available() == 0 && a.connection.InFlight() == 0
}

func (l *Link) getDialAttempt(index int) *dialAttempt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.attempts[index] == nil || l.attempts[index].isExpired() {
		attempt := &dialAttempt{done: make(chan struct{})}
		l.attempts[index] = attempt
		go func() {
			defer close(attempt.done)
			attempt.connection, attempt.err = l.dialWithFallback()
			attempt.endTime = time.Now()
		}()
	}
	return l.attempts[index]
}

func (l *Link) dialConnection(dial DialFunc) (*http.ClientConn, error) {
	if l.options.Certificates != nil {
		if _, err := l.options.Certificates.GetCertificate(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(l.ctx, dialTimeout)
	defer cancel()
	socket, err := dial(ctx, "tcp", l.options.Address)
	if err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	batching := NewBatchingConn(newOwnedSocket(l.ctx, socket))
	secured := tls.Client(batching, l.options.TLS)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = secured.Close()
		if ctx.Err() != nil {
			return nil, fmt.Errorf("no TLS handshake within %s", handshakeTimeout)
		}
		return nil, err
	}
	batching.StartBatching()
	transport := &http.Transport{
		DialTLSContext:     func(context.Context, string, string) (net.Conn, error) { return secured, nil },
		Protocols:          new(http.Protocols),
		DisableCompression: true,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:           pingInterval,
			PingTimeout:               pingTimeout,
			MaxReceiveBufferPerStream: StreamWindowSize,
		},
	}
	transport.Protocols.SetHTTP2(true)
	connection, err := transport.NewClientConn(ctx, "https", l.options.Address)
	if err != nil {
		_ = secured.Close()
	} else if l.authority != nil {
		l.authority.addConnection(connection, secured.ConnectionState())
	}
	return connection, err
}

// ownedSocket is closed when its link is, and fails after silenceTimeout.
type ownedSocket struct {
	net.Conn
	stopWatching func() bool
}

func newOwnedSocket(ctx context.Context, socket net.Conn) net.Conn {
	return &ownedSocket{socket, context.AfterFunc(ctx, func() { _ = socket.Close() })}
}

func (s *ownedSocket) Read(buffer []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

func (s *ownedSocket) Close() error {
	s.stopWatching()
	return s.Conn.Close()
}
