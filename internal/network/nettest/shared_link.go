package nettest

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const packetSize = 1500

// SharedLink is one direction of a node's network link. It sends one packet of each peer's connection in turn, and
// loses none, like TCP with large buffers.
type SharedLink struct {
	Loop           eventloop.Loop
	BytesPerSecond int
	// ByteCount is the total size of the messages that were enqueued.
	ByteCount int

	// connections holds those with unsent bytes. The first is being served.
	connections []*linkConnection
}

type linkConnection struct {
	peer     signature.PublicKey
	messages []queuedMessage
}

type queuedMessage struct {
	remainingSize int
	deliver       func()
}

// EnqueueMessage calls deliver once size bytes, and the earlier ones of peer's connection, have passed the link.
func (l *SharedLink) EnqueueMessage(peer signature.PublicKey, size int, deliver func()) {
	l.ByteCount += size
	queued := queuedMessage{size, deliver}
	if index := slices.IndexFunc(l.connections, func(c *linkConnection) bool { return c.peer == peer }); index >= 0 {
		l.connections[index].messages = append(l.connections[index].messages, queued)
		return
	}
	if l.connections = append(l.connections, &linkConnection{peer, []queuedMessage{queued}}); len(l.connections) == 1 {
		l.sendPacket()
	}
}

func (l *SharedLink) sendPacket() {
	c, size := l.connections[0], 0
	for size < packetSize && len(c.messages) > 0 {
		first := &c.messages[0]
		fragmentSize := min(first.remainingSize, packetSize-size)
		size, first.remainingSize = size+fragmentSize, first.remainingSize-fragmentSize
		if first.remainingSize == 0 {
			l.Loop.Schedule(l.computeDuration(size), first.deliver)
			c.messages = c.messages[1:]
		}
	}
	l.Loop.Schedule(l.computeDuration(size), func() {
		if l.connections = l.connections[1:]; len(c.messages) > 0 {
			l.connections = append(l.connections, c)
		}
		if len(l.connections) > 0 {
			l.sendPacket()
		}
	})
}

func (l *SharedLink) computeDuration(size int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(l.BytesPerSecond)
}
