package referee

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

type recordingSender []message.Message

func (s *recordingSender) Send(_ signature.PublicKey, m message.Message) { *s = append(*s, m) }

func TestMessagesAreDeferredOnlyUnderLoadAndKeepTheirOrder(t *testing.T) {
	const busyEntryCount = 30
	var loop eventloop.Virtual
	var sent recordingSender
	ledgerSize := uint64(1)
	sender := &coalescingSender{busyEntryCount: busyEntryCount, network: &sent, loop: &loop,
		getLedgerSize: func() uint64 { return ledgerSize }, deferred: make(map[signature.PublicKey]*deferredMessages)}
	peer, deferrable, urgent := signature.PublicKey{1}, &message.Release{}, &message.Release{Disputed: true}
	requireSent := func(expected ...message.Message) {
		t.Helper()
		if !slices.Equal(sent, expected) {
			t.Fatalf("the sent messages are %v, expected %v", sent, expected)
		}
		sent = nil
	}
	sendAfterWindow := func(entryCount uint64) {
		ledgerSize += entryCount
		loop.Advance(loadWindow)
		sender.Send(peer, deferrable)
	}
	sendAfterWindow(0)
	requireSent(deferrable)

	sendAfterWindow(busyEntryCount)
	sender.Send(signature.PublicKey{2}, urgent)
	requireSent(urgent)
	sender.Send(peer, urgent)
	requireSent(deferrable, urgent)
	sender.Send(peer, deferrable)
	loop.Advance(maxDeferral)
	requireSent(deferrable)

	sendAfterWindow(busyEntryCount - 1)
	requireSent(deferrable)
}
