package pool

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// StartReporter starts the machine by which every replica tells the leader the state of its disk,
// and tells other nodes who leads.
func StartReporter(c *Context) {
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, _ *message.LeaderAnnouncement) {
		c.Send(from.Key, &message.ReplicaReport{IsDiskLow: c.IsDiskLow()})
	})
	for _, role := range []machine.Role{machine.RoleOperator, machine.RoleCoordinator} {
		machine.HandleMessage(c, role, func(from machine.Peer, _ *message.LeaderQuery) {
			report := new(message.LeaderReport)
			if leader, isKnown := c.GetLeader(); isKnown {
				report.Leader = c.Genesis.Referees[leader].Key
			}
			c.Send(from.Key, report)
		})
	}
}
