package refereetest

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// NetworkDelay is the default delay of a message.
const NetworkDelay = time.Millisecond

// Message is a message in transit. Content is the receiver's own copy.
type Message struct {
	From, To  signature.PublicKey
	Content   message.Message
	Delay     time.Duration
	IsDropped bool
}

type sender struct {
	cluster *Cluster
	from    signature.PublicKey
}

func (s sender) Send(to signature.PublicKey, content message.Message) {
	s.cluster.SendMessage(s.from, to, content)
}

// SendMessage sends content as the node with the key from. It passes through Intercept.
func (c *Cluster) SendMessage(from, to signature.PublicKey, content message.Message) {
	decoded := protocoltest.Require(message.Decode(message.Append(nil, content)))
	m := &Message{From: from, To: to, Content: decoded, Delay: NetworkDelay}
	c.Sent = append(c.Sent, m)
	if c.Intercept != nil {
		c.Intercept(m)
	}
	if !m.IsDropped {
		c.Loop.Schedule(m.Delay, func() {
			if handler := c.handlers[m.To]; handler != nil {
				handler.HandleMessage(m.From, m.Content)
			}
		})
	}
}

// connectNode links a new process to the running ones among peers.
func (c *Cluster) connectNode(key signature.PublicKey, peers []protocol.Party, handler message.Handler) {
	c.handlers[key] = handler
	for _, peer := range peers {
		if other := c.handlers[peer.Key]; other != nil && peer.Key != key {
			handler.HandleConnect(peer.Key)
			other.HandleConnect(key)
		}
	}
}

// ListSent returns the messages of type M so far.
func ListSent[M message.Message](c *Cluster) (contents []M) {
	for _, m := range c.Sent {
		if content, hasType := m.Content.(M); hasType {
			contents = append(contents, content)
		}
	}
	return contents
}

// HasType reports whether m's content has type M.
func HasType[M message.Message](m *Message) bool {
	_, matches := m.Content.(M)
	return matches
}
