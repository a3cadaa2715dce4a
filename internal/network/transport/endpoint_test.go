package transport

import (
	"bytes"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	server, client := startPair(t)
	// The total exceeds the socket buffers, so partial writes and large batches both occur.
	sizes := []int{0, 1, 2000, 16 << 10, 100 << 10, 400 << 10}
	const messageCount = 150
	for _, direction := range [][2]*testNode{{server, client}, {client, server}} {
		sender, receiver := direction[0], direction[1]
		for sequence := range uint64(messageCount) {
			sender.Send(receiver.key, newTestMessage(sequence, sizes[int(sequence)%len(sizes)]))
			time.Sleep(100 * time.Microsecond)
		}
		for sequence := range uint64(messageCount) {
			expected := message.Append(nil, newTestMessage(sequence, sizes[int(sequence)%len(sizes)]))
			if !bytes.Equal(message.Append(nil, receiver.expectMessage(t, sequence)), expected) {
				t.Fatalf("message %d changed in transit", sequence)
			}
		}
		waitUntil(t, "the queue is empty", func() bool { return sender.GetQueueSize(receiver.key) == 0 })
	}
}

func TestClosedLinkIsRedialed(t *testing.T) {
	server, client := startPair(t)
	server.Disconnect(client.key)
	client.waitForEvents(t, 2, 1)
	client.Send(server.key, newTestMessage(7, 0))
	server.expectMessage(t, 7)
}

func TestDialMovesLinkToNewAddress(t *testing.T) {
	server, client := startPair(t)
	replacement := startNode(t, 1)
	client.dialNode(replacement)
	server.waitForEvents(t, 1, 1)
	replacement.waitForEvents(t, 1, 0)
	replacement.Send(client.key, newTestMessage(1, 0))
	client.expectMessage(t, 1)
	client.Send(replacement.key, newTestMessage(2, 0))
	replacement.expectMessage(t, 2)
}

func TestMutualDialDeliversEachMessageOnce(t *testing.T) {
	first, second := startPair(t)
	first.dialNode(second)
	first.dialNode(first)
	first.waitForEvents(t, 2, 0)
	for sequence := range uint64(100) {
		first.Send(second.key, newTestMessage(sequence, 0))
		second.expectMessage(t, sequence)
	}
}

func TestBothCopiesOfOneIdentityWork(t *testing.T) {
	server, first := startPair(t)
	second := startNode(t, 2)
	second.dialNode(server)
	server.waitForEvents(t, 2, 0)
	server.Send(first.key, newTestMessage(1, 0))
	for _, instance := range []*testNode{first, second} {
		instance.expectMessage(t, 1)
		instance.Send(server.key, newTestMessage(2, 0))
		server.expectMessage(t, 2)
	}
	first.Close()
	waitUntil(t, "one link remains", func() bool { return len(server.getSendLinks(first.key, false)) == 1 })
	server.waitForEvents(t, 2, 0)
	second.Close()
	server.waitForEvents(t, 2, 1)
}

func TestReplicationMessageCanReachSecondProcess(t *testing.T) {
	server, dialed := startPair(t)
	server.dialNode(dialed)
	second := startNode(t, 2)
	second.dialNode(server)
	server.waitForEvents(t, 3, 0)
	server.Send(dialed.key, newTestMessage(1, 0))
	dialed.expectMessage(t, 1)
	server.Send(dialed.key, &message.Replication{UsesAllLinks: true})
	waitUntil(t, "the second process has a message", func() bool { return len(second.messages) > 0 })
	m := <-second.messages
	if _, isReplication := m.(*message.Replication); !isReplication {
		t.Fatalf("the second process received %T first, expected the message for all links", m)
	}
}

func TestOldestLinkOfOneIdentityIsReplaced(t *testing.T) {
	server := startNode(t, 1)
	oldest, _ := dialRaw(t, server, 2)
	for count := 1; count <= MaxLinksPerPeer; count++ {
		server.waitForEvents(t, count, 0)
		dialRaw(t, server, 2)
	}
	server.waitForLog(t, errReplaced.Error())
	if _, err := oldest.Read(make([]byte, 1)); err == nil {
		t.Fatal("the oldest link is still open")
	}
}

