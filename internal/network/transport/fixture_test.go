package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const testTimeout = 30 * time.Second

var testClusterID = protocol.ClusterID{1}

func newTestIdentity(t testing.TB, seed int) *identity.Identity {
	t.Helper()
	result, err := identity.New(signature.NewPrivateKey([32]byte{byte(seed), byte(seed >> 8)}))
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// newTestMessage returns a message with a sequence number and about size bytes.
func newTestMessage(sequence uint64, size int) message.Message {
	m := new(message.DisputeUpdate)
	binary.BigEndian.PutUint64(m.SessionID[:], sequence)
	for ; size > 0; size -= protocol.MaxBodySize {
		m.Dealings = append(m.Dealings,
			protocol.Dealing{Body: bytes.Repeat([]byte{byte(sequence)}, min(size, protocol.MaxBodySize))})
	}
	return m
}

func getSequence(m message.Message) uint64 {
	return binary.BigEndian.Uint64(m.(*message.DisputeUpdate).SessionID[:])
}

// testNode is a running endpoint that records its events and its log.
type testNode struct {
	*Endpoint
	key      signature.PublicKey
	messages chan message.Message

	mutex                         sync.Mutex
	log                           strings.Builder
	connectCount, disconnectCount int
}

// startNode starts an endpoint that listens and accepts every peer as an operator, unless
// customize changes that.
func startNode(t *testing.T, seed int, customize ...func(*Options)) *testNode {
	t.Helper()
	node := &testNode{messages: make(chan message.Message, 16)}
	options := Options{
		Identity: newTestIdentity(t, seed), ClusterID: testClusterID, Listen: "127.0.0.1:0",
		Authorize: func(signature.PublicKey) (Role, error) { return RoleOperator, nil },
		Logger:    slog.New(slog.NewTextHandler(node, nil)),
		// Tests of the silence timeout shorten this. No other test may depend on it.
		KeepaliveInterval: testTimeout,
	}
	for _, change := range customize {
		change(&options)
	}
	var err error
	if node.Endpoint, err = New(options); err != nil {
		t.Fatal(err)
	}
	node.key = options.Identity.GetPublicKey()
	var runner sync.WaitGroup
	runner.Go(func() { node.Run(t.Context(), node) })
	t.Cleanup(runner.Wait)
	return node
}

func (n *testNode) HandleMessage(_ signature.PublicKey, m message.Message) {
	select {
	case n.messages <- m:
	case <-n.ctx.Done():
	}
}

func (n *testNode) HandleConnect(signature.PublicKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connectCount++
}

func (n *testNode) HandleDisconnect(signature.PublicKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.disconnectCount++
}

func (n *testNode) Write(record []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.Write(record)
}

func (n *testNode) dialNode(server *testNode) {
	n.Dial(Peer{Name: "server", Key: server.key, Role: RoleReferee, Address: server.GetAddress()})
}

func (n *testNode) waitForEvents(t *testing.T, connectCount, disconnectCount int) {
	t.Helper()
	waitUntil(t, "the connect and disconnect counts match", func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.connectCount == connectCount && n.disconnectCount == disconnectCount
	})
}

func (n *testNode) waitForLog(t *testing.T, expected string) {
	t.Helper()
	waitUntil(t, "the log contains "+expected, func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return strings.Contains(n.log.String(), expected)
	})
}

func (n *testNode) expectMessage(t *testing.T, sequence uint64) message.Message {
	t.Helper()
	select {
	case m := <-n.messages:
		if getSequence(m) != sequence {
			t.Fatalf("received message %d, expected %d", getSequence(m), sequence)
		}
		return m
	case <-time.After(testTimeout):
		t.Fatalf("message %d did not arrive", sequence)
		return nil
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// startPair returns a server, and a client with a link to it.
func startPair(t *testing.T, customize ...func(*Options)) (server, client *testNode) {
	t.Helper()
	server, client = startNode(t, 1, customize...), startNode(t, 2, customize...)
	client.dialNode(server)
	server.waitForEvents(t, 1, 0)
	client.waitForEvents(t, 1, 0)
	return server, client
}

// dialRaw completes a link's handshake with server, and returns a connection for arbitrary bytes.
func dialRaw(t *testing.T, server *testNode, seed int) (*tls.Conn, signature.PublicKey) {
	t.Helper()
	local := newTestIdentity(t, seed)
	conn, err := tls.Dial("tcp", server.GetAddress(), configureLinkTLS(local.NewDialConfig(server.key)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.NetConn().Close() })
	writeErr := server.writeHello(conn, RoleReferee, nil)
	remote, readErr := readHello(conn)
	if err := errors.Join(writeErr, readErr); err != nil || remote.Refusal != "" {
		t.Fatalf("handshake failed: %v, %+v", err, remote)
	}
	return conn, local.GetPublicKey()
}

func writeBytes(t *testing.T, conn net.Conn, data []byte) {
	t.Helper()
	if _, err := conn.Write(data); err != nil {
		t.Fatal(err)
	}
}

func encodeFrame(body []byte) []byte {
	return appendFrame(nil, func(destination []byte) []byte { return append(destination, body...) })
}
