package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// maxDeferral is how long a deferred message waits for another one. In a busy cluster, Raft messages leave for the
// leader or each follower every 10 ms.
const maxDeferral = 25 * time.Millisecond

// coalescingSender makes a busy replica's per-key messages share the packets of others: it defers them
// until the next message to the same peer. It preserves each peer's order. See journal/referee-load.md.
type coalescingSender struct {
	network  message.Sender
	loop     eventloop.Loop
	isBusy   func() bool
	deferred map[signature.PublicKey]*deferredMessages
}

type deferredMessages struct {
	messages []message.Message
	timer    eventloop.Timer
}

func newCoalescingSender(network message.Sender, loop eventloop.Loop, isBusy func() bool) *coalescingSender {
	return &coalescingSender{network, loop, isBusy, make(map[signature.PublicKey]*deferredMessages)}
}

func isDeferrable(m message.Message) bool {
	switch m.(type) {
	case *message.KeyRequest, *message.ProgressReport:
		return true
	}
	return false
}

// Send implements message.Sender.
func (s *coalescingSender) Send(to signature.PublicKey, m message.Message) {
	if !isDeferrable(m) || !s.isBusy() {
		s.flushMessages(to)
		s.network.Send(to, m)
		return
	}
	if s.deferred[to] == nil {
		s.deferred[to] = &deferredMessages{timer: s.loop.Schedule(maxDeferral, func() { s.flushMessages(to) })}
	}
	s.deferred[to].messages = append(s.deferred[to].messages, m)
}

func (s *coalescingSender) flushMessages(to signature.PublicKey) {
	if deferred := s.deferred[to]; deferred != nil {
		delete(s.deferred, to)
		deferred.timer.Stop()
		for _, m := range deferred.messages {
			s.network.Send(to, m)
		}
	}
}
