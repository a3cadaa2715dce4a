package machine

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// maxRunningQueryCount bounds the responses that are being built, for all peers together. Each peer has one at most.
	maxRunningQueryCount = 32
	// maxQueuedQueryCount bounds the queries of one peer that wait or run. The peer repeats those beyond it.
	maxQueuedQueryCount = 1024
	// maxBurstResponseSize bounds the bytes of responses to one burst, whose queries were admitted before their cost was
	// known. The queries that then still wait are dropped.
	maxBurstResponseSize = 4 << 20
)

// DroppedMessagesMetric counts the requests that a peer has to repeat.
var DroppedMessagesMetric = NewMetric("referee_dropped_messages_total", "Messages beyond a peer's budget.")

// ResponseBuilt reports the encoded size of a response to a query, for which Peer is charged.
type ResponseBuilt struct {
	Peer signature.PublicKey
	Size int
}

// queryQueue serves the peers in turn. The zero value is empty.
type queryQueue struct {
	// queriesByPeer lists each peer's queries in order of arrival. The first one runs unless readyPeers lists the peer.
	queriesByPeer map[signature.PublicKey][]queuedQuery
	// burstSizeByPeer holds the bytes of each peer's responses since its list was last empty.
	burstSizeByPeer map[signature.PublicKey]int
	readyPeers      []signature.PublicKey
	runningCount    int
}

type queuedQuery struct {
	owner *Scope
	read  func() (message.Message, error)
	done  func(message.Message, error)
}

// OffloadQuery is Offload for work that peer has requested. It drops both functions if too much of the peer's work
// waits. read may return a response, whose size is charged to peer, and which done must send.
func (c *Scope) OffloadQuery(
	peer signature.PublicKey, read func() (message.Message, error), done func(message.Message, error),
) {
	q := &c.router.queries
	switch len(q.queriesByPeer[peer]) {
	case maxQueuedQueryCount:
		c.RecordMetric(DroppedMessagesMetric, 1)
		return
	case 0:
		q.readyPeers = append(q.readyPeers, peer)
	}
	if q.queriesByPeer == nil {
		q.queriesByPeer = make(map[signature.PublicKey][]queuedQuery)
		q.burstSizeByPeer = make(map[signature.PublicKey]int)
	}
	q.queriesByPeer[peer] = append(q.queriesByPeer[peer], queuedQuery{c, read, done})
	q.startQueries()
}

// ServeQuery is OffloadQuery that sends the response, unless that is nil, to peer. An error of read is reported as a
// failure.
func (c *Scope) ServeQuery(peer signature.PublicKey, read func() (message.Message, error)) {
	c.OffloadQuery(peer, read, func(response message.Message, err error) {
		if err != nil {
			c.ReportFailure(err)
		} else if response != nil {
			c.Send(peer, response)
		}
	})
}

func (q *queryQueue) startQueries() {
	for q.runningCount < maxRunningQueryCount && len(q.readyPeers) > 0 {
		peer := q.readyPeers[0]
		q.readyPeers = q.readyPeers[1:]
		if query := q.queriesByPeer[peer][0]; query.owner.isStopped {
			q.removeFirstQuery(peer)
		} else {
			q.runQuery(peer, query)
		}
	}
}

func (q *queryQueue) runQuery(peer signature.PublicKey, query queuedQuery) {
	var response message.Message
	var err error
	built := ResponseBuilt{Peer: peer}
	q.runningCount++
	query.owner.Emit(Offload{func() {
		if response, err = query.read(); err == nil && response != nil {
			built.Size = len(message.Append(nil, response))
		}
	}, func() {
		q.runningCount--
		q.burstSizeByPeer[peer] += built.Size
		if queries := q.queriesByPeer[peer]; q.burstSizeByPeer[peer] >= maxBurstResponseSize {
			query.owner.RecordMetric(DroppedMessagesMetric, len(queries)-1)
			q.queriesByPeer[peer] = queries[:1]
		}
		q.removeFirstQuery(peer)
		if !query.owner.isStopped {
			query.owner.Publish(built)
			query.done(response, err)
		}
		q.startQueries()
	}})
}

func (q *queryQueue) removeFirstQuery(peer signature.PublicKey) {
	queries := q.queriesByPeer[peer]
	if len(queries) == 1 {
		delete(q.queriesByPeer, peer)
		delete(q.burstSizeByPeer, peer)
		return
	}
	queries[0] = queuedQuery{}
	q.queriesByPeer[peer], q.readyPeers = queries[1:], append(q.readyPeers, peer)
}
