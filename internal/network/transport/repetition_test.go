package transport

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestRepetitionIsDroppedOnlyWhileItsRequestIsInTransit(t *testing.T) {
	sender, receiver := startNode(t, 1), startNode(t, 2)
	sender.Dial(Peer{Key: receiver.key, Role: RoleOperator, Address: receiver.GetAddress()})
	sender.waitForEvents(t, 1, 0)
	expectRequest := func(nonce uint64) {
		t.Helper()
		if request, isRequest := (<-receiver.messages).(*message.HeadRequest); !isRequest || request.Nonce != nonce {
			t.Fatalf("received %+v, expected the request with nonce %d", request, nonce)
		}
	}
	// The receiver's handler blocks until the test reads its messages, and equal messages of other types all arrive.
	blockingCount := cap(receiver.messages) + 1
	for range blockingCount {
		sender.Send(receiver.key, newTestMessage(1, 0))
	}
	for _, nonce := range []uint64{1, 1, 2, 1, 2} {
		sender.Send(receiver.key, &message.HeadRequest{Nonce: nonce})
	}
	sender.Send(receiver.key, newTestMessage(2, 0))
	for range blockingCount {
		receiver.expectMessage(t, 1)
	}
	expectRequest(1)
	expectRequest(2)
	receiver.expectMessage(t, 2)

	receiver.Send(sender.key, newTestMessage(3, 0)) // It follows the receipts.
	sender.expectMessage(t, 3)
	sender.Send(receiver.key, &message.HeadRequest{Nonce: 2})
	sender.Send(receiver.key, newTestMessage(4, 0))
	expectRequest(2)
}
