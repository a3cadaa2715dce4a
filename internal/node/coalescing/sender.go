// Package coalescing lets a loaded node's messages share packets. See journal/replica-traffic.md.
package coalescing

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Sender defers a message until its delay has passed, or until another message leaves for the same peer. It preserves
// each peer's order. Send must be called inside the loop.
type Sender struct {
	network  message.Sender
	loop     eventloop.Loop
	getDelay func(message.Message) time.Duration
	queues   map[signature.PublicKey]*queue
}

type queue struct {
	messages []message.Message
	// deadline is that of timer.
	deadline time.Duration
	timer    eventloop.Timer
}

// NewSender returns a sender that passes a message to network at once if getDelay returns 0 for it.
func NewSender(network message.Sender, loop eventloop.Loop, getDelay func(message.Message) time.Duration) *Sender {
	return &Sender{network, loop, getDelay, make(map[signature.PublicKey]*queue)}
}

// Send implements message.Sender.
func (s *Sender) Send(to signature.PublicKey, m message.Message) {
	delay := s.getDelay(m)
	if delay == 0 {
		s.flushMessages(to)
		s.network.Send(to, m)
		return
	}
	q, deadline := s.queues[to], s.loop.Now()+delay
	if q == nil {
		q = new(queue)
		s.queues[to] = q
	}
	if q.messages = append(q.messages, m); q.timer == nil || deadline < q.deadline {
		eventloop.StopTimer(q.timer)
		q.deadline, q.timer = deadline, s.loop.Schedule(delay, func() { s.flushMessages(to) })
	}
}

// DiscardMessages drops what is deferred for peer, as the loss of its link would have.
func (s *Sender) DiscardMessages(peer signature.PublicKey) {
	if q := s.queues[peer]; q != nil {
		delete(s.queues, peer)
		q.timer.Stop()
	}
}

func (s *Sender) flushMessages(to signature.PublicKey) {
	if q := s.queues[to]; q != nil {
		s.DiscardMessages(to)
		for _, m := range q.messages {
			s.network.Send(to, m)
		}
	}
}
