package transport

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// testProxy is the address of a host. It forwards no FIN or RST to the dialer, as after a loss of power.
type testProxy struct {
	t        *testing.T
	listener *net.TCPListener
}

// dialThroughProxy returns a replica that dials the key of server at a new proxy.
func dialThroughProxy(t *testing.T, server *testNode, customize ...func(*Options)) (*testNode, *testProxy) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	replica := startNode(t, 2, append(customize, func(options *Options) { options.IsReplica = true })...)
	replica.Dial(Peer{Name: "server", Key: server.key, Role: RoleReferee, Address: listener.Addr().String()})
	return replica, &testProxy{t, listener}
}

func (p *testProxy) acceptConnection() net.Conn {
	p.t.Helper()
	if err := p.listener.SetDeadline(time.Now().Add(testTimeout)); err != nil {
		p.t.Fatal(err)
	}
	accepted, err := p.listener.Accept()
	if err != nil {
		p.t.Fatalf("expected another connection: %v", err)
	}
	p.t.Cleanup(func() { accepted.Close() })
	return accepted
}

func (p *testProxy) forwardConnection(accepted net.Conn, server *testNode) {
	p.t.Helper()
	dialed, err := net.Dial("tcp", server.GetAddress())
	if err != nil {
		p.t.Fatal(err)
	}
	go func() { _, _ = io.Copy(accepted, dialed) }()
	go func() {
		_, _ = io.Copy(dialed, accepted)
		dialed.Close()
	}()
}

// forwardUntilConnected also forwards the redundant connections that a replica opens if the test is descheduled.
func (p *testProxy) forwardUntilConnected(server *testNode) {
	p.t.Helper()
	waitUntil(p.t, "the server has a link", func() bool {
		if err := p.listener.SetDeadline(time.Now().Add(20 * time.Millisecond)); err != nil {
			p.t.Fatal(err)
		}
		if accepted, err := p.listener.Accept(); err == nil {
			p.forwardConnection(accepted, server)
		}
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.connectCount > 0
	})
}

func TestReplicaReplacesHalfOpenLinkToRestartedPeer(t *testing.T) {
	t.Parallel()
	server := startNode(t, 1)
	replica, proxy := dialThroughProxy(t, server)
	for restartCount := range 3 {
		proxy.forwardUntilConnected(server)
		replica.waitForEvents(t, restartCount+1, restartCount)
		replica.Send(server.key, newTestMessage(1, 0))
		server.expectMessage(t, 1)
		server.Close()
		proxy.acceptConnection().Close() // The host is up before the process.
		server = startNode(t, 1)
	}
}

func TestReplicaKeepsLinkToSilentPeerThatHasNotRestarted(t *testing.T) {
	t.Parallel()
	server := startNode(t, 1)
	replica, proxy := dialThroughProxy(t, server)
	proxy.forwardUntilConnected(server)
	replica.waitForEvents(t, 1, 0)
	for sequence := range uint64(3) {
		proxy.forwardConnection(proxy.acceptConnection(), server)
		replica.Send(server.key, newTestMessage(sequence, 0))
		server.expectMessage(t, sequence)
	}
	replica.waitForEvents(t, 1, 0)
	server.waitForEvents(t, 1, 0)
	server.Close()
	if log := server.log.String(); strings.Contains(log, "read hello") {
		t.Errorf("the server has logged a check as a failure: %s", log)
	}
}

func TestReplicaUsesFirstAnsweredHandshake(t *testing.T) {
	t.Parallel()
	// The unanswered connection must close although its handshake does not time out within the test.
	extendTimeout := func(options *Options) { options.handshakeTimeout = 4 * testTimeout }
	for answeredIndex := range 2 {
		server := startNode(t, 1, extendTimeout)
		replica, proxy := dialThroughProxy(t, server, extendTimeout)
		connections := []net.Conn{proxy.acceptConnection(), proxy.acceptConnection()}
		proxy.forwardConnection(connections[answeredIndex], server)
		replica.waitForEvents(t, 1, 0)
		if _, err := io.Copy(io.Discard, connections[1-answeredIndex]); err != nil {
			t.Fatalf("expected the replica to close the unanswered connection: %v", err)
		}
		replica.Send(server.key, newTestMessage(1, 0))
		server.expectMessage(t, 1)
	}
}
