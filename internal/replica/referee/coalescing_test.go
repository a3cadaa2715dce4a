package referee

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

type recordingSender []message.Message

func (s *recordingSender) Send(_ signature.PublicKey, m message.Message) { *s = append(*s, m) }

func TestMessagesAreDeferredOnlyUnderLoadAndKeepTheirOrder(t *testing.T) {
	var loop eventloop.Virtual
	var sent recordingSender
	isBusy := false
	sender := newCoalescingSender(&sent, &loop, func() bool { return isBusy })
	peer, deferrable, urgent := signature.PublicKey{1}, new(message.ProgressReport), new(message.SessionResult)
	requireSent := func(expected ...message.Message) {
		t.Helper()
		if !slices.Equal(sent, expected) {
			t.Fatalf("the sent messages are %v, expected %v", sent, expected)
		}
		sent = nil
	}
	sender.Send(peer, deferrable)
	requireSent(deferrable)

	isBusy = true
	sender.Send(peer, deferrable)
	sender.Send(signature.PublicKey{2}, urgent)
	requireSent(urgent)
	sender.Send(peer, urgent)
	requireSent(deferrable, urgent)
	sender.Send(peer, deferrable)
	loop.Advance(maxDeferral)
	requireSent(deferrable)

	isBusy = false
	sender.Send(peer, deferrable)
	requireSent(deferrable)
}
