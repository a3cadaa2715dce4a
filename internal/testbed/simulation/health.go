package simulation

import (
	"slices"
	"time"
)

// markImpaired notes that the node may be slow or unreachable until the time end.
func (n *node) markImpaired(end time.Duration) { n.impairedUntil = max(n.impairedUntil, end) }

// findOutageEnd returns the latest time at which a fault has affected l or its ends, or will.
func (s *simulation) findOutageEnd(l *link) time.Duration {
	if l.connection == nil || l.connection.processes != [2]*process{l.ends[0].process, l.ends[1].process} {
		return s.clock.Now()
	}
	return max(l.connection.startTime, l.blockedUntil[0], l.blockedUntil[1], s.network.degradedUntil,
		l.ends[0].impairedUntil, l.ends[1].impairedUntil)
}

// areLinksHealthy reports whether no fault has affected the links between n and peers since the time start.
func (s *simulation) areLinksHealthy(n *node, peers []*node, start time.Duration) bool {
	return !slices.ContainsFunc(peers, func(peer *node) bool {
		return peer != n && s.findOutageEnd(n.links[peer.key]) >= start
	})
}
