package pool

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// missingPeerDelay is how long a follower lacks a link to another replica before it reports that.
	missingPeerDelay = 5 * time.Second
	// missingPeersLifetime is how long a message.MissingPeers counts.
	missingPeersLifetime = 3 * message.AnnouncementInterval
)

// replicaLinkMonitor holds arrays that are indexed like the replicas of the genesis.
type replicaLinkMonitor struct {
	*Context
	disconnectTimes, reportExpiries [protocol.RefereeCount]time.Duration
	reports                         [protocol.RefereeCount]message.MissingPeers
	lastSent                        message.MissingPeers
}

// StartReplicaLinkMonitor starts the machine by which the leader's status names a missing link between two followers.
func StartReplicaLinkMonitor(c *Context) {
	m := &replicaLinkMonitor{Context: c}
	for index := range m.disconnectTimes {
		m.disconnectTimes[index] = c.Now()
	}
	machine.HandleEvent(c, func(peer machine.Disconnected) {
		if peer.Role == machine.RoleReplica {
			m.disconnectTimes[peer.Index] = c.Now()
		}
	})
	machine.HandleEvent(c, func(peer machine.Connected) {
		if peer.Role == machine.RoleReplica {
			m.sendReport()
		}
	})
	machine.HandleEvent(c, m.addProblems)
	machine.HandleMessage(c, machine.RoleReplica, func(machine.Peer, *message.LeaderAnnouncement) { m.sendReport() })
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, report *message.MissingPeers) {
		m.reports[from.Index], m.reportExpiries[from.Index] = *report, c.Now()+missingPeersLifetime
	})
}

// sendReport sends an empty report only to retract the last one.
func (m *replicaLinkMonitor) sendReport() {
	var report, empty message.MissingPeers
	for index, party := range m.Genesis.Referees {
		report.IsMissing[index] = index != m.ReplicaIndex && !m.IsConnected(party.Key) &&
			m.Now()-m.disconnectTimes[index] >= missingPeerDelay
	}
	if leader, isKnown := m.GetLeader(); isKnown && leader != m.ReplicaIndex && (report != empty || m.lastSent != empty) {
		m.lastSent = report
		m.Send(m.Genesis.Referees[leader].Key, &report)
	}
}

// addProblems needs the reports of both ends, so that neither a stopped replica nor a compromised one causes a problem.
func (m *replicaLinkMonitor) addProblems(replica *status.Replica) {
	isReported := func(reporter, peer int) bool {
		return m.reports[reporter].IsMissing[peer] && m.Now() < m.reportExpiries[reporter]
	}
	for first, party := range m.Genesis.Referees {
		var names []string
		for second := first + 1; second < len(m.Genesis.Referees); second++ {
			if isReported(first, second) && isReported(second, first) {
				names = append(names, m.Genesis.Referees[second].Name)
			}
		}
		if len(names) > 0 {
			replica.AddNodeProblem(party.Name, status.Degraded, "check the network and the firewalls between these replicas",
				"%s has no link to %s", party.Name, protocol.FormatNames(names))
		}
	}
}
