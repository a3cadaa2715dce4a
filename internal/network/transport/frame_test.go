package transport

import (
	"bytes"
	"errors"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestFramesSurviveArbitrarySegmentation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bodies := rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 300)).Draw(t, "bodies")
		var stream []byte
		for _, body := range bodies {
			stream = append(stream, encodeFrame(body)...)
		}
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(stream)), maxSize: 300}
		for index, expected := range bodies {
			if body, err := reader.readFrame(); err != nil || !bytes.Equal(body, expected) {
				t.Fatalf("frame %d is %x, %v; expected %x", index, body, err, expected)
			}
		}
		if _, err := reader.readFrame(); !errors.Is(err, errClosedByPeer) {
			t.Fatalf("the end of the stream returned %v", err)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(wire.Encode(&hello{ClusterID: testClusterID, MaxFrameSize: 1 << 20, Refusal: "reason"})))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, stream []byte) {
		body, err := (&frameReader{source: bytes.NewReader(stream), maxSize: maxHelloSize}).readFrame()
		if err != nil {
			return
		}
		if len(body) > maxHelloSize || !bytes.HasPrefix(stream, encodeFrame(body)) {
			t.Fatalf("stream %x yielded body %x", stream, body)
		}
		if decoded := new(hello); wire.Decode(body, decoded) == nil && !bytes.Equal(wire.Encode(decoded), body) {
			t.Fatalf("hello %x has a second encoding", body)
		}
	})
}

func TestPartialFrameCountsAsReceiving(t *testing.T) {
	server := startNode(t, 1)
	conn, key := dialRaw(t, server, 2)
	server.waitForEvents(t, 1, 0)
	frame := encodeFrame(message.Append(nil, newTestMessage(1, 100)))
	writeBytes(t, conn, frame[:len(frame)-1])
	waitUntil(t, "the frame has partly arrived", func() bool { return server.IsReceiving(key) })
	writeBytes(t, conn, frame[len(frame)-1:])
	server.expectMessage(t, 1)
	if server.IsReceiving(key) {
		t.Fatal("the endpoint is still receiving after the end of the frame")
	}
}
