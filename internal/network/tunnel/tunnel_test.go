package tunnel

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

var dialerKey, acceptorKey = signature.PublicKey{1}, signature.PublicKey{2}

// queueSender stands for one direction of a link.
type queueSender chan message.Message

func (s queueSender) Send(_ signature.PublicKey, m message.Message) {
	s <- protocoltest.Require(message.Decode(message.Append(nil, m)))
}

// startPair returns the dialer, and the listener at the acceptor's only destination, "service".
func startPair(t *testing.T) (*Multiplexer, *Listener) {
	listener, forward, backward := NewListener(), make(queueSender, 4096), make(queueSender, 4096)
	dialer := NewMultiplexer(forward, nil)
	acceptor := NewMultiplexer(backward, func(ctx context.Context, _ signature.PublicKey, name string) (net.Conn, error) {
		if name != "service" {
			return nil, errors.New("unknown destination")
		}
		return listener.Connect(ctx)
	})
	go func() {
		defer dialer.Close()
		defer acceptor.Close()
		defer listener.Close()
		for {
			select {
			case m := <-forward:
				acceptor.HandleFrame(dialerKey, m.(*message.TunnelFrame))
			case m := <-backward:
				dialer.HandleFrame(acceptorKey, m.(*message.TunnelFrame))
			case <-t.Context().Done():
				return
			}
		}
	}()
	return dialer, listener
}

func TestDataBeyondTheWindowArrivesBeforeTheClose(t *testing.T) {
	dialer, listener := startPair(t)
	expected := make([]byte, 4*windowFrameCount*message.MaxTunnelDataSize)
	_, _ = rand.Read(expected)
	go func() {
		connection := protocoltest.Require(listener.Accept())
		defer connection.Close()
		_, _ = connection.Write(expected) // The reader detects a failure.
	}()
	connection := protocoltest.Require(dialer.Dial(t.Context(), acceptorKey, "service"))
	defer connection.Close()
	if actual, err := io.ReadAll(connection); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes with error %v, expected the %d that were written", len(actual), err, len(expected))
	}
}

func TestAcceptorLimitsDestinationsAndTunnels(t *testing.T) {
	dialer, listener := startPair(t)
	accepted := make(chan net.Conn, maxTunnelCount)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	var connections []net.Conn
	for range maxTunnelCount {
		connections = append(connections, protocoltest.Require(dialer.Dial(t.Context(), acceptorKey, "service")))
	}
	if _, err := dialer.Dial(t.Context(), acceptorKey, "service"); !errors.Is(err, errClosed) {
		t.Errorf("a tunnel beyond the limit returned %v, expected a refusal", err)
	}
	dialer.CloseTunnels(acceptorKey)
	for _, connection := range connections {
		for _, end := range []net.Conn{connection, <-accepted} {
			if _, err := end.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("a read after the link's change returned %v, expected EOF", err)
			}
			end.Close()
		}
	}
	if _, err := dialer.Dial(t.Context(), acceptorKey, "other"); !errors.Is(err, errClosed) {
		t.Errorf("an unknown destination returned %v, expected a refusal", err)
	}
}
