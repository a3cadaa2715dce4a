package transport

import (
	"testing"
	"time"
)

func TestEmptyFrameFollowsABurstOnlyOnALongLink(t *testing.T) {
	server := startNode(t, 1, func(o *Options) { o.KeepaliveInterval = time.Hour })
	conn, key := dialRaw(t, server, 2)
	server.waitForEvents(t, 1, 0)
	l, reader := server.getSendLinks(key, false)[0], frameReader{source: conn, maxSize: 1 << 20}
	sendAndReceive := func(getMinRoundTrip func() time.Duration) {
		l.mutex.Lock()
		l.getMinRoundTrip = getMinRoundTrip
		l.mutex.Unlock()
		server.Send(key, newTestMessage(0, 1000))
		for body := []byte(nil); len(body) < 1000; {
			var err error
			if body, err = reader.readFrame(); err != nil {
				t.Fatal(err)
			}
		}
	}
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	sendAndReceive(func() time.Duration { return minLossProbeRoundTrip })
	if body, err := reader.readFrame(); err != nil || len(body) > 0 {
		t.Fatalf("the next frame has %d bytes and error %v, expected an empty frame", len(body), err)
	}
	sendAndReceive(l.socket.getMinRoundTrip)
	waitUntil(t, "the loopback link stops its loss probes", func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return !l.needsLossProbes
	})
}
