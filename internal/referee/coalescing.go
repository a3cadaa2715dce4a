package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// A replica is busy while its ledger grows by at least LoadLimits.BusyEntryCount entries per loadWindow.
	// Raft messages then leave for the leader or each follower every 10 ms.
	loadWindow = 100 * time.Millisecond
	// maxDeferral is how long a deferred message waits for another one.
	maxDeferral = 25 * time.Millisecond
)

// coalescingSender makes a busy replica's per-key messages share the packets of others: it defers them
// until the next message to the same peer. It preserves each peer's order. See journal/referee-load.md.
type coalescingSender struct {
	network        message.Sender
	loop           eventloop.Loop
	getLedgerSize  func() uint64
	busyEntryCount uint64
	deferred       map[signature.PublicKey]*deferredMessages

	windowStart     time.Duration
	windowStartSize uint64
	// entriesPerWindow is the growth of the ledger before windowStart.
	entriesPerWindow uint64
}

type deferredMessages struct {
	messages []message.Message
	timer    eventloop.Timer
}

func newCoalescingSender(n *Node) *coalescingSender {
	return &coalescingSender{network: n.options.Sender, loop: n.options.Loop, getLedgerSize: func() uint64 {
		return n.GetView().Size
	},
		busyEntryCount: n.config.Settings.Load.BusyEntryCount, deferred: make(map[signature.PublicKey]*deferredMessages)}
}

func isDeferrable(m message.Message) bool {
	switch m := m.(type) {
	case *message.KeyRequest, *message.KeyVerification:
		return true
	case *message.KeyVerificationRequest:
		return m.Draft != nil && m.Draft.Dispute == nil
	case *message.Release:
		return !m.Disputed
	}
	return false
}

// Send implements message.Sender.
func (s *coalescingSender) Send(to signature.PublicKey, m message.Message) {
	if !isDeferrable(m) || !s.checkBusy() {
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

func (s *coalescingSender) checkBusy() bool {
	if elapsed := s.loop.Now() - s.windowStart; elapsed >= loadWindow {
		size := s.getLedgerSize()
		if s.entriesPerWindow = 0; s.windowStartSize > 0 && size > s.windowStartSize {
			s.entriesPerWindow = (size - s.windowStartSize) / uint64(elapsed/loadWindow)
		}
		s.windowStart, s.windowStartSize = s.windowStart+elapsed, size
	}
	return s.entriesPerWindow >= s.busyEntryCount
}
