package transport

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// minThrottleDelay bounds the timer wake-ups that a peer above its rate limit causes.
const minThrottleDelay = 10 * time.Millisecond

// link is one established TLS connection.
type link struct {
	endpoint *Endpoint
	peer     *peerState
	isDialed bool
	// address is empty unless the link was dialed without a relay.
	address string
	conn    *tls.Conn
	socket  *socket
	reader  frameReader
	limits  Limits
	// maxSendSize is the frame size limit that the peer announced.
	maxSendSize int

	ctx    context.Context // its cause is the reason why the link closed
	cancel context.CancelCauseFunc

	readCount   atomic.Uint64
	hasReceived atomic.Bool // since the last tick
	// Only checkLiveness uses these two.
	silentTicks, probeCount int
	// isProbedOnDemand is set if either end is an operator.
	isProbedOnDemand bool

	mutex         sync.Mutex
	writerWakeUp  sync.Cond
	queue         *[]byte   // frames that the writer has not taken yet, or nil
	inFlightSize  int       // size of the batch that the writer has taken
	hasSent       bool      // since the last tick
	lastWriteTime time.Time // when the writer last took a batch
	transit       transitTable

	getMinRoundTrip func() time.Duration
	needsLossProbes bool
	lossProbeTimer  *time.Timer
}

func (e *Endpoint) newLink(peer *peerState, conn *tls.Conn, socket *socket, remote *hello, isDialed bool) *link {
	l := &link{
		endpoint:    e,
		peer:        peer,
		isDialed:    isDialed,
		conn:        conn,
		socket:      socket,
		limits:      peer.role.GetLimits(),
		maxSendSize: int(remote.MaxFrameSize),
	}
	l.reader.source, l.reader.maxSize = conn, l.limits.MaxFrameSize
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.writerWakeUp.L = &l.mutex
	l.getMinRoundTrip, l.needsLossProbes = socket.getMinRoundTrip, true
	l.isProbedOnDemand, l.lastWriteTime = peer.role == RoleOperator || e.options.IsOperator, time.Now()
	if l.isProbedOnDemand && isDialed {
		l.enableKernelKeepalives()
	}
	socket.afterRead = l.chargeBytes
	socket.isBuffering = true
	return l
}

// abortLink closes the link without waiting for the peer or the handler. The first cause is kept.
func (l *link) abortLink(cause error) {
	l.cancel(cause)
	l.socket.Close()
}

// exchangeFrames runs the link's reader and writer until it fails, and returns the cause.
func (l *link) exchangeFrames() error {
	var writer sync.WaitGroup
	writer.Go(func() { l.abortLink(l.writeBatches()) })
	l.abortLink(l.readMessages())
	l.mutex.Lock()
	l.writerWakeUp.Signal()
	l.mutex.Unlock()
	writer.Wait()
	l.endpoint.backlog.removeLink(l)
	return context.Cause(l.ctx)
}

// readMessages passes each message to the handler until the link fails.
func (l *link) readMessages() error {
	e := l.endpoint
	for {
		body, err := l.reader.readFrame()
		if err != nil {
			return err
		}
		l.waitForTokens(l.peer.messageLimiter, 1)
		if err := l.ctx.Err(); err != nil {
			return err
		}
		if len(body) == 0 || l.handleControlFrame(body) {
			continue
		}
		m, err := message.Decode(body)
		if err != nil {
			// The link stays open, because a newer peer may send a type that this version lacks.
			e.metrics.malformedMessages.Inc()
			e.logWarning("discarded a malformed message", "peer", l.peer.key, "role", l.peer.role, "error", err)
			continue
		}
		e.metrics.receivedMessages.Inc()
		e.callHandler(l.peer, func() { e.handler.HandleMessage(l.peer.key, m) })
	}
}

// IsReceiving reports whether a message from the peer has partly arrived. A link that stops delivering bytes closes.
func (e *Endpoint) IsReceiving(key signature.PublicKey) bool {
	return slices.ContainsFunc(e.getSendLinks(key, true), func(l *link) bool { return l.reader.isReadingBody.Load() })
}

// chargeBytes accounts for ciphertext, so that TLS padding counts against the rate limit too.
func (l *link) chargeBytes(count int) {
	l.hasReceived.Store(true)
	l.replyToInput()
	l.readCount.Add(1)
	l.peer.readCount.Add(1)
	l.endpoint.metrics.receivedBytes.Add(float64(count))
	l.waitForTokens(l.peer.byteLimiter, count)
}

// waitForTokens delays the reader, so that TCP flow control slows down only the offending peer.
func (l *link) waitForTokens(limiter *rate.Limiter, count int) {
	now := time.Now()
	delay := limiter.ReserveN(now, count).DelayFrom(now)
	if delay == 0 {
		return
	}
	delay = max(delay, minThrottleDelay)
	l.endpoint.metrics.throttledSeconds.Add(delay.Seconds())
	eventloop.SleepUnlessDone(l.ctx, delay)
}
