package transport

import (
	"context"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// relayDelay is how long direct dials fail before a relay is tried, and separates them while one is used.
const relayDelay = time.Second

// serveRelayedLink serves a link through Options.DialRelay until a direct dial succeeds, and returns the direct link.
// It returns nil if the relayed link cannot be established, or fails.
func (e *Endpoint) serveRelayedLink(ctx context.Context, target Peer, peer *peerState, logger *slog.Logger) *link {
	conn, err := e.options.DialRelay(ctx, target)
	if err != nil {
		return nil
	}
	relayed, err := e.secureDialedLink(ctx, conn, target, peer, nil, nil)
	if err != nil {
		return nil
	}
	logger.Warn("cannot reach the peer directly; another replica relays the link")
	ctx, cancel := context.WithCancel(ctx)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		defer cancel()
		logger.Info("relayed link closed", "cause", e.serveLink(ctx, relayed))
	}()
	var direct *link
	for direct == nil && eventloop.SleepUnlessDone(ctx, relayDelay) {
		direct, _ = e.dialLink(ctx, target, peer, nil) // The warning above has the cause.
	}
	cancel()
	<-closed
	return direct
}
