// Package transport carries messages between nodes as length-prefixed frames on mutual TLS 1.3.
//
// Delivery is best effort. A link delivers its messages in order and without gaps; when it cannot,
// it closes, and the handler learns of its replacement through HandleConnect. A message to a peer
// without a link is dropped, and so is the repetition of a request that is still in transit.
//
// One goroutine per link reads, decodes and calls the handler. Send only encodes into the link's
// queue, which a second goroutine writes with one system call per batch.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/netdial"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// maxOperatorCallCount limits the concurrent handler calls for operators' links. A handler that serializes its calls
// would otherwise take one message of a replica per message of every operator. With two, one waits while the other
// runs. See journal/bugs/starved-cluster-makes-no-progress.md.
const maxOperatorCallCount = 2

var (
	errNoLink       = errors.New("no link has been established yet")
	errDisconnected = errors.New("the peer was disconnected locally")
)

// Endpoint holds all links of one node. It implements message.Sender. Its methods are safe for
// concurrent use, and all except Run and Close return without waiting for a peer or the handler.
type Endpoint struct {
	options  Options
	logger   *slog.Logger
	metrics  *metrics
	listener net.Listener
	dialer   *netdial.Dialer
	// warnings limits the log records that remote parties can cause.
	warnings rate.Sometimes

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	started    chan struct{} // closed once handler is set
	handler    message.Handler
	// operatorCalls is a semaphore of size maxOperatorCallCount.
	operatorCalls chan struct{}
	backlog       backlogTable

	mutex sync.RWMutex
	// peers has an entry for every key that was ever dialed or authorized, so that reconnecting
	// does not reset a peer's rate limit.
	peers map[signature.PublicKey]*peerState
	// keepaliveGroups partitions peers. It is filled from the first group on.
	keepaliveGroups [keepaliveGroupCount][]*peerState
}

// New returns an endpoint that has bound options.Listen. It handles no link until Run.
func New(options Options) (*Endpoint, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.handshakeTimeout = cmp.Or(options.handshakeTimeout, handshakeTimeout)
	e := &Endpoint{
		options:  options,
		logger:   options.Logger,
		metrics:  newMetrics(options.Metrics),
		dialer:   newDialer(options),
		warnings: rate.Sometimes{First: 20, Interval: time.Second},
		started:  make(chan struct{}),
		peers:    make(map[signature.PublicKey]*peerState),

		operatorCalls: make(chan struct{}, maxOperatorCallCount),
	}
	if options.Listen != "" {
		// Keepalive frames replace TCP keepalives, and also detect a paused peer.
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", options.Listen)
		if err != nil {
			return nil, fmt.Errorf("accept links: %w", err)
		}
		e.listener = listener
	}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e, nil
}

// GetAddress returns the bound HOST:PORT. It requires Options.Listen.
func (e *Endpoint) GetAddress() string { return e.listener.Addr().String() }

// Run serves links until ctx is done or Close is called, and returns after the last call to handler.
//
// Calls to handler for different links are concurrent, and a call that blocks stops reading from
// its link. At most maxOperatorCallCount calls are for operators. HandleConnect is called for every
// new link, HandleDisconnect when a peer's last link has closed. Run may be called once.
func (e *Endpoint) Run(ctx context.Context, handler message.Handler) {
	e.handler = handler
	close(e.started)
	e.mutex.Lock()
	for _, listener := range []net.Listener{e.listener, e.options.RelayListener} {
		if listener != nil {
			e.startGoroutine(func() { e.acceptLinks(listener) })
		}
	}
	e.mutex.Unlock()
	defer context.AfterFunc(ctx, e.cancel)()
	e.monitorLinks()
	e.Close()
}

// Close closes the listeners and all links, and waits for running calls to the handler.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancel()
	e.mutex.Unlock()
	for _, listener := range []net.Listener{e.listener, e.options.RelayListener} {
		if listener != nil {
			listener.Close()
		}
	}
	e.goroutines.Wait()
}

