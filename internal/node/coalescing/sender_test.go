package coalescing

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

type recordingSender []message.Message

func (s *recordingSender) Send(_ signature.PublicKey, m message.Message) { *s = append(*s, m) }

func TestDeferredMessagesKeepTheirOrderAndTheEarliestDeadline(t *testing.T) {
	const shortDelay, longDelay = 10 * time.Millisecond, 25 * time.Millisecond
	var loop eventloop.Virtual
	var sent recordingSender
	peer := signature.PublicKey{1}
	urgent, short, long := new(message.SessionResult), new(message.Release), new(message.ProgressReport)
	delays := map[message.Message]time.Duration{short: shortDelay, long: longDelay}
	sender := NewSender(&sent, &loop, func(m message.Message) time.Duration { return delays[m] })
	requireSent := func(expected ...message.Message) {
		t.Helper()
		if !slices.Equal(sent, expected) {
			t.Fatalf("the sent messages are %v, expected %v", sent, expected)
		}
		sent = nil
	}
	sender.Send(peer, long)
	sender.Send(signature.PublicKey{2}, urgent)
	requireSent(urgent)
	sender.Send(peer, urgent)
	requireSent(long, urgent)

	sender.Send(peer, long)
	loop.Advance(longDelay)
	requireSent(long)

	sender.Send(peer, long)
	sender.Send(peer, short)
	sender.Send(peer, long)
	loop.Advance(shortDelay)
	requireSent(long, short, long)

	sender.Send(peer, long)
	sender.DiscardMessages(peer)
	loop.Advance(longDelay)
	sender.Send(peer, urgent)
	requireSent(urgent)
}
