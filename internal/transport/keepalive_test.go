package transport

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/message"
)

func TestAcceptedLinkAnswersOneKeepalivePerTick(t *testing.T) {
	server := startNode(t, 1, func(o *Options) { o.KeepaliveInterval = time.Hour })
	conn, key := dialRaw(t, server, 2)
	server.waitForEvents(t, 1, 0)
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	reader := frameReader{source: conn, maxSize: 1 << 20}
	// The message shows that the server has read the keepalive before it.
	sendKeepalive := func() {
		frames := appendFrame(make([]byte, frameHeaderSize), func(destination []byte) []byte {
			return message.Append(destination, newTestMessage(1, 0))
		})
		if _, err := conn.Write(frames); err != nil {
			t.Fatal(err)
		}
		server.expectMessage(t, 1)
	}
	sendKeepalive()
	if body, err := reader.readFrame(); err != nil || len(body) > 0 {
		t.Fatalf("the first frame has %d bytes and error %v, expected an empty frame", len(body), err)
	}
	sendKeepalive()
	server.getSendLinks(key)[0].checkLiveness()
	server.Send(key, newTestMessage(2, 0))
	if body, err := reader.readFrame(); err != nil || len(body) == 0 {
		t.Fatalf("the second frame has %d bytes and error %v, expected the message", len(body), err)
	}
}