func TestHandshakeErrorsNameTheCause(t *testing.T) {
	refuseAll := func(signature.PublicKey) (Role, error) { return 0, errors.New("not admitted") }
	for expected, customizeServer := range map[string]func(*Options){
		"wrong certificate": func(o *Options) { o.Identity = newTestIdentity(t, 9) },
		"wrong cluster":     func(o *Options) { o.ClusterID = protocol.ClusterID{2} },
		"not admitted":      func(o *Options) { o.Authorize = refuseAll },
	} {
		t.Run(expected, func(t *testing.T) {
			server, client := startNode(t, 1, customizeServer), startNode(t, 2)
			serverKey := newTestIdentity(t, 1).GetPublicKey()
			client.Dial(Peer{Name: "server", Key: serverKey, Role: RoleReferee, Address: server.GetAddress()})
			client.waitForLog(t, expected)
			if err := client.CheckLink(serverKey); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("CheckLink returned %v", err)
			}
			server.waitForEvents(t, 0, 0)
			client.waitForEvents(t, 0, 0)
		})
	}
}

func TestRevocationDuringHandshakeClosesLink(t *testing.T) {
	var callCount atomic.Int32
	server := startNode(t, 1, func(o *Options) {
		o.Authorize = func(signature.PublicKey) (Role, error) {
			if callCount.Add(1) > 1 {
				return 0, errors.New("revoked")
			}
			return RoleOperator, nil
		}
	})
	dialRaw(t, server, 2)
	server.waitForLog(t, "revoked")
	server.waitForEvents(t, 0, 0)
}

func TestFramingErrorsNameTheCause(t *testing.T) {
	for expected, input := range map[string][]byte{
		"truncated frame: the stream ended after 2 of 4 header bytes": {0, 0},
		"truncated frame: the stream ended after 3 of 9 bytes":        {0, 0, 0, 9, 1, 2, 3},
		"oversized frame: 1048577 bytes exceed the limit of 1048576":  {0, 0x10, 0, 1},
	} {
		server := startNode(t, 1)
		conn, _ := dialRaw(t, server, 2)
		writeBytes(t, conn, input)
		conn.Close()
		server.waitForLog(t, expected)
		server.waitForEvents(t, 1, 1)
	}
}

func TestMalformedMessageIsSkipped(t *testing.T) {
	server := startNode(t, 1)
	conn, _ := dialRaw(t, server, 2)
	writeBytes(t, conn, append(encodeFrame([]byte{0, 1, 2}), encodeFrame(message.Append(nil, newTestMessage(5, 0)))...))
	server.expectMessage(t, 5)
	server.waitForLog(t, "unknown message type")
}

func TestMessageAboveThePeersLimitIsDropped(t *testing.T) {
	server, client := startPair(t)
	client.Send(server.key, newTestMessage(1, 2*RoleOperator.GetLimits().MaxFrameSize))
	client.Send(server.key, newTestMessage(2, 0))
	server.expectMessage(t, 2)
	client.waitForLog(t, "exceed the peer's limit")
}

func TestRateLimitDelaysOnlyTheFloodingPeer(t *testing.T) {
	server, client := startPair(t)
	conn, _ := dialRaw(t, server, 3)
	limit := int(RoleOperator.GetLimits().MessagesPerSecond)
	start := time.Now()
	writeBytes(t, conn, append(bytes.Repeat(encodeFrame([]byte{0}), limit),
		encodeFrame(message.Append(nil, newTestMessage(1, 0)))...))
	server.expectMessage(t, 1)
	if elapsed, minimum := time.Since(start), time.Second-time.Second/burstsPerSecond; elapsed < minimum {
		t.Fatalf("%d frames took %s, expected at least %s", limit, elapsed, minimum)
	}

	// This backlog takes the flooding peer a minute to deliver.
	go conn.Write(bytes.Repeat(encodeFrame([]byte{0}), 60*limit)) //nolint:errcheck // fails when the test closes conn
	for sequence := range uint64(200) {
		client.Send(server.key, newTestMessage(sequence, 0))
		server.expectMessage(t, sequence)
	}
}

func TestPeerThatDoesNotReadLosesOnlyItsOwnLink(t *testing.T) {
	server, client := startPair(t)
	_, stalledKey := dialRaw(t, server, 3)
	server.waitForEvents(t, 2, 0)
	large := newTestMessage(0, 100<<10)
	for sequence := uint64(0); server.CheckLink(stalledKey) == nil; sequence++ {
		if sequence > 10_000 {
			t.Fatalf("the queue holds %d bytes and the link is still open", server.GetQueueSize(stalledKey))
		}
		server.Send(stalledKey, large)
		server.Send(client.key, newTestMessage(sequence, 0))
		client.expectMessage(t, sequence)
	}
	server.waitForLog(t, "the send queue reached its limit")
	server.waitForEvents(t, 2, 1)
}

func TestIdleConnectionsCannotOccupyAllHandshakeSlots(t *testing.T) {
	server := startNode(t, 1)
	for range MaxHandshakeCount {
		conn, err := net.Dial("tcp", server.GetAddress())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
	}
	dialRaw(t, server, 2)
	server.waitForLog(t, errEvicted.Error())
}