// startGoroutine runs function unless the endpoint is closed. The caller holds e.mutex, which
// orders the start before the Wait in Close.
func (e *Endpoint) startGoroutine(function func()) {
	if e.ctx.Err() == nil {
		e.goroutines.Go(function)
	}
}

// Send queues m for the peer to. It encodes m before it returns, and never blocks.
//
// If this endpoint has dialed the peer, only that link is used, so two nodes may dial each other.
// Otherwise every accepted link gets a copy, so that an operator which runs twice works twice.
// A message.Replication can ask for all links.
func (e *Endpoint) Send(to signature.PublicKey, m message.Message) {
	replication, isReplication := m.(*message.Replication)
	links := e.getSendLinks(to, isReplication && replication.UsesAllLinks)
	if len(links) == 0 {
		e.metrics.unsentMessages.Inc()
	}
	for _, l := range links {
		l.enqueueMessage(m)
		e.backlog.limitBacklog(l)
	}
}

// GetQueueSize returns the largest number of unsent bytes on a link to the peer. A bulk sender
// keeps it well below Limits.MaxQueueSize.
func (e *Endpoint) GetQueueSize(key signature.PublicKey) int {
	size := 0
	for _, l := range e.getSendLinks(key, false) {
		size = max(size, l.getQueueSize())
	}
	return size
}

// CheckLink returns nil if the peer has a link, and otherwise the latest cause of having none.
func (e *Endpoint) CheckLink(key signature.PublicKey) error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	peer := e.peers[key]
	switch {
	case peer == nil:
		return errNoLink
	case len(peer.links) == 0:
		return peer.lastError
	}
	return nil
}

// Dial keeps a link to peer open until Disconnect. A later call with the same key and another
// address moves the link; a call with the same addresses, or with this node's own key, does nothing.
func (e *Endpoint) Dial(peer Peer) {
	if peer.Key == e.options.Identity.GetPublicKey() {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state := e.getOrCreatePeer(peer.Key, peer.Role)
	if state.address == peer.Address && state.fallbackAddress == peer.FallbackAddress {
		return
	}
	state.stopDialing()
	ctx, cancel := context.WithCancel(e.ctx)
	state.address, state.fallbackAddress, state.cancelDial = peer.Address, peer.FallbackAddress, cancel
	e.startGoroutine(func() { e.redialUntilDone(ctx, peer, state) })
}

// Disconnect stops dialing the peer and closes its links. The peer may connect again if Authorize
// still accepts it.
func (e *Endpoint) Disconnect(key signature.PublicKey) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if peer := e.peers[key]; peer != nil {
		peer.stopDialing()
		for _, l := range peer.links {
			l.abortLink(errDisconnected)
		}
	}
}

// callHandler runs call, which invokes the handler for peer.
func (e *Endpoint) callHandler(peer *peerState, call func()) {
	if peer.role == RoleOperator {
		e.operatorCalls <- struct{}{}
		defer func() { <-e.operatorCalls }()
	}
	call()
}

func (e *Endpoint) logWarning(text string, attributes ...any) {
	e.warnings.Do(func() { e.logger.Warn(text, attributes...) })
}

// Serialize returns a handler that makes each call to handler inside do, which is typically the Do
// method of an eventloop.Real.
func Serialize(do func(func()) bool, handler message.Handler) message.Handler {
	return serializedHandler{do, handler}
}

type serializedHandler struct {
	do      func(func()) bool
	handler message.Handler
}

func (s serializedHandler) HandleMessage(from signature.PublicKey, m message.Message) {
	s.do(func() { s.handler.HandleMessage(from, m) })
}

func (s serializedHandler) HandleConnect(peer signature.PublicKey) {
	s.do(func() { s.handler.HandleConnect(peer) })
}

func (s serializedHandler) HandleDisconnect(peer signature.PublicKey) {
	s.do(func() { s.handler.HandleDisconnect(peer) })
}
