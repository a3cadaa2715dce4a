package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	minMessageDelay = 500 * time.Microsecond
	// maxReorderDelay bounds the time by which a reordered or duplicated message is late.
	maxReorderDelay = 3 * time.Second
	// maxMessageCount ends a run in which messages multiply. An average run has about 11,000.
	maxMessageCount = 1_000_000
)

// conditions apply to every link. The zero value delivers each message once and in order.
type conditions struct {
	lossRate, duplicationRate, reorderRate float64
	maxJitter                              time.Duration
}

type network struct {
	conditions
	// degradedUntil is the time by which the messages that conditions have delayed in order have arrived.
	degradedUntil time.Duration
	links         []*link
}

// link joins two nodes. Its arrays are indexed by the sending end.
type link struct {
	ends [2]*node
	// connection is nil while the link is disconnected.
	connection *connection
	// blockedUntil is when the partition of one direction ends.
	blockedUntil [2]time.Duration
	// disconnectTime is when the ends detect a partition, if it still lasts.
	disconnectTime time.Duration
}

type connection struct {
	processes   [2]*process
	lastArrival [2]time.Duration
	startTime   time.Duration
}

func (l *link) findEnd(n *node) int {
	if l.ends[0] == n {
		return 0
	}
	return 1
}

// createLinks joins a new node with the earlier ones: referees with all nodes, coordinators with operators, and workers
// with operators and each other.
// The new node, and any referee, dials.
func (s *simulation) createLinks(second *node) {
	for _, first := range s.nodes {
		if first.role == roleReferee || first.role == roleWorker ||
			first.role == roleCoordinator && second.role == roleOperator {
			l := &link{ends: [2]*node{first, second}}
			first.links[second.key], second.links[first.key] = l, l
			s.network.links = append(s.network.links, l)
		}
	}
}

// isAuthorized reports whether the daemon of p accepts the key of peer.
func (p *process) isAuthorized(peer *process) bool {
	authority, key := p.node.authority.GetAuthority(), peer.signingKey
	switch {
	case p.reader != nil:
		return p.reader.IsOperator(key)
	case peer.node.role == roleReferee:
		return protocol.ContainsParty(authority.Referees, key)
	case peer.node.role == roleCoordinator:
		return protocol.ContainsParty(authority.Coordinators, key)
	case peer.worker != nil:
		return p.isWorkerAuthorized(peer)
	case p.worker != nil:
		return p.worker.IsOperator(key)
	case p.referee != nil:
		_, isFound := p.referee.FindPeer(key)
		return isFound
	case p.directory != nil:
		return slices.Contains(p.directory.Operators, key)
	}
	return slices.ContainsFunc(authority.Genesis.Operators, func(a protocol.Admission) bool { return a.SigningKey == key })
}

// performHandshake passes authority changes to each end that dials, and reports whether the ends accept each other.
func performHandshake(processes [2]*process) bool {
	for end, dialer := range processes {
		known, offered := dialer.node.authority, processes[1-end].node.authority.GetAuthority()
		if (end == 1 || processes[1].referee != nil) && offered.Number > known.GetAuthority().Number {
			validity.LearnAuthority(known, offered.ListChanges(0))
		}
	}
	return processes[0].isAuthorized(processes[1]) && processes[1].isAuthorized(processes[0])
}

// isRevoked reports whether an end has learned that the key of the other is replaced or removed.
func (c *connection) isRevoked() bool {
	server, dialer := c.processes[0], c.processes[1]
	return !dialer.isAuthorized(server) ||
		(server.node.role != roleReferee || dialer.operator == nil) && !server.isAuthorized(dialer)
}

// updateLinks closes broken connections and redials, each after a random delay.
func (s *simulation) updateLinks() {
	now := s.clock.Now()
	for _, l := range s.network.links {
		processes := [2]*process{l.ends[0].getEndpoint(), l.ends[1].getEndpoint()}
		isBlocked := now < max(l.blockedUntil[0], l.blockedUntil[1])
		switch {
		case l.connection != nil:
			isBroken := l.connection.processes != processes || isBlocked && now >= l.disconnectTime
			if l.connection.isRevoked() || isBroken && s.drawBool(0.7) {
				l.closeConnection()
			}
		case processes[0] != nil && processes[1] != nil && !isBlocked && s.drawBool(0.7):
			if performHandshake(processes) {
				l.connection = &connection{processes: processes, startTime: now}
				l.notifyEnds(message.Handler.HandleConnect)
			}
		}
	}
}

func (l *link) closeConnection() {
	if l.connection != nil {
		l.notifyEnds(message.Handler.HandleDisconnect)
		l.connection = nil
	}
}

func (l *link) notifyEnds(notify func(message.Handler, signature.PublicKey)) {
	for end, p := range l.connection.processes {
		p.Schedule(0, func() {
			delete(p.signedSizes, l.ends[1-end])
			notify(p.handler, l.ends[1-end].key)
		})
	}
}

func (s *simulation) sendMessage(from *process, to signature.PublicKey, m message.Message) {
	l := from.node.links[to]
	if l == nil || l.connection == nil || !from.isRunning() {
		return
	}
	end, current, now := l.findEnd(from.node), l.connection, s.clock.Now()
	encoded := message.Append(nil, m)
	s.result.Messages++
	if s.result.Messages > maxMessageCount {
		s.reportViolation(fmt.Errorf("more than %d messages, the last a %T from %s", maxMessageCount, m, from.node.name))
		return
	}
	for _, field := range [][]byte{binary.BigEndian.AppendUint64(nil, uint64(now)), from.node.key[:4], to[:4], encoded} {
		s.trace.Write(field)
	}
	faults := s.network.conditions
	if l.joinsWorkerToReplica() {
		faults = conditions{maxJitter: faults.maxJitter}
		if now < l.blockedUntil[end] {
			l.closeConnection()
		}
	}
	if current.processes[end] != from || now < l.blockedUntil[end] || s.drawBool(faults.lossRate) {
		return
	}
	deliver := func() {
		decoded, err := message.Decode(encoded)
		if err != nil {
			s.reportViolation(fmt.Errorf("decode a %T from %s: %w", m, from.node.name, err))
		} else if receiver := current.processes[1-end]; l.connection == current {
			receiver.Schedule(0, func() { receiver.receiveMessage(from, decoded) })
		}
	}
	if report, isReport := m.(*message.HeadReport); isReport && s.holdsHeadReports {
		s.holdHeadReport(from, current.processes[1-end], report)
		return
	}
	if s.drawBool(faults.duplicationRate) {
		s.clock.Schedule(minMessageDelay+s.drawDuration(maxReorderDelay), deliver)
	}
	if s.drawBool(faults.reorderRate) {
		s.clock.Schedule(minMessageDelay+s.drawDuration(maxReorderDelay), deliver)
		return
	}
	current.lastArrival[end] = max(current.lastArrival[end],
		now+minMessageDelay+s.drawDuration(minMessageDelay+s.network.maxJitter))
	s.clock.Schedule(current.lastArrival[end]-now, deliver)
}
